package scheduler

import (
	"cmp"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// yields follows the preemptions of a service's overdue starts for which no lookup gives a reason.
//
// Invariant: each round doubles the age that the next needs, so a service that is merely slow loses less than twice its duration.
type yields struct {
	isYielding   bool // it had no ready instance at the last round, and waits for one
	roundCount   int
	roundTime    clock.Instant // the starts that precede it belong to the last round
	exitDeadline clock.Instant // of the last victims, which may yet free enough
}

// noteRefusal takes an instance that a pass has not chosen: for a budget, or without a rejection, for its share or for lack of room for its group.
func (s *Scheduler) noteRefusal(id region.InstanceID, rejection ledger.Rejection) {
	service := s.plan.Instances[id].Service
	isGroup := s.plan.Services[service].StartTogether != manifest.TogetherNone
	switch {
	case s.services[service].overdueCount > 0 && s.state.ReadySet().CountReady(service) == 0 && !isGroup:
		// It would only replace a sibling.
	case rejection.Reason == ledger.ReasonBudget:
		s.observed.waiters[resourceID(rejection.Domain)] = id
	default:
		for needed := range s.shares.listClaims(id, startingCondition) {
			if s.shares.stuck[needed.resource] > 0 && s.hasStuckShare(id, needed.resource) {
				s.observed.waiters[needed.resource] = id
			}
		}
	}
}

// awaitsCapacity reports whether an instance is idle, and lacks at most power or a start limit.
func (s *Scheduler) awaitsCapacity(id region.InstanceID) bool {
	if tracked := &s.instances[id]; !tracked.isIdle() || tracked.backoffGeneration != 0 || !s.services[s.plan.Instances[id].Service].isGateOpen {
		return false
	}
	reason := s.checkStart(id).Reason
	return reason == ledger.ReasonNone || reason.IsCapacity()
}

// awaitsResource reports whether the refusal that a pass has noted still holds. An instance that has since come to wait for
// something else, such as its machine, must not make the starts of a whole domain yield.
func (s *Scheduler) awaitsResource(id region.InstanceID, resource resourceID) bool {
	if !s.awaitsCapacity(id) {
		return false
	}
	if s.plan.GetService(id).StartTogether != manifest.TogetherNone {
		return s.hasStuckShare(id, resource)
	}
	switch rejection := s.checkStart(id); rejection.Reason {
	case ledger.ReasonBudget:
		return resourceID(rejection.Domain) == resource
	case ledger.ReasonNone:
		return s.hasStuckShare(id, resource)
	default:
		return false
	}
}

// hasStuckShare reports whether stuck starts hold a quarter of a resource that an instance needs, or too much of it for its group.
func (s *Scheduler) hasStuckShare(id region.InstanceID, resource resourceID) bool {
	service, stuck := s.plan.GetService(id), s.shares.stuck[resource]
	for needed := range s.shares.listClaims(id, startingCondition) {
		if needed.kind == domainResource {
			needed.amount = int64(service.StartWatts)
		}
		if needed.resource == resource {
			return stuck > 0 && (4*stuck >= needed.capacity || stuck+int64(service.GetGroupSize())*needed.amount > needed.capacity)
		}
	}
	return false
}

func (s *Scheduler) hasWaitingInstance(id region.ServiceID) bool {
	if tracked := &s.services[id]; !tracked.isGateOpen || tracked.idleCount == 0 {
		return false
	}
	s.observed.stepCount += len(s.plan.Services[id].Instances)
	return slices.ContainsFunc(s.plan.Services[id].Instances, s.awaitsCapacity)
}

// isServiceLimitContended reports whether a limit that covers all starts of a service keeps another instance waiting.
func (s *Scheduler) isServiceLimitContended(id region.ServiceID) bool {
	isContended := func(limit manifest.DependentLimitID) bool {
		return s.state.CountLimitHolders(limit) >= s.plan.GetDependentLimit(limit) && slices.ContainsFunc(s.plan.Services[limit.Service()].Dependents, func(edge plan.EdgeID) bool {
			return (limit.IsLoad() || !s.plan.Edges[edge].Soft) && s.hasWaitingInstance(s.plan.Edges[edge].From)
		})
	}
	return s.state.CheckStartLimits(id).Reason == ledger.ReasonServiceLimit && s.hasWaitingInstance(id) || slices.ContainsFunc(s.state.ListDependentLimits(id), isContended)
}

// isContended reports whether another instance waits for the power of a start, or for its machine's max_starts.
func (s *Scheduler) isContended(id region.InstanceID) bool {
	for held := range s.shares.listClaims(id, startingCondition) {
		if _, hasWaiter := s.observed.waiters[held.resource]; hasWaiter && (held.kind != domainResource || s.plan.GetService(id.Original()).StartWatts > 0) {
			return true
		}
	}
	machine := s.state.GetPlacement(id).Machine
	if !s.state.IsMachineSaturated(machine) {
		return false
	}
	s.observed.stepCount += len(s.plan.Machines[machine].Instances)
	return slices.ContainsFunc(s.plan.Machines[machine].Instances, s.awaitsCapacity)
}

// isRegionIdle reports whether nothing is starting on time, and the last pass has seen every change.
func (s *Scheduler) isRegionIdle() bool { return s.CountTimelyStarts() == 0 && !s.needsPass }

// yieldStarts preempts the starts of a service that seem to wait for something, where others wait for their capacity.
func (s *Scheduler) yieldStarts(now clock.Instant, batch *ledger.Batch, id region.ServiceID) {
	tracked, service := &s.services[id], &s.observed.services[id]
	if tracked.startingCount == 0 || tracked.startingCount == 1 && !s.isRegionIdle() {
		return
	}
	var victims []region.InstanceID
	if missing := s.listMissingDependencies(id); len(missing) > 0 {
		victims = s.selectYieldingStarts(now, id, func(instance region.InstanceID) bool {
			return slices.ContainsFunc(missing, func(dependency region.ServiceID) bool {
				return s.hasPreceded(instance, dependency) && (!s.hasStoppedAsking(now, instance, dependency) || s.isRegionIdle() && s.isLongOverdue(now, instance))
			})
		})
		s.PreemptStarts(now, batch, ledger.PreemptionYield, victims, fmt.Sprintf("they wait for %s, and other starts for their capacity", s.plan.Services[missing[0]].Name))
	} else if tracked.overdueCount > 0 && s.isRegionIdle() {
		victims = s.selectYieldingStarts(now, id, func(instance region.InstanceID) bool { return s.isLongOverdue(now, instance) })
		s.PreemptStarts(now, batch, ledger.PreemptionYield, victims, "they are overdue, and other starts wait for their capacity")
		s.postponeRestarts(now, victims)
	}
	if len(victims) > 0 {
		service.exitDeadline = now.Add(s.speed.ToClock(s.plan.Services[id].StopTimeout + reviewInterval))
		service.waitStart, tracked.trialLimit = 0, 0 // a trial would take the capacity back
		s.refreshWait(id)
	}
}

// selectYieldingStarts returns the contended starts of a service that satisfy isWaiting, newest first. The oldest goes on,
// to show when the service can start, unless nothing else in the region does.
func (s *Scheduler) selectYieldingStarts(now clock.Instant, id region.ServiceID, isWaiting func(region.InstanceID) bool) (victims []region.InstanceID) {
	var starts []region.InstanceID
	for _, instance := range s.listAllInstances(id) {
		if s.GetPreemptionTime(instance, ledger.PreemptionYield) != clock.Never {
			starts = append(starts, instance)
		}
	}
	slices.SortStableFunc(starts, func(a, b region.InstanceID) int { return cmp.Compare(s.getStartTime(a), s.getStartTime(b)) })
	isLimitContended := len(starts) > 0 && s.isServiceLimitContended(id)
	for index, instance := range slices.Backward(starts) {
		isSpared := index == 0 && (!s.isRegionIdle() || len(victims) > 0 || now < s.observed.services[id].exitDeadline)
		if !isSpared && isWaiting(instance) && s.GetPreemptionTime(instance, ledger.PreemptionYield) <= now && (isLimitContended || s.isContended(instance)) {
			victims = append(victims, instance)
		}
	}
	return victims
}

// isLongOverdue reports whether a start has lasted twice its overdue delay, times 2 for each round that preceded it.
func (s *Scheduler) isLongOverdue(now clock.Instant, id region.InstanceID) bool {
	const maxDoublings = 16
	serviceID, startTime := s.plan.GetServiceID(id), s.getStartTime(id)
	service := &s.observed.services[serviceID]
	doublingCount := service.roundCount
	if doublingCount == 0 || startTime >= service.roundTime {
		doublingCount++
	}
	return now.Sub(max(startTime, s.observed.resumeTimes[id])) >= s.GetOverdueDelay(serviceID)<<min(doublingCount, maxDoublings)
}

// postponeRestarts lets the waiting instances, siblings included, take the capacity of victims that gave no evidence.
func (s *Scheduler) postponeRestarts(now clock.Instant, victims []region.InstanceID) {
	for _, id := range victims {
		serviceID := s.plan.GetServiceID(id)
		service := &s.observed.services[serviceID]
		if service.isYielding = s.state.ReadySet().CountReady(serviceID) == 0; s.getStartTime(id) >= service.roundTime {
			service.roundCount, service.roundTime = service.roundCount+1, now
		}
		if !id.IsReplacement() {
			s.instances[id].backoffGeneration = s.state.GetInstance(id).Generation
			s.retries.backoffs.Push(now.Add(s.speed.ToClock(maxBackoff)), s.getLatestGrant(id))
		}
	}
}
