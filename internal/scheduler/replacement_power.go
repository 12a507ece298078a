package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// computeReplacementReserves returns, by domain, the steady draw of the replacements, which is kept from the declared
// instances, and the largest surge of those that have yet to start, which other starts may borrow.
// One that keeps failing has power only during its attempts. The surge is by the priority that must leave it free:
// one whose gate is open is about to start, and was placed without room for its surge beside the higher ones.
func computeReplacementReserves(state *ledger.State) (reserves []region.Milliwatts, surges [][priorityCount]region.Milliwatts) {
	compiled := state.Plan()
	reserves, surges = make([]region.Milliwatts, len(compiled.Domains)), make([][priorityCount]region.Milliwatts, len(compiled.Domains))
	for _, id := range state.ListReplacements() {
		record, service, machine := state.GetInstance(id), compiled.GetService(id.Original()), state.GetPlacement(id).Machine
		steady, surge, firstPriority := state.GetInstanceDraw(id), region.Milliwatts(0), 0
		switch {
		case !state.ReadySet().IsConfirmed(machine):
		case record.Phase.DrawsStartWatts():
			steady = min(steady, service.GetSteadyWatts())
		case isReplacementReserved(state, id):
			steady, surge = service.GetSteadyWatts(), getSurgeWatts(service)
			if state.CheckGate(compiled.GetServiceID(id)).Reason == ledger.ReasonNone {
				firstPriority = service.EffectivePriority
			}
		}
		for _, domain := range compiled.GetDomainPath(machine) {
			reserves[domain] += steady
			for priority := firstPriority; priority < priorityCount; priority++ {
				surges[domain][priority] = max(surges[domain][priority], surge)
			}
		}
	}
	return reserves, surges
}

func isReplacementReserved(state *ledger.State, id region.InstanceID) bool {
	record := state.GetInstance(id)
	return record.Phase == region.PhaseIdle && !record.IsFailing() && state.CheckRecord(id) != ledger.ReasonMaxAttempts &&
		state.ReadySet().IsConfirmed(state.GetPlacement(id).Machine)
}

func countWaitingReplacements(state *ledger.State, service region.ServiceID) (count int) {
	for _, id := range state.ListServiceReplacements(service) {
		if isReplacementReserved(state, id) {
			count++
		}
	}
	return count
}

// sumWaitingReplacements returns, by domain, the part of computeReplacementReserves that is not drawn yet.
func sumWaitingReplacements(state *ledger.State) []region.Milliwatts {
	compiled := state.Plan()
	watts := make([]region.Milliwatts, len(compiled.Domains))
	for _, id := range state.ListReplacements() {
		if isReplacementReserved(state, id) {
			for _, domain := range compiled.GetDomainPath(state.GetPlacement(id).Machine) {
				watts[domain] += compiled.GetService(id.Original()).GetSteadyWatts()
			}
		}
	}
	return watts
}

// displacesDependency reports whether a waiting replacement of a service would hold power while a hard dependency is left out.
func (s *reservationState) displacesDependency(id region.ServiceID) bool {
	return s.reservations.isBinding() && s.reservations.lacksDependency.Test(uint(id)) && !s.hasHardDependencies(id)
}

// getReturningHeadroom returns what a domain has free once the starts that are on time have finished.
func (s *Scheduler) getReturningHeadroom(now clock.Instant, domain region.DomainID) region.Milliwatts {
	if s.replacer.surges == nil {
		s.replacer.surges = s.sumTimelySurges(now)
	}
	return s.shares.getHeadroom(domain) - region.Milliwatts(s.shares.stuck[domain]) + s.replacer.surges[domain]
}

// getAttainableHeadroom adds what preemptions would free for a replacement of service.
func (s *Scheduler) getAttainableHeadroom(now clock.Instant, service region.ServiceID, domain region.DomainID) region.Milliwatts {
	return s.getReturningHeadroom(now, domain) + s.preemption.blockedPower.getWatts(service, domain)
}

// sumTimelySurges returns, by domain, the power that replacements are about to give back.
func (s *Scheduler) sumTimelySurges(now clock.Instant) []region.Milliwatts {
	surges := make([]region.Milliwatts, len(s.plan.Domains))
	for id, tracked := range s.replacer.tracked {
		machine := s.state.GetPlacement(id).Machine
		isTimely := tracked.record.Phase.DrawsStartWatts() && s.judgeReplacementLoss(now, id) == notLost && !tracked.isOverdue(now)
		if isTimely && s.state.ReadySet().IsConfirmed(machine) || slices.Contains(s.replacer.commands.Grants, id) {
			for _, domain := range s.plan.GetDomainPath(machine) {
				surges[domain] += getSurgeWatts(s.plan.GetService(id.Original()))
			}
		}
	}
	return surges
}

// powerRoom says how much power new replacements can take without touching what declared instances need.
type powerRoom struct {
	scheduler *Scheduler
	now       clock.Instant
	slack     []region.Milliwatts // by domain: what is left if every instance runs, after the largest surge
	taken     []region.Milliwatts // by domain, in this round
	// byPriority has, by domain, what is left after the unfinished instances of each priority and the higher ones.
	// It takes a visit of every instance, so it is nil until slack does not suffice.
	byPriority [][priorityCount]region.Milliwatts
}

