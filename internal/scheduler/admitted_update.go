package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// refusal says what must change before a round can admit more of a service: domains together need a room of watts.
type refusal struct {
	domains []region.DomainID
	watts   region.Milliwatts
}

// updateMembers restores the invariant, and admits all that then fits. It visits each service, but only the instances of those
// that are outdated, that lose members, or whose refusal has ended.
func (a *admittedSet) updateMembers() {
	// A fill admits beside the members of worse levels, which must then leave and may free more than it took. Two or three
	// fills settle that; the limit only guards the leader against a cycle.
	const maxFillCount = 64
	for _, load := range a.loads {
		if load != nil {
			load.refreshLimits()
		}
	}
	for _, id := range a.groups { // whether a quorum can form depends on all that runs
		if a.state.CountMissingMembers(id) > 0 {
			a.byService[id].outdatedRounds = allRounds
		}
	}
	a.shedDomains()
	for fillCount, isDue := 1, true; isDue; fillCount++ {
		a.hasEvicted = false
		a.fillLevels(fillCount <= maxFillCount)
		a.shedDomains()
		isDue = a.hasEvicted || slices.ContainsFunc(a.plan.Order, func(id region.ServiceID) bool { return a.byService[id].outdatedRounds != 0 })
	}
	for _, load := range a.loads {
		if load != nil && load.isChanged {
			load.isChanged = false
			load.isTight = a.isTight(load)
		}
	}
}

// isTight reports whether a surge that has yet to end needs more than the members leave, and an order or a split group can help.
func (a *admittedSet) isTight(load *domainLoad) bool {
	free := load.getFreeWatts(leftoverLevel)
	mayPostpone := load.unstarted != [noLevel]region.Milliwatts{} || load.undecided > 0 && free >= 0 // a silent start may be obstructing
	return free < load.findLargestSurge(func(id region.ServiceID) bool {
		service := &a.plan.Services[id]
		return (mayPostpone || service.StartTogether == manifest.TogetherAll) &&
			a.state.ReadySet().CountReady(id) < len(service.Instances)+len(a.state.ListServiceReplacements(id))
	})
}

// admitStoppedInstances precedes the first update. A stopped instance that has run was a member of the set that this one replaces.
func (a *admittedSet) admitStoppedInstances() {
	a.readmitInstances(func(id region.InstanceID) bool { return a.records[id].isStopped })
}

// admitExitedInstances follows admitStoppedInstances, and restores the incumbents of the set that this one replaces.
func (a *admittedSet) admitExitedInstances() {
	a.readmitInstances(func(id region.InstanceID) bool {
		record := &a.records[id]
		return !record.isStopped && record.isConfirmed && a.state.HasRules(ledger.Version4) && a.state.HasGrantInBoot(id) &&
			a.hasLocalDependencies(a.plan.Instances[id], classLive)
	})
}

// readmitInstances admits the selected instances whose steady draw fits, by priority.
func (a *admittedSet) readmitInstances(isSelected func(region.InstanceID) bool) {
	for priority, services := range a.fillOrder {
		for _, service := range services {
			for _, id := range a.plan.Services[service].Instances {
				isFull := func(domain region.DomainID) bool {
					return a.isLimited(domain) && a.loads[domain].getFreeWatts(leftoverLevel) < a.plan.Services[service].GetSteadyWatts()
				}
				if record := &a.records[id]; record.isLeftOut() && isSelected(id) && !slices.ContainsFunc(a.plan.GetDomainPath(a.plan.Instances[id].Machine), isFull) {
					a.setRecord(id, admissionRecord{record.admissionInput, getLevel(priority, wholeRound), !record.isStopped})
				}
			}
		}
	}
}

// shedDomains evicts uncharged members, worst level first, until each domain holds the rest.
func (a *admittedSet) shedDomains() {
	for id, load := range a.loads {
		if load == nil || !load.isChanged {
			continue
		}
		for at := range noLevel {
			a.shedLevel(region.DomainID(id), leftoverLevel-at)
		}
	}
}

