package scheduler

import (
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// dependencyLossDelay is how long after an instance's exit the ledger may learn that a dependency had
	// failed: default probes need up to 21 s. It does not scale with the speed, as machine_timeout does not.
	dependencyLossDelay = 30 * time.Second
	// dependencyCheckInterval is how often an early exit is compared with its dependencies within that delay.
	dependencyCheckInterval = time.Second
)

// failureResets finds the counts of failed attempts that end without an operator: after
// ledger.StableReadiness, and after an early exit that the loss of a hard dependency explains.
type failureResets struct {
	stableTimes  map[region.InstanceID]clock.Instant // of the ready instances that have failures
	stableTimers clock.Queue[region.InstanceID]
	earlyExits   clock.Queue[earlyExit]
	due          map[region.InstanceID]struct{} // until the ledger has applied the reset
}

type earlyExit struct {
	region.Grant
	lastCheckTime clock.Instant
}

func newFailureResets() failureResets {
	return failureResets{stableTimes: map[region.InstanceID]clock.Instant{}, due: map[region.InstanceID]struct{}{}}
}

func (r *failureResets) getDeadline() clock.Instant {
	if len(r.due) > 0 {
		return 0
	}
	return min(r.stableTimers.GetDeadline(), r.earlyExits.GetDeadline())
}

func (r *failureResets) listDue() []region.InstanceID { return slices.Sorted(maps.Keys(r.due)) }

// observeReadiness must run before the instance's condition is refreshed.
func (s *Scheduler) observeReadiness(now clock.Instant, id region.InstanceID, record ledger.Instance) {
	tracked, ready := &s.instances[id], s.state.ReadySet()
	if tracked.phase.IsReady() && tracked.isConfirmed && !ready.IsReady(id) {
		tracked.lossGeneration = s.state.Generation()
		if service := s.plan.Instances[id].Service; !ready.IsServiceReady(service) {
			s.services[service].lossGeneration = s.state.Generation()
		}
	}
	if record.Failures > 0 || tracked.failures > 0 {
		s.observeStability(now, id, record, ready.IsReady(id))
	}
}

// observeStability times the readiness of an instance or a replacement that has failed attempts.
func (s *Scheduler) observeStability(now clock.Instant, id region.InstanceID, record ledger.Instance, isReady bool) {
	resets := &s.retries.resets
	if record.Failures == 0 {
		delete(resets.due, id)
		delete(s.yield.resettableExits, id)
	}
	if record.Failures == 0 || !isReady {
		delete(resets.stableTimes, id)
	} else if resets.stableTimes[id] == 0 {
		resets.stableTimes[id] = now.Add(s.speed.ToClock(ledger.StableReadiness))
		resets.stableTimers.Push(resets.stableTimes[id], id)
	}
}

func (s *Scheduler) observeEarlyExits(now clock.Instant, grants []region.Grant) {
	for _, grant := range grants {
		if !s.state.GetPlacement(grant.Instance).IsRemoved {
			s.trackEarlyExit(now, earlyExit{grant, now.Add(dependencyLossDelay)})
		}
	}
}

func (s *Scheduler) trackEarlyExit(now clock.Instant, exit earlyExit) {
	s.retries.resets.earlyExits.Push(now, exit)
	if id := exit.Instance; !id.IsReplacement() && s.state.GetInstance(id).IsExhausted(s.plan.GetService(id).MaxAttempts) {
		s.yield.resettableExits[id] = max(s.yield.resettableExits[id], exit.Generation)
		s.observeAdmission(now, id)
	}
}

func (s *Scheduler) expireResetTimers(now clock.Instant) {
	resets := &s.retries.resets
	for resets.stableTimers.GetDeadline() <= now {
		id := resets.stableTimers.Pop()
		if stableTime, isReady := resets.stableTimes[id]; isReady && stableTime <= now {
			resets.due[id] = struct{}{}
		}
	}
	for resets.earlyExits.GetDeadline() <= now {
		exit := resets.earlyExits.Pop()
		switch {
		case s.state.GetInstance(exit.Instance).Failures == 0:
		case s.hasLostDependency(exit.Grant):
			resets.due[exit.Instance] = struct{}{}
		case now < exit.lastCheckTime:
			resets.earlyExits.Push(now.Add(dependencyCheckInterval), exit)
		case s.yield.resettableExits[exit.Instance] == exit.Generation:
			delete(s.yield.resettableExits, exit.Instance)
			s.observeAdmission(now, exit.Instance)
		}
	}
}

// hasLostDependency reports whether a hard dependency has been unready since the generation of grant began.
func (s *trackedState) hasLostDependency(grant region.Grant) bool {
	placement := s.state.GetPlacement(grant.Instance)
	wasLost := func(id region.InstanceID) bool { return s.instances[id].lossGeneration >= grant.Generation }
	return !s.state.ReadySet().IsGateOpen(placement) ||
		slices.ContainsFunc(s.plan.Services[placement.Service].Dependencies, func(id plan.EdgeID) bool {
			switch edge := s.plan.Edges[id]; {
			case edge.Soft:
				return false
			case edge.MachineScope:
				return slices.ContainsFunc(s.plan.ListLocalInstances(placement.Machine, edge.To), wasLost)
			default:
				return s.services[edge.To].lossGeneration >= grant.Generation
			}
		})
}
