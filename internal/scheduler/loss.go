package scheduler

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// lossCause says why an instance or a replacement is not expected to become ready.
type lossCause uint8

const (
	notLost lossCause = iota
	lostWithMachine
	lostByBlockage // it waits behind a fault of its machine, which says nothing about its service
	lostByFailure  // it keeps failing, or is overdue
)

// judgeLoss applies the replace policy of a service to one of its instances or replacements.
func (s *admissionState) judgeLoss(service region.ServiceID, machine region.MachineID, record ledger.Instance, isOverdue bool) lossCause {
	declared := &s.plan.Services[service]
	isExhausted := record.IsExhausted(declared.MaxAttempts)
	switch {
	case declared.GetLossPolicy() == manifest.ReplaceNever || record.IsHeld():
		return notLost
	case s.state.GetMachine(machine).IsFenced:
		return lostWithMachine
	case declared.Replace == manifest.ReplaceAfterFence:
		return notLost
	case s.silence.isLost(machine), !record.Phase.IsReady() && s.state.IsInRebootLoop(machine):
		return lostWithMachine
	case s.state.ReadySet().IsConfirmed(machine) && !record.Phase.IsReady() && (record.IsFailing() || isExhausted || isOverdue):
		return lostByFailure
	default:
		return notLost
	}
}

// refreshLoss catches up with the loss of a declared instance.
func (s *Scheduler) refreshLoss(id region.InstanceID) {
	placement, tracked := s.plan.Instances[id], &s.instances[id]
	if s.plan.Services[placement.Service].Replace == manifest.ReplaceNever {
		if tracked.isIdle() {
			s.replacer.observeGate(placement.Service) // a replacement from an earlier plan may conflict with it
		}
		return
	}
	cause := s.judgeLoss(placement.Service, placement.Machine, s.state.GetInstance(id), tracked.isOverdue)
	if cause == notLost && tracked.isBlocked && tracked.isIdle() && s.plan.GetService(id).GetLossPolicy() == manifest.ReplaceAlways && !s.state.GetInstance(id).IsHeld() {
		cause = lostByBlockage
	}
	if cause != tracked.loss {
		s.replacer.lostCounts[placement.Service] += countChange(tracked.loss != notLost, cause != notLost)
		s.replacer.outdated.Set(uint(placement.Service))
		tracked.loss = cause
	}
}

// observeSilence takes the machines whose confirmation or fence an entry has changed.
func (s *Scheduler) observeSilence(now clock.Instant, changes *ledger.Changes) {
	for _, machine := range changes.Confirmations {
		hasLossChanged := s.silence.observeMachine(now, s.state, machine)
		if hasLossChanged {
			s.observeMachineLoss(now, machine)
		}
	}
	for _, machine := range changes.Fences {
		s.silence.observeMachine(now, s.state, machine)
		s.observeMachineLoss(now, machine)
	}
	for _, machine := range changes.Unpowered {
		s.observeYield(now, machine)
	}
}

func (s *Scheduler) expireSilence(now clock.Instant) {
	for _, machine := range s.silence.expire(now) {
		s.observeMachineLoss(now, machine)
	}
}

// observeMachineLoss follows each change of IsMachineLost.
func (s *Scheduler) observeMachineLoss(now clock.Instant, machine region.MachineID) {
	s.observeYield(now, machine)
	for _, id := range s.plan.Machines[machine].Instances {
		s.refreshLoss(id)
	}
	for _, id := range s.state.ListHostedReplacements(machine) {
		s.replacer.outdated.Set(uint(s.plan.GetServiceID(id)))
	}
}

// IsMachineLost reports whether a machine is fenced, or has been silent for replace_after.
func (s *admissionState) IsMachineLost(machine region.MachineID) bool {
	return s.silence.isLost(machine)
}