func (a *admittedSet) shedLevel(domain region.DomainID, at level) {
	load := a.loads[domain]
	var services []region.ServiceID
	for id := range load.members[at].counts {
		if !load.fitsInstances(id, at, 0) {
			services = append(services, id)
		}
	}
	a.stepCount += len(load.members[at].counts)
	slices.SortFunc(services, func(x, y region.ServiceID) int { return int(a.byService[y].fillIndex - a.byService[x].fillIndex) })
	for _, service := range services {
		if load.fitsInstances(service, at, 0) {
			continue
		}
		for _, id := range slices.Backward(a.listInstances(service)) {
			a.stepCount++
			record := a.getRecord(id)
			if record.level != at || record.isCharged || !slices.Contains(a.plan.GetDomainPath(a.getPlacement(id).Machine), domain) ||
				load.getFreeWatts(at) >= 0 && (record.isPinned() || record.isIncumbent && a.plan.Services[service].StartWatts <= load.headroom) {
				continue
			}
			if a.evictMember(id); load.fitsInstances(service, at, 0) {
				break
			}
		}
	}
}

// fillLevels visits the levels from the best. Without mayAdmit it only evicts the members that lack a dependency.
func (a *admittedSet) fillLevels(mayAdmit bool) {
	for at := range noLevel {
		for priority, services := range a.fillOrder {
			if priority != at.getPriority() && at != leftoverLevel {
				continue
			}
			for _, id := range services {
				service, bit := &a.byService[id], uint8(1)<<at.getRound()
				if service.outdatedRounds&bit != 0 || a.hasRefusalEnded(service.refusals[at.getRound()], at) {
					service.outdatedRounds &^= bit
					a.fillService(id, at, mayAdmit)
				}
			}
		}
	}
	a.stepCount += len(a.plan.Order)
}

func (a *admittedSet) hasRefusalEnded(last refusal, at level) bool {
	var room region.Milliwatts
	isChanged := false
	for _, id := range last.domains {
		room, isChanged = room+max(0, a.loads[id].getRoom(at)), isChanged || a.loads[id].isChanged
	}
	return isChanged && room >= last.watts
}

// countMembers returns the members of a service in a round and the earlier ones.
func (s *serviceAdmission) countMembers(last round) (count int) {
	for _, roundMembers := range s.memberCounts[:last+1] {
		count += int(roundMembers)
	}
	return count
}

// getMemberLimit returns up to which count a round admits the instances of a service.
func (a *admittedSet) getMemberLimit(id region.ServiceID, current round) int {
	service := &a.plan.Services[id]
	switch {
	case current == quotaRound:
		return computeQuota(a.plan, id)
	case current > quotaRound || current == minReadyRound && isIndivisible(a.plan, id):
		return len(service.Instances) + len(a.state.ListServiceReplacements(id))
	default:
		return a.getRequiredCount(id)
	}
}

// getRequiredCount returns the members that a service needs to become ready. A lowered min_ready leaves the quorum of a group unchanged.
func (a *admittedSet) getRequiredCount(id region.ServiceID) int {
	if a.state.CountMissingMembers(id) > 0 {
		return a.plan.Services[id].MinReady
	}
	return a.state.GetMinReady(id)
}

// judgeDependencies returns the worst class of what all instances of a service wait for, and whether any of that isUnavailable.
func (a *admittedSet) judgeDependencies(id region.ServiceID) (worst admissionClass, isUnavailable bool) {
	if a.mayExceedStartLimits(id) && exceedsStartLimits(a.state, id) {
		return classExcluded, true
	}
	for _, edgeID := range a.plan.Services[id].Dependencies {
		if edge := &a.plan.Edges[edgeID]; !edge.Soft && !edge.MachineScope {
			worst, isUnavailable = max(worst, a.byService[edge.To].class), isUnavailable || a.byService[edge.To].isUnavailable
		}
	}
	return worst, isUnavailable
}