func (s *Scheduler) newPowerRoom(now clock.Instant) *powerRoom {
	reserves, _ := computeReplacementReserves(s.state)
	room := &powerRoom{scheduler: s, now: now, slack: reserves, taken: make([]region.Milliwatts, len(s.plan.Domains))}
	for id := range region.DomainID(len(room.slack)) {
		room.slack[id] = min(getCapacity(s.state, id)-s.reservations.demands[id]-room.slack[id], s.getReturningHeadroom(now, id))
	}
	return room
}

// fits reports whether a replacement of service takes nothing from priority or a higher one, once freedWatts have returned.
// One that has its hard dependencies waits for no other start, so only its steady draw must fit beside the unfinished instances.
func (r *powerRoom) fits(leaf region.DomainID, priority int, id region.ServiceID, freedWatts region.Milliwatts) bool {
	s, service := r.scheduler, &r.scheduler.plan.Services[id]
	if s.displacesDependency(id) {
		return false
	}
	isEligible := s.hasHardDependencies(id)
	for _, domain := range s.plan.Domains[leaf].Path {
		if s.isPriorityGuarded(service) && s.reservations.domains[domain].mayGoToHigherPriority(service) {
			return false
		}
		needed := r.taken[domain] + service.StartWatts - freedWatts
		if needed <= r.slack[domain] {
			continue
		}
		if needed > s.getAttainableHeadroom(r.now, id, domain) {
			return false
		}
		if isEligible {
			needed -= getSurgeWatts(service)
		}
		if needed <= max(0, r.slack[domain]) {
			continue
		}
		if r.byPriority == nil {
			r.byPriority = s.computeRoomByPriority(r.now)
		}
		if needed > r.byPriority[domain][priority]+s.preemption.blockedPower.getWatts(id, domain) {
			return false
		}
	}
	return true
}

func (r *powerRoom) take(leaf region.DomainID, watts region.Milliwatts) {
	for _, domain := range r.scheduler.plan.Domains[leaf].Path {
		r.taken[domain] += watts
	}
}

// unmetDemand is what the instances without a grant of one priority still need in one domain.
type unmetDemand struct{ steady, maxSurge region.Milliwatts }

// sumUnmetDemands omits a replacement whose start_watts cannot fit, since its demand could block its own dependency.
func (s *Scheduler) sumUnmetDemands(now clock.Instant) [][priorityCount]unmetDemand {
	demands := make([][priorityCount]unmetDemand, len(s.plan.Domains))
	memberCounts := map[region.DomainID]int{} // of the present group
	add := func(service *plan.Service, machine region.MachineID) {
		for _, domain := range s.plan.GetDomainPath(machine) {
			demand, surge := &demands[domain][service.EffectivePriority], getSurgeWatts(service)
			if groupSize := service.GetGroupSize(); groupSize > 1 {
				memberCounts[domain]++
				surge *= region.Milliwatts(min(groupSize, memberCounts[domain]))
			}
			demand.steady, demand.maxSurge = demand.steady+service.GetSteadyWatts(), max(demand.maxSurge, surge)
		}
	}
	for _, id := range s.plan.Order {
		service := &s.plan.Services[id]
		clear(memberCounts)
		for _, instance := range service.Instances {
			tracked, machine := &s.instances[instance], s.plan.Instances[instance].Machine
			if tracked.phase == region.PhaseIdle && !s.silence.isLost(machine) && !s.IsLeftOut(instance) && !s.isAbandoned(instance) {
				add(service, machine)
			}
		}
	}
	for _, current := range s.replacer.needs {
		for _, id := range current.pending {
			service, machine := s.plan.GetService(id.Original()), s.state.GetPlacement(id).Machine
			if !slices.ContainsFunc(s.plan.GetDomainPath(machine), func(domain region.DomainID) bool {
				return service.StartWatts > s.getAttainableHeadroom(now, s.plan.Instances[id.Original()].Service, domain)
			}) {
				add(service, machine)
			}
		}
	}
	for id := range demands {
		if s.reservations.isBinding() && s.reservations.domains[id] != nil {
			// What a late service needs for min_ready yields to a replacement of its own priority, and to none below.
			late := &s.reservations.domains[id].late
			for priority := range priorityCount - 1 {
				demand := &demands[id][priority+1]
				demand.steady, demand.maxSurge = demand.steady+late.byPriority[priority], max(demand.maxSurge, late.surgeByPriority[priority])
			}
		}
	}
	return demands
}

func (s *Scheduler) computeRoomByPriority(now clock.Instant) [][priorityCount]region.Milliwatts {
	rooms := make([][priorityCount]region.Milliwatts, len(s.plan.Domains))
	for domain, demands := range s.sumUnmetDemands(now) {
		var total unmetDemand
		for priority, demand := range demands {
			total = unmetDemand{total.steady + demand.steady, max(total.maxSurge, demand.maxSurge)}
			rooms[domain][priority] = s.getReturningHeadroom(now, region.DomainID(domain)) - total.steady - total.maxSurge
		}
	}
	return rooms
}
