package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// A round of placement may visit every machine once, and where power is tight every instance.
	minRoundInterval = time.Second
	// maxPlacementDelay bounds the wait of a service for which rounds find no machine or no original, which doubles.
	maxPlacementDelay = 15 * time.Second
	// maxFailureReplacements keeps a service that is broken everywhere from spreading.
	maxFailureReplacements = 2
)

// placementRound is the working state of placeReplacements.
// Its sets, by position in the hostIndex, keep a search from repeating what an earlier one of the round has found.
type placementRound struct {
	room *powerRoom
	// unavailable has machines that take no replacement, or no further one: each takes one in a round.
	unavailable *bitset.BitSet
	// blocked has machines with isHostBlocked, by the hard local dependencies of the service.
	blocked map[string]*bitset.BitSet
	// withoutPending has the machines on which no replacement waits. It is nil until vacateSlot needs it.
	withoutPending *bitset.BitSet
}

// placeReplacements creates what the short services lack, in the order of their priority, and then open gates first.
func (s *Scheduler) placeReplacements(now clock.Instant) {
	r := &s.replacer
	var services []region.ServiceID
	for service := range r.short.EachSet() {
		services = append(services, region.ServiceID(service))
	}
	if r.hosts == nil || r.hosts.plan != s.plan {
		r.hosts = newHostIndex(s.plan)
	}
	round := placementRound{room: s.newPowerRoom(now), unavailable: r.hosts.newSet(), blocked: map[string]*bitset.BitSet{}}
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
	r, id, hosts := &s.replacer, s.plan.GetServiceID(original), s.replacer.hosts
	service, blocked := &s.plan.Services[id], s.getBlockedHosts(round, id)
	exclusions := append(hosts.listExclusions(original, s.state.ListLocalEdges(id)), round.unavailable, blocked)
	for _, priority := range []int{priorityCount, priorityCount - 1, service.EffectivePriority} {
		isFull := func(domain region.DomainID) bool { return !round.room.fits(domain, priority, id, 0) }
		for _, span := range [][2]uint{{r.nextPosition, uint(len(hosts.machines))}, {0, r.nextPosition}} {
			for position := findPosition(exclusions, span[0], span[1]); position < span[1]; {
				path := s.plan.GetDomainPath(hosts.machines[position])
				fullCount := 0 // the leaf, and those of its ancestors that are full too
				for fullCount < len(path) && isFull(path[fullCount]) {
					fullCount++
				}
				end := hosts.ownEnds[path[0]]
				if fullCount > 0 {
					end = hosts.domainEnds[path[fullCount-1]]
				} else if best := s.findBestMachine(round, blocked, exclusions, position, end, original); best < end {
					r.nextPosition = end
					round.unavailable.Set(best)
					round.room.take(path[0], service.StartWatts)
					return hosts.machines[best], true
				}
				position = findPosition(exclusions, end, span[1])
			}
		}
	}
	return 0, false
}

func (s *Scheduler) getBlockedHosts(round *placementRound, service region.ServiceID) *bitset.BitSet {
	var key []byte
	for _, id := range s.state.ListLocalEdges(service) {
		if edge := s.plan.Edges[id]; !edge.Soft {
			key = fmt.Appendln(key, edge.To)
		}
	}
	if round.blocked[string(key)] == nil {
		round.blocked[string(key)] = s.replacer.hosts.newSet()
	}
	return round.blocked[string(key)]
}

// vacateSlot retires a replacement that waits for a dependency where one of original could start. It may be waiting
// for that very service. A higher priority keeps its slot. It returns false if there is none.
func (s *Scheduler) vacateSlot(now clock.Instant, round *placementRound, original region.InstanceID) bool {
	r, id, end := &s.replacer, s.plan.GetServiceID(original), uint(len(s.plan.Machines))
	if round.withoutPending == nil {
		round.withoutPending = r.hosts.newSet().SetAll()
		for index := range r.waiting.EachSet() {
			for _, holder := range r.needs[region.ServiceID(index)].pending {
				round.withoutPending.Clear(r.hosts.positions[s.state.GetPlacement(holder).Machine])
			}
		}
	}
	priority := s.plan.Services[id].EffectivePriority
	exclusions := append(r.hosts.listExclusions(original, s.state.ListLocalEdges(id)), round.withoutPending)
	for position := findPosition(exclusions, 0, end); position < end; position = findPosition(exclusions, position+1, end) {
		host := r.hosts.machines[position]
		for _, holder := range s.state.ListHostedReplacements(host) {
			index := s.plan.GetServiceID(holder)
			service, current := &s.plan.Services[index], r.needs[index]
			// The soft_timeout of a service runs only once it has a replacement.
			isBehind := !s.services[index].isGateOpen && (s.services[id].isGateOpen || !s.hasHardDependencies(index))
			isWaiting := isBehind || s.awaitsOnMachine(host, index) && !s.awaitsOnMachine(host, id)
			if service.EffectivePriority >= priority && isWaiting && s.state.CanTakeSlot(holder, original) && slices.Contains(current.pending, holder) && !s.isHostBlocked(now, host, id) &&
				!slices.Contains(r.commands.Retirements, holder) && round.room.fits(s.plan.Machines[host].Domain, priority, id, service.GetSteadyWatts()) {
				r.commands.Retirements = append(r.commands.Retirements, holder)
				current.retryTime = now.Add(getMaxPlacementDelay(s.speed) + 2*minRoundInterval) // after the next round of the beneficiary
				r.needs[index] = current
				r.timers.Push(current.retryTime, index)
				return true
			}
		}
	}
	return false
}

func getMaxPlacementDelay(speed clock.Speed) time.Duration {
	return max(minRoundInterval, speed.ToClock(maxPlacementDelay))
}

// findBestMachine returns a position from start, or else end. It avoids a machine on which a start fails or hangs, since the
// cause may be the machine, and one that lacks a soft dependency.
func (s *Scheduler) findBestMachine(round *placementRound, blocked *bitset.BitSet, exclusions []*bitset.BitSet, start, end uint, original region.InstanceID) uint {
	fallback, service, hosts := end, s.plan.GetServiceID(original), s.replacer.hosts
	for position := start; position < end; position = findPosition(exclusions, position+1, end) {
		switch machine := hosts.machines[position]; {
		case !s.state.HasFreeSlot(machine) || !s.state.IsMachineGrantable(machine):
			round.unavailable.Set(position)
		case s.isHostBlocked(round.room.now, machine, service):
			blocked.Set(position)
		case !s.state.CanHost(machine, original):
		case !s.hasUnclaimedSlot(machine) && !s.hasHardDependencies(service): // it may wait for the service whose slot it would take
		case s.replacer.hasLeftHost.Test(uint(service)) && s.awaitsOnMachine(machine, service):
		case !slices.ContainsFunc(s.plan.Machines[machine].Instances, s.isTroubled) && !s.state.LacksLocalDependency(machine, original, true):
			return position
		case fallback == end:
			fallback, exclusions = position, slices.Concat(exclusions, hosts.listDependencyExclusions(original, s.state.ListLocalEdges(service), true))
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