// fillService brings the members of one service at one level up to date.
func (a *admittedSet) fillService(id region.ServiceID, at level, mayAdmit bool) {
	service, current := &a.byService[id], at.getRound()
	dependencyClass, lacksDependency := a.judgeDependencies(id)
	mayStart := dependencyClass == classLive
	switch current {
	case lateRound:
		mayStart = dependencyClass <= classLate && service.countMembers(minReadyRound) < a.state.GetMinReady(id)
	case quotaRound, wholeRound:
		mayStart = mayStart && (service.class == classLive || service.isNeededLocally)
	}
	previousCounts := service.memberCounts
	if !mayStart { // first, so that instances that run take the places of these toward min_ready
		a.evictUnstarted(id, at)
	}
	promoted := a.promoteInstances(id, at, mayStart && mayAdmit)
	if current <= lateRound && mayStart && !service.isNeededLocally && (service.countMembers(current) < a.getRequiredCount(id) || !a.fitsQuorum(id, at)) {
		promoted = a.rollBackPromotions(id, at, promoted)
		a.evictUnstarted(id, at)
	}
	for _, change := range promoted {
		a.updateLocalDependents(change.instance, change.previous)
	}
	if service.memberCounts != previousCounts {
		service.outdatedRounds |= allRounds &^ (2<<current - 1)
	}
	if current <= lateRound {
		a.updateServiceClass(id, lacksDependency)
	}
}

// evictUnstarted is a part of fillService, which marks the rounds that it outdates.
func (a *admittedSet) evictUnstarted(id region.ServiceID, at level) {
	service := &a.byService[id]
	if service.memberCounts[at.getRound()] == 0 {
		return
	}
	outdatedRounds := service.outdatedRounds
	for _, instance := range a.listInstances(id) {
		if record := a.getRecord(instance); record.level == at && !record.isCharged {
			a.evictMember(instance)
		}
	}
	service.outdatedRounds = outdatedRounds
}

func (a *admittedSet) updateServiceClass(id region.ServiceID, lacksDependency bool) {
	service, minReady := &a.byService[id], a.state.GetMinReady(id)
	class := classExcluded
	if service.countMembers(minReadyRound) >= minReady {
		class = classLive
	} else if service.countMembers(lateRound) >= minReady {
		class = classLate
	}
	isUnavailable := class != classLive && (lacksDependency || int(service.liveCount) < minReady)
	if class != service.class || isUnavailable != service.isUnavailable {
		service.outdatedRounds |= allRounds &^ (1<<minReadyRound | 1<<lateRound)
		for _, edge := range a.plan.Services[id].Dependents {
			a.byService[a.plan.Edges[edge].From].outdatedRounds = allRounds
		}
	}
	service.class, service.isUnavailable, service.lacksDependency = class, isUnavailable, lacksDependency
}

type promotion struct {
	instance region.InstanceID
	previous level
}

// getPreference orders the instances that compete for a round, from 0.
func (r *admissionRecord) getPreference() int {
	switch {
	case r.class != classLive:
		return 3
	case r.isCharged || r.isPinned():
		return 0
	case r.isConfirmed:
		return 1
	default:
		return 2
	}
}

// promoteInstances raises instances of a service to a level, up to its limit, and renews its refusal. Without mayStart it takes only those that run.
func (a *admittedSet) promoteInstances(id region.ServiceID, at level, mayStart bool) (promoted []promotion) {
	service, refused := &a.byService[id], &a.byService[id].refusals[at.getRound()]
	refused.domains, refused.watts = refused.domains[:0], a.plan.Services[id].GetSteadyWatts()
	missingCount := a.getMemberLimit(id, at.getRound()) - service.countMembers(at.getRound())
	if missingCount <= 0 || !mayStart && at.getRound() != minReadyRound {
		return nil
	}
	instances := a.listInstances(id)
	// The first visit finds which preferences occur.
	for preference, occurring := 0, 1; occurring>>preference != 0 && (mayStart || preference == 0); preference++ {
		if occurring>>preference&1 == 0 {
			continue
		}
		a.stepCount += len(instances)
		for _, instance := range instances {
			record := a.getRecord(instance)
			if record.level <= at || record.class > at.getClass() || at == leftoverLevel && !record.isConfirmed {
				continue
			}
			occurring |= 1 << record.getPreference()
			if record.getPreference() == preference && (record.isCharged || mayStart && a.canAdmit(instance, at, refused)) {
				promoted = append(promoted, promotion{instance, record.level})
				if a.setLevel(instance, at); len(promoted) == missingCount {
					refused.domains = refused.domains[:0]
					return promoted
				}
			}
		}
	}
	return promoted
}

