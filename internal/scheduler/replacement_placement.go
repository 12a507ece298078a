package scheduler

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// A round of placement visits every machine, and where power is tight every instance.
	minRoundInterval = time.Second
	// maxPlacementDelay bounds the wait of a service for which rounds find no machine or no original, which doubles.
	maxPlacementDelay = 15 * time.Second
	// maxFailureReplacements keeps a service that is broken everywhere from spreading.
	maxFailureReplacements = 2
)

// placementRound is the working state of placeReplacements.
type placementRound struct {
	room *powerRoom
	// spare has, by pool and by domain, the machines that may take a replacement. Each takes one in a round.
	spare map[string][][]region.MachineID
}

// placeReplacements creates what the short services lack, in the order of their priority, and then open gates first.
func (s *Scheduler) placeReplacements(now clock.Instant) {
	r := &s.replacer
	var services []region.ServiceID
	for service := range r.short.EachSet() {
		services = append(services, region.ServiceID(service))
	}
	round := placementRound{s.newPowerRoom(now), s.listSpareMachines()}
	slices.SortStableFunc(services, func(a, b region.ServiceID) int {
		return cmp.Or(s.plan.Services[a].EffectivePriority-s.plan.Services[b].EffectivePriority, int(countChange(s.services[a].isGateOpen, s.services[b].isGateOpen)))
	})
	for _, service := range services {
		current, delay := r.needs[service], getMaxPlacementDelay(s.speed)
		retiredCount := len(r.commands.Retirements)
		placedCount := s.placeService(now, &round, service, current.missingCount)
		if len(r.commands.Retirements) > retiredCount { // or a third service would take the slot that it has vacated
			current.retryDelay = 0
		}
		if placedCount == 0 {
			delay = min(delay, max(minRoundInterval, 2*current.retryDelay))
			current.retryTime, current.retryDelay = now.Add(delay), delay
		} else {
			current.retryDelay = 0
		}
		r.needs[service] = current
		r.timers.Push(now.Add(delay), service) // the ledger may refuse a creation
	}
	r.short.ClearAll()
	r.nextRoundTime = now.Add(minRoundInterval)
}

func (s *trackedState) listSpareMachines() map[string][][]region.MachineID {
	spare := map[string][][]region.MachineID{}
	for id := range region.MachineID(len(s.plan.Machines)) {
		machine := &s.plan.Machines[id]
		if !s.state.HasFreeSlot(id) || !s.state.IsMachineGrantable(id) {
			continue
		}
		if spare[machine.Pool] == nil {
			spare[machine.Pool] = make([][]region.MachineID, len(s.plan.Domains))
		}
		spare[machine.Pool][machine.Domain] = append(spare[machine.Pool][machine.Domain], id)
	}
	return spare
}

// placeService returns the number of replacements that it has created, which is at most missingCount.
func (s *Scheduler) placeService(now clock.Instant, round *placementRound, id region.ServiceID, missingCount int) (placedCount int) {
	// An instance that fails or hangs may yet become ready, so those of lost machines go first.
	lost := slices.DeleteFunc(slices.Clone(s.plan.Services[id].Instances), func(id region.InstanceID) bool { return s.instances[id].loss == notLost })
	slices.SortStableFunc(lost, func(a, b region.InstanceID) int { return cmp.Compare(s.instances[a].loss, s.instances[b].loss) })
	// maxFailedSearches bounds the cost of a large service that fits nowhere. The next round tries others.
	const maxFailedSearches = 8
	failedCount, offset, mayVacate := 0, int(s.state.Index()), s.hasHardDependencies(id)
	for i := range lost {
		if failedCount > 0 {
			other := i + offset%(len(lost)-i)
			lost[i], lost[other] = lost[other], lost[i]
		}
		original := lost[i]
		replacementID, isPermitted := s.nameReplacement(now, original)
		if !isPermitted {
			continue
		}
		machine, isFound := s.findHost(round, original)
		if !isFound && s.replacer.hasLeftHost.Test(uint(id)) {
			s.replacer.hasLeftHost.Clear(uint(id))
			machine, isFound = s.findHost(round, original)
		}
		if isFound {
			placedCount++
			s.replacer.commands.Creations = append(s.replacer.commands.Creations, plan.Replacement{ID: replacementID, Machine: machine})
		} else {
			failedCount++
			mayVacate = mayVacate && !s.vacateSlot(now, round, original)
		}
		if placedCount == missingCount || failedCount == maxFailedSearches {
			break
		}
	}
	return placedCount
}

// nameReplacement returns the ID of the next replacement of a lost instance, unless it may have none now.
func (s *Scheduler) nameReplacement(now clock.Instant, original region.InstanceID) (id region.InstanceID, isPermitted bool) {
	failureCount, number := int(countChange(false, s.instances[original].loss == lostByFailure)), 1
	for _, sibling := range s.state.ListReplacementsOf(original) {
		switch s.judgeReplacementLoss(now, sibling) {
		case notLost:
			return 0, false
		case lostByFailure:
			failureCount++
		}
		if sibling.ReplacementNumber() == number {
			number++
		}
	}
	service := s.plan.Instances[original].Service
	mayWorkElsewhere := s.state.ReadySet().CountReady(service) > 0 || len(s.plan.Services[service].Instances) == 1
	isPermitted = failureCount == 0 || mayWorkElsewhere && failureCount <= maxFailureReplacements
	return region.NewReplacementID(original, number), isPermitted && number <= region.MaxReplacementNumber && s.state.MayReplace(original)
}

