package ledger

import (
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// Invariant: unready_timeout has one instance of a service down at a time, and waits for it only for a bounded time.
// Under an overload all instances fail their probes at once, and a restart of all would end the capacity that is left.

// restartMargin is the time beyond its start_estimate after which a restarted instance is overdue, like any start.
const restartMargin = 2 * time.Minute

// unreadyRestart is the latest restart of an instance of one service.
type unreadyRestart struct {
	region.Grant               // that was stopped
	deadline     time.Duration // the ledger time from which the service no longer waits for it
}

// applyRestartRequest stops an instance that has been unready for its unready_timeout. The machine
// repeats a request that has no effect, so the ledger keeps no queue.
func (s *State) applyRestartRequest(id region.InstanceID) {
	instance, placement := s.GetInstance(id), s.GetPlacement(id)
	service := &s.plan.Services[placement.Service]
	canRestart := !s.isStandby && !s.isPaused && !placement.IsRemoved && !instance.IsHeld() &&
		s.machines[placement.Machine].Owner == OwnerLumen && (service.Admission == plan.Admitted || !s.HasRules(Version3))
	// An agent that ended before its report of the readiness had committed leaves the record in PhaseStarting.
	isUnready := instance.Phase.IsUnready() || instance.Phase == region.PhaseStarting && s.HasRules(Version3)
	if !canRestart || !isUnready || s.services[placement.Service].Stopping > 0 || s.awaitsRestartOfOther(id) {
		return
	}
	s.orderStop(id)
	if s.HasRules(Version4) {
		if s.unreadyRestarts == nil {
			s.unreadyRestarts = map[region.ServiceID]unreadyRestart{}
		}
		timeout := service.StopTimeout + max(service.StartTimeout, service.StartEstimate+restartMargin)
		s.unreadyRestarts[placement.Service] = unreadyRestart{region.Grant{Instance: id, Generation: instance.Generation}, s.Time() + timeout}
	}
}

func (s *State) awaitsRestartOfOther(id region.InstanceID) bool {
	service := s.plan.GetServiceID(id)
	return s.unreadyRestarts[service].Instance != id && s.awaitsRestart(service)
}

// FindRestartHosts returns the machines of the restarted instances for which a service waits.
func (s *State) FindRestartHosts() map[region.MachineID]bool {
	hosts := map[region.MachineID]bool{}
	for service, restart := range s.unreadyRestarts {
		if s.awaitsRestart(service) {
			hosts[s.GetPlacement(restart.Instance).Machine] = true
		}
	}
	return hosts
}

// awaitsRestart reports whether a service waits for an instance to be ready again. A failed attempt does not end
// the wait: the overload may have caused it. No plan change updates the record, whose IDs may therefore be stale.
func (s *State) awaitsRestart(service region.ServiceID) bool {
	restart := s.unreadyRestarts[service]
	if s.Time() >= restart.deadline || int(restart.Instance.Original()) >= len(s.instances) ||
		restart.Instance.IsReplacement() && !s.HasReplacement(restart.Instance) {
		return false
	}
	instance, placement := s.GetInstance(restart.Instance), s.GetPlacement(restart.Instance)
	hasReturned := instance.Generation > restart.Generation && instance.Phase.IsPastFirstReadiness()
	return !hasReturned && placement.Service == service && !placement.IsRemoved && !instance.HasGrantHold() && s.machines[placement.Machine].Status != StatusAbsent
}

func (r *records) encodeUnreadyRestarts() (messages []*lumenpb.UnreadyRestart) {
	for _, service := range slices.Sorted(maps.Keys(r.unreadyRestarts)) {
		restart := r.unreadyRestarts[service]
		messages = append(messages, &lumenpb.UnreadyRestart{
			Service: uint32(service), Instance: uint32(restart.Instance), Generation: uint32(restart.Generation), Deadline: int64(restart.deadline),
		})
	}
	return messages
}

func decodeUnreadyRestarts(messages []*lumenpb.UnreadyRestart) (restarts map[region.ServiceID]unreadyRestart, err error) {
	for _, message := range messages {
		if region.InstanceID(message.Instance).IsPreparation() {
			return nil, errOutsidePlan
		}
		if restarts == nil {
			restarts = map[region.ServiceID]unreadyRestart{}
		}
		restarts[region.ServiceID(message.Service)] = unreadyRestart{decodeGrant(message.Instance, message.Generation), time.Duration(message.Deadline)}
	}
	return restarts, nil
}
