package ledger

import (
	"fmt"
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Invariant: evidence interrupts a start only finitely often, and never forcibly. Each advisory preemption of an instance doubles
// the time for which its later starts in this boot are spared, so a start of any finite duration finishes (journal/advisory-preemption.md).

const (
	// firstOverloadSpareTime lets a dependency's starts be preempted five times before their spare time exceeds two minutes.
	firstOverloadSpareTime = 15 * time.Second
	// firstYieldMargin is the first spare time beyond start_estimate. A start that is merely slow harms nobody while it runs.
	firstYieldMargin = time.Minute
)

// PreemptionReason is the inference behind an AdvisoryPreemption.
type PreemptionReason uint8

// The numeric values are part of the entry and snapshot formats. 0 stands for no preemption.
const (
	// PreemptionOverload takes load off a dependency that has collapsed.
	PreemptionOverload PreemptionReason = iota + 1
	// PreemptionYield ends a start that seems to wait for something undeclared.
	PreemptionYield
)

var preemptionRules = [...]struct {
	name              string
	inference         Inferences
	getFirstSpareTime func(startEstimate time.Duration) time.Duration
}{
	{name: "none"},
	PreemptionOverload: {"overload", InferenceWindows, func(time.Duration) time.Duration { return firstOverloadSpareTime }},
	PreemptionYield:    {"yield", InferenceObservedEdges, func(startEstimate time.Duration) time.Duration { return startEstimate + firstYieldMargin }},
}

// String returns the name that events and histories show.
func (r PreemptionReason) String() string { return preemptionRules[r].name }

// Inference returns the kind of inference that must be enabled for the reason.
func (r PreemptionReason) Inference() Inferences { return preemptionRules[r].inference }

// AdvisoryPreemption asks agents to send SIGTERM to starts. Unlike a Preemption it rests on evidence that the ledger cannot check.
// An agent declines it for a start that has been ready or extends its timeout, and one of an earlier release ignores it.
// The order therefore excuses no exit: an agent that has sent the signal closes the grant with PhaseReturned.
type AdvisoryPreemption struct {
	Reason   PreemptionReason
	Evidence string // for the event; valid UTF-8
	Victims  []AdvisoryVictim
}

// AdvisoryVictim is a start with its age, in the manifest's time. Only the leader has a clock, so the age is taken on trust.
type AdvisoryVictim struct {
	region.Grant
	Age time.Duration
}

// GetSpareTime returns the age from which the present start of an instance or a replacement may be preempted for reason,
// and false if it may not be at any age.
func (s *State) GetSpareTime(id region.InstanceID, reason PreemptionReason) (spareTime time.Duration, isPreemptible bool) {
	instance := s.GetInstance(id)
	if instance.Phase != region.PhaseStarting || instance.IsStopping() || instance.IsPreempting() || instance.AdvisoryPreemption != 0 ||
		!s.IsInferenceEnabled(reason.Inference()) || s.GetPlacement(id).IsRemoved {
		return 0, false
	}
	// Only a daemon ends by a signal: a gated or external instance needs its stop_command, whose supervisor may kill it.
	service := s.plan.GetService(id.Original())
	if service.Type != manifest.TypeDaemon || service.StartTogether != manifest.TogetherNone ||
		s.checkMode(service).Reason != ReasonNone || !s.IsInstanceGrantable(id) {
		return 0, false
	}
	if instance.PreemptionCount == 0 {
		return 0, true
	}
	first, doublingCount := preemptionRules[reason].getFirstSpareTime(service.StartEstimate), instance.PreemptionCount-1
	return first << doublingCount, first <= math.MaxInt32*time.Second>>doublingCount
}

func (s *State) applyAdvisoryPreemption(preemption AdvisoryPreemption) {
	applied := AdvisoryPreemption{Reason: preemption.Reason}
	for _, victim := range preemption.Victims {
		instance := s.GetInstance(victim.Instance)
		spareTime, isPreemptible := s.GetSpareTime(victim.Instance, preemption.Reason)
		if !isPreemptible || instance.Generation != victim.Generation || victim.Age < spareTime {
			continue
		}
		instance.AdvisoryPreemption = preemption.Reason
		instance.PreemptionCount++
		s.setInstance(victim.Instance, instance)
		s.changes.Assignments = append(s.changes.Assignments, s.GetPlacement(victim.Instance).Machine)
		applied.Victims = append(applied.Victims, victim)
	}
	if len(applied.Victims) == 0 {
		return
	}
	s.changes.AdvisoryPreemptions = append(s.changes.AdvisoryPreemptions, applied)
	s.recordEvent(Event{
		Action: PreemptionAction, Target: s.plan.FormatInstance(applied.Victims[0].Instance),
		Detail:      fmt.Sprintf("starts that get SIGTERM and are granted again later: %d", len(applied.Victims)),
		Attribution: Attribution{Actor: SystemActor, Reason: fmt.Sprintf("%s: %s", preemption.Reason, preemption.Evidence)},
	})
}

// withdrawAdvisoryPreemptions ends the orders that rest on kinds. PreemptionCount stays, because an agent may have sent the signal.
func (s *State) withdrawAdvisoryPreemptions(kinds Inferences) {
	for machine := range region.MachineID(len(s.machines)) {
		for _, grant := range s.ListAdvisoryPreemptions(machine) {
			if instance := s.GetInstance(grant.Instance); instance.AdvisoryPreemption.Inference()&kinds != 0 {
				instance.AdvisoryPreemption = 0
				s.setInstance(grant.Instance, instance)
				s.changes.Assignments = append(s.changes.Assignments, machine)
			}
		}
	}
}

// ListAdvisoryPreemptions returns the starts that the agent of a machine is asked to end.
func (s *State) ListAdvisoryPreemptions(machine region.MachineID) []region.Grant {
	return s.selectGrants(machine, s.advisoryPreemptionCount, func(instance Instance) bool { return instance.AdvisoryPreemption != 0 })
}

func (s *State) accountAdvisoryPreemption(instance Instance, sign int32) {
	if instance.AdvisoryPreemption != 0 {
		s.advisoryPreemptionCount += int(sign)
	}
}
