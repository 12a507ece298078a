package scheduler

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// priorityGuard holds what a tight domain needs to keep priorities while machines are silent.
type priorityGuard struct {
	// These two are by priority, over the included instances. pending counts those on confirmed machines only.
	pending, maxSurge [priorityCount]region.Milliwatts
	unconfirmedCount  int32
	// refusedPriority is the highest for which this domain's budget has left an instance out, or priorityCount.
	refusedPriority int
}

// respectsPriorities reports whether an instance takes nothing that a higher priority on a live machine could use.
// A short sequence cannot tell while machines are silent. They are still charged for instances that it leaves out, and
// what it reserves for them may yet go to a higher priority that it has refused.
func (s *reservationState) respectsPriorities(id region.InstanceID) bool {
	service := s.plan.GetService(id)
	if !s.isPriorityGuarded(service) {
		return true
	}
	for _, domainID := range s.plan.GetDomainPath(s.plan.Instances[id].Machine) {
		domain := s.reservations.domains[domainID]
		if domain == nil {
			continue
		}
		guard, headroom := &domain.guard, s.shares.getHeadroom(domainID)
		if domain.mayGoToHigherPriority(service) {
			return false
		}
		var total, higher, higherSurge region.Milliwatts
		for priority, pending := range guard.pending {
			total += pending
			if priority < service.EffectivePriority {
				higher, higherSurge = higher+pending, max(higherSurge, guard.maxSurge[priority])
			}
		}
		// The last starts of the sequence also wait for the surge of an instance on a silent machine.
		isSequenceCut := headroom-total < domain.spare || guard.unconfirmedCount > 0
		if isSequenceCut && higher > 0 && higher+higherSurge+service.GetSteadyWatts() > min(headroom, total+domain.spare) {
			return false
		}
	}
	return true
}

func (s *reservationState) isPriorityGuarded(service *plan.Service) bool {
	return s.reservations.isBinding() && s.reservations.isShort && service.GetSteadyWatts() > 0 && s.hasUndecidedMachine()
}

// mayGoToHigherPriority accepts a nil domain, which is not tight.
func (d *tightDomain) mayGoToHigherPriority(service *plan.Service) bool {
	return d != nil && service.EffectivePriority > d.guard.refusedPriority && d.guard.unconfirmedCount > 0
}