// findHost prefers a domain in which the replacement takes nothing from any priority. Successive calls rotate over the domains.
func (s *Scheduler) findHost(round *placementRound, original region.InstanceID) (region.MachineID, bool) {
	r, service := &s.replacer, s.plan.GetService(original)
	byDomain := round.spare[s.plan.Machines[s.plan.Instances[original].Machine].Pool]
	for _, priority := range []int{priorityCount, priorityCount - 1, service.EffectivePriority} {
		for range byDomain {
			domain := r.nextDomain % region.DomainID(len(byDomain))
			r.nextDomain = domain + 1
			if len(byDomain[domain]) == 0 || !round.room.fits(domain, priority, s.plan.GetServiceID(original), 0) {
				continue
			}
			index := s.findBestMachine(round.room.now, byDomain[domain], original)
			if index < 0 {
				continue
			}
			machine := byDomain[domain][index]
			byDomain[domain] = slices.Delete(byDomain[domain], index, index+1)
			round.room.take(domain, service.StartWatts)
			return machine, true
		}
	}
	return 0, false
}

// vacateSlot retires a replacement that waits for a dependency where one of original could start. It may be waiting
// for that very service. A higher priority keeps its slot. It returns false if there is none.
func (s *Scheduler) vacateSlot(now clock.Instant, round *placementRound, original region.InstanceID) bool {
	r, id := &s.replacer, s.plan.GetServiceID(original)
	priority := s.plan.Services[id].EffectivePriority
	for index := range r.waiting.EachSet() {
		service, current := &s.plan.Services[index], r.needs[region.ServiceID(index)]
		if service.EffectivePriority < priority {
			continue
		}
		for _, holder := range current.pending {
			host := s.state.GetPlacement(holder).Machine
			// The soft_timeout of a service runs only once it has a replacement.
			isBehind := !s.services[index].isGateOpen && (s.services[id].isGateOpen || !s.hasHardDependencies(region.ServiceID(index)))
			isWaiting := isBehind || s.awaitsOnMachine(host, region.ServiceID(index)) && !s.awaitsOnMachine(host, id)
			if isWaiting && s.state.CanTakeSlot(holder, original) && !s.isHostBlocked(now, host, id) &&
				!slices.Contains(r.commands.Retirements, holder) && round.room.fits(s.plan.Machines[host].Domain, priority, id, service.GetSteadyWatts()) {
				r.commands.Retirements = append(r.commands.Retirements, holder)
				current.retryTime = now.Add(getMaxPlacementDelay(s.speed) + 2*minRoundInterval) // after the next round of the beneficiary
				r.needs[region.ServiceID(index)] = current
				r.timers.Push(current.retryTime, region.ServiceID(index))
				return true
			}
		}
	}
	return false
}

func getMaxPlacementDelay(speed clock.Speed) time.Duration {
	return max(minRoundInterval, speed.ToClock(maxPlacementDelay))
}

// findBestMachine returns an index into machines, or -1. It avoids a machine on which a start fails or hangs, since the
// cause may be the machine, and one that lacks a soft dependency.
func (s *Scheduler) findBestMachine(now clock.Instant, machines []region.MachineID, original region.InstanceID) int {
	fallback, service := -1, s.plan.GetServiceID(original)
	for index, machine := range machines {
		switch {
		case !s.state.CanHost(machine, original) || s.isHostBlocked(now, machine, service):
		case !s.hasUnclaimedSlot(machine) && !s.hasHardDependencies(service): // it may wait for the service whose slot it would take
		case s.replacer.hasLeftHost.Test(uint(service)) && s.awaitsOnMachine(machine, service):
		case !slices.ContainsFunc(s.plan.Machines[machine].Instances, s.isTroubled) && !s.state.LacksLocalDependency(machine, original, true):
			return index
		case fallback < 0:
			fallback = index
		}
	}
	return fallback
}

func (s *trackedState) isTroubled(id region.InstanceID) bool {
	return s.instances[id].isOverdue || s.instances[id].isFailing
}

// isHostBlocked reports whether a replacement of service might wait on a machine permanently: behind hung starts, or
// for a hard dependency there that does not come.
func (s *Scheduler) isHostBlocked(now clock.Instant, host region.MachineID, service region.ServiceID) bool {
	isMissing := func(id region.InstanceID) bool {
		return !s.instances[id].phase.IsReady() && (s.isStuck(id) || s.instances[id].isBlocked || s.IsLeftOut(id) || s.isAbandoned(id) || s.state.GetInstance(id).HasGrantHold())
	}
	if s.hasLocalDependency(host, service, isMissing) {
		return true
	}
	if !s.state.IsMachineSaturated(host) {
		return false
	}
	return !slices.ContainsFunc(s.state.ListHosted(host), func(id region.InstanceID) bool {
		current := s.getCondition(now, id)
		return current.phase == region.PhaseStarting && !current.isOverdue
	})
}
