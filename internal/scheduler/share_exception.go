package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// conclusiveHangCount overdue starts show that a service hangs, and not just some of its instances.
const conclusiveHangCount = 3

// mayExceedShare reports whether a service has no ready instance, and too few overdue ones to judge it by.
func (s *trackedState) mayExceedShare(id region.ServiceID) bool {
	overdueCount := s.services[id].overdueCount
	return s.timelyCount == 0 && overdueCount > 0 && overdueCount < conclusiveHangCount && s.state.ReadySet().CountReady(id) == 0
}

// chooseBeyondShare chooses one instance that only its service's share keeps waiting, if no other
// service has a use for what the share leaves. Under a limit of 2, one hung start would otherwise
// stall its service permanently. A service with a ready instance needs only that this pass has chosen nothing else.
func (s *Scheduler) chooseBeyondShare(now clock.Instant) {
	exceptions := &s.wave.shareExceptions
	if len(exceptions.instances) == 0 || s.timelyCount > 0 {
		exceptions.missedPass = false
		return
	}
	isDue := exceptions.takeTurn(now, len(s.instances))
	if !isDue {
		return
	}
	isNeeded := s.findNeededResources()
	for _, id := range exceptions.instances {
		service, tracked := s.plan.Instances[id].Service, &s.instances[id]
		hasReadyInstance := s.state.ReadySet().CountReady(service) > 0
		isAllowed := (hasReadyInstance || s.mayExceedShare(service)) && s.services[service].isGateOpen && !tracked.isProposed && tracked.backoffGeneration == 0 &&
			s.checkStart(id).Reason == ledger.ReasonNone && !s.hasFullWindow(service)
		for needed := range s.shares.listClaims(id, startingCondition) {
			isAllowed = isAllowed && (hasReadyInstance || !isNeeded.Test(uint(needed.resource)) || !s.shares.isExceeded(s.plan.Instances[id], needed, true))
		}
		if isAllowed {
			s.chooseInstance(id)
			return
		}
	}
}

// shareExceptions holds deferred instances of services with mayExceedShare, and those that findLastQuarter refuses.
type shareExceptions struct {
	throttle
	instances []region.InstanceID
}

// findNeededResources returns the resources that instances are expected to start in, booted or not. It
// omits the services that have only overdue starts, and those behind them by hard edges.
func (s *admissionState) findNeededResources() *bitset.BitSet {
	isNeeded, isBehindHang := bitset.New(uint(len(s.shares.stuck))), make([]bool, len(s.services))
	expected := newExpectations(s.state)
	for _, id := range s.plan.Order {
		service := &s.plan.Services[id]
		isBehindHang[id] = s.services[id].overdueCount > 0 && s.state.ReadySet().CountReady(id) == 0 ||
			slices.ContainsFunc(service.Dependencies, func(edge plan.EdgeID) bool { return !s.plan.Edges[edge].Soft && isBehindHang[s.plan.Edges[edge].To] })
		if isBehindHang[id] {
			continue
		}
		isReady := s.state.ReadySet().IsServiceReady(id)
		for _, instance := range service.Instances {
			// A dead machine must not count for ever against a service that is ready without it.
			tracked := &s.instances[instance]
			if tracked.isPending() && (tracked.isConfirmed || !isReady) && !s.IsLeftOut(instance) && expected.isExpected(instance) {
				for needed := range s.shares.listClaims(instance, startingCondition) {
					isNeeded.Set(uint(needed.resource))
				}
			}
		}
	}
	return isNeeded
}
