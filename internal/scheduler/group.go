package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// blockedGroup is a group that lacks the capacity for count of its members.
type blockedGroup struct {
	members []region.InstanceID
	count   int
}

// chooseGroup chooses enough members to bring a start_together service to min_ready, or none.
func (s *Scheduler) chooseGroup(ranked task) {
	service := ranked.service
	// A second try in one pass would hold the capacity twice.
	if s.services[service].groupPass == s.wave.passCount || s.services[service].startingCount == 0 && s.hasFullWindow(service) {
		return
	}
	s.services[service].groupPass = s.wave.passCount
	start, missingCount := s.createCheckpoint(), s.state.CountMissingMembers(service)
	blocked := s.chooseMembers(service, missingCount)
	members := slices.Concat(s.wave.instances[start.chosenCount:], blocked)
	isWhole := s.isWholeGroup(service)

	if len(members)-len(blocked) == missingCount && (!isWhole || s.fitsRemainingMembers(service)) {
		s.chooseInstances(task{service: service})
		if isWhole {
			s.holdRemainingMembers(service)
		}
		return
	}
	s.rollBack(start)
	if len(members) < missingCount {
		return
	}
	if isWhole {
		members = s.listRemainingMembers(service)
		missingCount = len(members)
	}
	if group := (blockedGroup{members, missingCount}); ranked.allowsBackfill {
		s.wave.pendingHolds = append(s.wave.pendingHolds, group)
	} else {
		s.holdForGroup(group)
	}
}

// chooseMembers chooses up to count members, and returns those that lack only capacity.
func (s *Scheduler) chooseMembers(service region.ServiceID, count int) (blocked []region.InstanceID) {
	for _, id := range s.sortByFailures(s.plan.Services[service].Instances) {
		if !s.instances[id].isAvailable {
			continue
		}
		switch reason := s.checkStart(id).Reason; {
		case reason == ledger.ReasonMachine || reason == ledger.ReasonLocalDependency:
			s.parkInstance(id, reason)
		case reason == ledger.ReasonPortHeld: // only an operator stops a removed instance, so a hold for this member could last indefinitely
		case reason == ledger.ReasonServiceLimit || !s.candidates.isInOpenDomain(id):
		case reason != ledger.ReasonNone:
			blocked = append(blocked, id)
		default:
			s.chooseInstance(id)
			count--
			if count == 0 {
				return blocked
			}
		}
	}
	return blocked
}

// holdForGroup keeps the capacity of a group from lower ranks, if it is going to return.
// Without that, a group that needs several budgets or limits at once might never see them all free.
func (s *Scheduler) holdForGroup(group blockedGroup) {
	start := s.createCheckpoint()
	isComplete := s.holdMembers(group, s.shares.fitsAfterTimelyStarts)
	if !isComplete {
		s.rollBack(start)
		s.addOverdueGroup(group)
		for _, id := range group.members {
			s.noteRefusal(id, ledger.Rejection{})
		}
	}
}

// holdMembers holds the capacity of the admitted members that fit, and reports whether those are enough.
func (s *Scheduler) holdMembers(group blockedGroup, fits func(region.InstanceID) bool) (isComplete bool) {
	for _, id := range group.members {
		if group.count > 0 && fits(id) && s.isAdmitted(id) {
			s.holdCapacity(id)
			group.count--
		}
	}
	return group.count <= 0
}

// applyPendingHolds precedes single starts and retries, which would take each watt as it returns.
func (s *Scheduler) applyPendingHolds() {
	for _, group := range s.wave.pendingHolds {
		s.holdForGroup(group)
	}
	s.wave.pendingHolds = nil
}

// isWholeGroup reports whether capacity is held for all members. A group with start_together: all
// that can never fit whole starts as a quorum, since that may be enough.
func (s *admissionState) isWholeGroup(id region.ServiceID) bool {
	service := &s.plan.Services[id]
	return service.StartTogether == manifest.TogetherAll && !s.order.splitGroups.Test(uint(id)) &&
		!s.services[id].exceedsMachineLimits && !isAboveServiceLimits(s.state, id, len(service.Instances))
}

// isAboveServiceLimits reports whether a service can never have startCount instances starting at once.
func isAboveServiceLimits(state *ledger.State, id region.ServiceID, startCount int) bool {
	isExceeded := func(limit int) bool { return limit > 0 && limit < startCount }
	return isExceeded(state.Plan().Services[id].MaxStarts) || slices.ContainsFunc(state.ListDependentLimits(id), func(limit manifest.DependentLimitID) bool {
		return isExceeded(state.Plan().GetDependentLimit(limit))
	})
}

