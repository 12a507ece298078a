package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// overdueWaiter is an instance that fits a domain once the overdue starts with isTransient have ended. Their
// retries wait for it, or attempts that overlap could keep its power from it indefinitely.
type overdueWaiter struct {
	instance  region.InstanceID
	groupPass uint64 // of its service, at that time
}

// fitsAfterTransientStarts is fitsAfterTimelyStarts once the overdue starts with isTransient have ended too.
func (s *shares) fitsAfterTransientStarts(id region.InstanceID) bool {
	return !slices.ContainsFunc(s.plan.GetDomainPath(s.plan.Instances[id].Machine), func(domain region.DomainID) bool {
		return region.Milliwatts(s.stuck[domain])-s.transient[domain]+s.plan.GetService(id).StartWatts > s.getHeadroom(domain)
	})
}

// addOverdueWaiter takes an instance without fitsAfterTimelyStarts.
func (s *Scheduler) addOverdueWaiter(id region.InstanceID) {
	if s.instances[id].wasOverdue || !s.shares.fitsAfterTransientStarts(id) {
		return
	}
	for _, domain := range s.plan.GetDomainPath(s.plan.Instances[id].Machine) {
		if s.shares.transient[domain] > 0 && !s.isDomainAwaited(domain) {
			s.wave.overdueWaiters[domain] = overdueWaiter{id, s.services[s.plan.Instances[id].Service].groupPass}
		}
	}
}

// addOverdueGroup is addOverdueWaiter for a group that holdForGroup cannot serve.
func (s *Scheduler) addOverdueGroup(group blockedGroup) {
	hasTransientStart := func(id region.InstanceID) bool {
		return slices.ContainsFunc(s.plan.GetDomainPath(s.plan.Instances[id].Machine), func(domain region.DomainID) bool { return s.shares.transient[domain] > 0 })
	}
	if !slices.ContainsFunc(group.members, hasTransientStart) {
		return
	}
	start := s.createCheckpoint()
	isComplete := s.holdMembers(group, s.shares.fitsAfterTransientStarts)
	members := slices.Clone(s.wave.held[start.heldCount:])
	s.rollBack(start)
	for _, id := range members {
		if isComplete {
			s.addOverdueWaiter(id)
		}
	}
}

// isDomainAwaited reports whether the overdueWaiter of a domain still lacks nothing but power.
func (s *Scheduler) isDomainAwaited(domain region.DomainID) bool {
	waiter, exists := s.wave.overdueWaiters[domain]
	if !exists {
		return false
	}
	id := waiter.instance
	tracked, service, reason := &s.instances[id], &s.services[s.plan.Instances[id].Service], s.checkStart(id).Reason
	return service.groupPass == waiter.groupPass && service.isGateOpen && !tracked.isProposed && !tracked.isParked && !tracked.wasOverdue &&
		(reason == ledger.ReasonNone || reason == ledger.ReasonBudget) && s.shares.fitsAfterTransientStarts(id) &&
		s.findExceededShare(id) == noResource
}

// delaysOverdueWaiter reports whether an instance is such a retry.
func (s *Scheduler) delaysOverdueWaiter(id region.InstanceID) bool {
	return s.instances[id].wasOverdue && slices.ContainsFunc(s.plan.GetDomainPath(s.plan.Instances[id].Machine), s.isDomainAwaited)
}