// canAdmit adds the domain that is too full for an instance to refused.
func (a *admittedSet) canAdmit(id region.InstanceID, at level, refused *refusal) bool {
	record, placement := a.getRecord(id), a.getPlacement(id)
	service := &a.plan.Services[placement.Service]
	for _, domain := range a.plan.GetDomainPath(placement.Machine) {
		load := a.loads[domain]
		if load == nil || record.isPinned() || record.isIncumbent && service.GetSteadyWatts() <= load.getFreeWatts(at) && service.StartWatts <= load.headroom {
			continue
		}
		if slices.Contains(refused.domains, domain) || !load.fitsInstances(placement.Service, at, 1) {
			refused.addDomain(domain)
			return false
		}
	}
	return record.isLost || a.hasLocalDependencies(placement, at.getClass()) // those are judged when a lost machine returns
}

func (r *refusal) addDomain(id region.DomainID) {
	if !slices.Contains(r.domains, id) {
		r.domains = append(r.domains, id)
	}
}

// rollBackPromotions undoes a round that has not reached min_ready, and returns the promotions of charged instances, which stay.
func (a *admittedSet) rollBackPromotions(id region.ServiceID, at level, promoted []promotion) (kept []promotion) {
	service, refused := &a.byService[id], &a.byService[id].refusals[at.getRound()]
	missingCount := a.getRequiredCount(id) - service.countMembers(at.getRound())
	isRefusing := func(domain region.DomainID) bool { return slices.Contains(refused.domains, domain) }
	for _, change := range promoted {
		if a.getRecord(change.instance).isCharged {
			kept = append(kept, change)
			continue
		}
		a.setLevel(change.instance, change.previous)
		if slices.ContainsFunc(a.plan.GetDomainPath(a.getPlacement(change.instance).Machine), isRefusing) {
			missingCount++
		}
	}
	refused.watts *= region.Milliwatts(max(0, missingCount))
	return kept
}

// fitsQuorum reports whether the members that a group lacks can start at once beside what runs.
func (a *admittedSet) fitsQuorum(id region.ServiceID, at level) bool {
	service := &a.plan.Services[id]
	if service.StartTogether == manifest.TogetherNone {
		return true
	}
	missingCount := service.MinReady
	var uncharged []region.InstanceID
	for _, member := range service.Instances {
		if record := &a.records[member]; record.isCharged || record.isPinned() {
			missingCount--
		} else if record.level <= at {
			uncharged = append(uncharged, member)
		}
	}
	refused := &a.byService[id].refusals[at.getRound()]
	return len(listConcurrentStarts(a.plan, uncharged, func(domain region.DomainID, count int) bool {
		fits := !a.isLimited(domain) || service.StartWatts*region.Milliwatts(count) <= a.loads[domain].headroom
		if !fits {
			refused.addDomain(domain)
		}
		return fits
	})) >= missingCount
}

// listConcurrentStarts returns the most of instances that can start at once under the max_starts of their machines, and under fitsDomain
// unless that is nil. The limits are nested, so a greedy choice finds them.
func listConcurrentStarts(compiled *plan.Plan, instances []region.InstanceID, fitsDomain func(id region.DomainID, count int) bool) (starts []region.InstanceID) {
	machineCounts, domainCounts := map[region.MachineID]int{}, map[region.DomainID]int{}
	isFull := func(domain region.DomainID) bool {
		return fitsDomain != nil && !fitsDomain(domain, domainCounts[domain]+1)
	}
	for _, id := range instances {
		machine := compiled.Instances[id].Machine
		if limit := compiled.Machines[machine].MaxStarts; limit > 0 && machineCounts[machine] >= limit || slices.ContainsFunc(compiled.GetDomainPath(machine), isFull) {
			continue
		}
		machineCounts[machine]++
		starts = append(starts, id)
		for _, domain := range compiled.GetDomainPath(machine) {
			domainCounts[domain]++
		}
	}
	return starts
}