// exceedsMachineLimits reports whether the machines' max_starts admit fewer than min_ready members at
// once. Such a group can have a starting member from an earlier plan, and its holds would never end.
func (s *trackedState) exceedsMachineLimits(id region.ServiceID) bool {
	service := &s.plan.Services[id]
	return len(listConcurrentStarts(s.plan, service.Instances, nil)) < service.MinReady
}

// continueGroups serves the partly started groups ahead of all ranks. Their members hold capacity
// that returns only once the missing ones have started.
func (s *Scheduler) continueGroups() {
	for _, service := range s.groups {
		tracked := &s.services[service]
		// A hold behind a closed gate could keep the group's own dependency from restarting.
		if tracked.startingCount == 0 || !tracked.isGateOpen {
			continue
		}
		start, isWhole := s.createCheckpoint(), s.isWholeGroup(service)
		if s.state.CountMissingMembers(service) > 0 {
			s.chooseGroup(task{service: service})
		} else if isWhole {
			s.chooseMembers(service, len(s.plan.Services[service].Instances))
		}
		switch {
		case len(s.wave.held) > start.heldCount || s.awaitsLocalDependency(service):
		case isWhole && s.hasEnoughMembers(service) && s.hasTimelyMember(service):
			s.holdRemainingMembers(service)
		default:
			s.holdFailedMembers(service)
		}
	}
}

// holdFailedMembers keeps the capacity of the members that a quorum has lost through their backoff.
// A start that took it and hung would leave the other members waiting indefinitely. The hold ends
// when the backoff reaches its maximum, so that a crash loop stalls nothing unrelated.
func (s *Scheduler) holdFailedMembers(service region.ServiceID) {
	missingCount := s.state.CountMissingMembers(service)
	if missingCount == 0 {
		return
	}
	failed := slices.DeleteFunc(s.listRemainingMembers(service), func(id region.InstanceID) bool {
		failureCount := s.state.GetInstance(id).Failures
		return failureCount == 0 || computeBackoff(failureCount) == maxBackoff || !s.instances[id].isConfirmed || s.IsLeftOut(id)
	})
	s.holdForGroup(blockedGroup{failed, missingCount})
}

// awaitsLocalDependency reports whether some member waits for an edge with machine scope.
func (s *trackedState) awaitsLocalDependency(service region.ServiceID) bool {
	return slices.ContainsFunc(s.plan.Services[service].Instances, func(id region.InstanceID) bool {
		return s.state.CheckStart(id).Reason == ledger.ReasonLocalDependency
	})
}

// listRemainingMembers returns the members that may yet need capacity, which includes those that
// were running on a machine that has fallen silent.
func (s *admissionState) listRemainingMembers(service region.ServiceID) []region.InstanceID {
	return slices.DeleteFunc(slices.Clone(s.plan.Services[service].Instances), func(id region.InstanceID) bool {
		tracked := &s.instances[id]
		return !tracked.isPending() || tracked.phase.DrawsStartWatts() || s.isAbandoned(id) || s.IsLeftOut(id)
	})
}

// isAbandoned reports whether an instance has used its max_attempts or is on a machine that has yielded.
func (s *admissionState) isAbandoned(id region.InstanceID) bool {
	return s.state.CheckRecord(id) == ledger.ReasonMaxAttempts || s.yield.machines.Test(uint(s.plan.Instances[id].Machine))
}

// hasEnoughMembers reports whether at least min_ready members are not abandoned.
func (s *admissionState) hasEnoughMembers(id region.ServiceID) bool {
	service := &s.plan.Services[id]
	return len(slices.DeleteFunc(slices.Clone(service.Instances), s.isAbandoned)) >= service.MinReady
}

// hasTimelyMember reports whether a member is starting and not overdue. Overdue members may never finish,
// so a hold that lasted as long as they start could keep other services from starting permanently.
func (s *trackedState) hasTimelyMember(id region.ServiceID) bool {
	return slices.ContainsFunc(s.plan.Services[id].Instances, func(member region.InstanceID) bool { return s.instances[member].isTimely() })
}

func (s *Scheduler) fitsRemainingMembers(service region.ServiceID) bool {
	defer s.rollBack(s.createCheckpoint())
	members := s.listRemainingMembers(service)
	return s.holdMembers(blockedGroup{members, len(members)}, func(id region.InstanceID) bool { return s.state.CheckSharedCapacity(id).Reason == ledger.ReasonNone })
}

func (s *Scheduler) holdRemainingMembers(service region.ServiceID) {
	for _, id := range s.listRemainingMembers(service) {
		s.holdCapacity(id)
	}
}
