package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// startOrder postpones members of the admitted set while a domain is tight: it holds their steady draw, but not also the largest
// surge that has yet to end. The zero value postpones nothing.
//
// Invariant: the unfinished members that are not postponed satisfy the invariant of admittedSet among themselves, so they finish in
// any order. The postponed ones then fit in the order that the search has found, unless it has found none. Each change of an
// instance in a tight domain repeats the search, so an exit needs no other rule.
type startOrder struct {
	postponed   map[region.InstanceID]bool
	infeasible  []region.InstanceID // those of them that fit in no order
	splitGroups bitset.BitSet       // by service: it has start_together: all, and fits only as a quorum
	// obstructing has the blocked starts whose run_watts would lock out another member once they are ready.
	obstructing []region.InstanceID
}

func (a *admittedSet) listTightDomains() (tight []region.DomainID) {
	for id, load := range a.loads {
		if load != nil && load.isTight {
			tight = append(tight, region.DomainID(id))
		}
	}
	return tight
}

// findStartOrder visits every instance. A silent machine may have lost power or may only be cut off, so it postpones what either case requires.
func (a *admittedSet) findStartOrder(tight []region.DomainID) startOrder {
	order := startOrder{postponed: map[region.InstanceID]bool{}}
	claims := orderClaims{a, a.findWaitingPriorities(tight)}
	restart := newOrderSearch(claims, tight, false)
	restart.addResult(&order, true)
	if restart.hasSilentInstance {
		isUndecided := func(id region.DomainID) bool { return a.loads[id].undecided > 0 }
		newOrderSearch(claims, tight, true).addResult(&order, !slices.ContainsFunc(tight, isUndecided))
	}
	slices.Sort(order.obstructing)
	order.obstructing = slices.Compact(order.obstructing)
	for _, id := range order.obstructing {
		if record := a.state.GetInstance(id); !record.IsPreempting() && !record.IsStopping() {
			a.postponeDependencies(&order, a.plan.GetServiceID(id))
		}
	}
	return order
}

// postponeDependencies keeps the starts of a service blocked until they can be preempted.
func (a *admittedSet) postponeDependencies(order *startOrder, id region.ServiceID) {
	var awaited []region.InstanceID
	if a.state.CountMissingMembers(id) > 0 {
		awaited = slices.Clone(a.plan.Services[id].Instances)
	}
	for _, edgeID := range a.plan.Services[id].Dependencies {
		if edge := &a.plan.Edges[edgeID]; !edge.Soft && (edge.MachineScope || !a.state.ReadySet().IsServiceReady(edge.To)) {
			awaited = append(awaited, a.listInstances(edge.To)...)
		}
	}
	for _, instance := range awaited {
		order.postponed[instance] = true
	}
}

// orderClaims decides for which members others are postponed.
type orderClaims struct {
	*admittedSet
	// waitingPriorities has, by tight domain, the highest priority of a member that waits only for capacity.
	waitingPriorities map[region.DomainID]int
}

func (a *admittedSet) findWaitingPriorities(tight []region.DomainID) map[region.DomainID]int {
	priorities := map[region.DomainID]int{}
	for _, id := range tight {
		priorities[id] = priorityCount
	}
	for machine := range region.MachineID(len(a.plan.Machines)) {
		for _, domain := range a.plan.GetDomainPath(machine) {
			highest, isTight := priorities[domain]
			if !isTight || !a.state.ReadySet().IsConfirmed(machine) {
				continue
			}
			for _, id := range a.listHosted(machine) {
				at, record := a.getRecord(id).level, a.state.GetInstance(id)
				if at.getClass() == classLive && record.Phase == region.PhaseIdle && a.services[a.plan.GetServiceID(id)].isGateOpen && !record.IsHeld() {
					highest = min(highest, at.getPriority())
				}
			}
			priorities[domain] = highest
		}
	}
	return priorities
}

// hasClaim is true of a member that is expected to start. One that waits for a lost machine or a long crash loop has no claim
// while its own priority or a higher one waits in one of its tight domains.
func (c orderClaims) hasClaim(id region.InstanceID) bool {
	at := c.getRecord(id).level
	if at.getClass() != classLate {
		return at.getClass() == classLive && !isStoppedIdle(c.state, id)
	}
	return !isStoppedIdle(c.state, id) && !slices.ContainsFunc(c.plan.GetDomainPath(c.getPlacement(id).Machine), func(domain region.DomainID) bool {
		highest, isTight := c.waitingPriorities[domain]
		return isTight && highest <= at.getPriority()
	})
}

// newOrderSearch takes the open grants of silent machines to go on running if keepsSilent, and otherwise to need another start.
func newOrderSearch(claims orderClaims, tight []region.DomainID, keepsSilent bool) *orderSearch {
	o := &orderSearch{
		orderClaims: claims, keepsSilent: keepsSilent, relaxations: preemptsBlocked, // loadService charges a blocked start like any other
		blockages: claims.state.NewBlockageCache(),
		domains:   make([]*orderDomain, len(claims.loads)), remaining: make([]orderService, len(claims.byService)), pendingReplacements: map[region.InstanceID]bool{},
	}
	for _, id := range tight {
		load := o.loads[id]
		o.domains[id] = &orderDomain{headroom: load.headroom}
		o.tight = append(o.tight, o.domains[id])
	}
	for machine := range region.MachineID(len(o.plan.Machines)) {
		if keepsSilent && !o.state.ReadySet().IsConfirmed(machine) {
			o.chargeSilentMachine(machine)
		}
	}
	for _, domain := range o.tight {
		domain.free = domain.headroom
	}
	for _, id := range o.plan.Order {
		o.loadService(id)
	}
	o.stepCount += len(o.records)
	return o
}

func (o *orderSearch) chargeSilentMachine(machine region.MachineID) {
	for domain := range o.listDomainsAbove(machine) {
		for _, id := range o.listHosted(machine) {
			if o.getRecord(id).isCharged && !o.isBlockedStart(id) {
				domain.headroom -= o.plan.GetService(id.Original()).GetSteadyWatts()
			}
		}
	}
}

func (o *orderSearch) isBlockedStart(id region.InstanceID) bool {
	record := o.getRecord(id)
	return (record.isConfirmed || o.keepsSilent && !record.isLost) && isPreemptible(o.plan, o.blockages, id)
}

// loadService follows the calls for its dependencies.
func (o *orderSearch) loadService(id region.ServiceID) {
	declared, service := &o.plan.Services[id], &o.remaining[id]
	lacksDependency := slices.ContainsFunc(declared.Dependencies, func(edgeID plan.EdgeID) bool {
		edge := &o.plan.Edges[edgeID]
		return !edge.Soft && !edge.MachineScope && o.remaining[edge.To].countPresent() < o.state.GetMinReady(edge.To)
	})
	hasAbsentInstance := func(dependency region.InstanceID) bool { return o.isAbsent.Test(uint(dependency)) }
	var starting, candidates []region.InstanceID
	for _, instance := range o.listInstances(id) {
		record, machine, phase := o.getRecord(instance), o.getPlacement(instance).Machine, o.state.GetInstance(instance).Phase
		o.hasSilentInstance = o.hasSilentInstance || record.isCharged && !record.isConfirmed
		isRunning := record.isCharged && (record.isConfirmed || o.keepsSilent) && (phase.IsReady() || !o.isBlockedStart(instance))
		switch {
		case isRunning && (phase.IsReady() || !record.isConfirmed && record.isLost || !o.hasClaim(instance)):
			service.finishedCount++
		case isRunning:
			starting = append(starting, instance)
		case lacksDependency || !o.hasClaim(instance) || o.isAbsent.Len() > 0 && o.hasLocalDependency(machine, id, hasAbsentInstance):
			o.omitInstance(instance)
		case len(o.listFittingStarts([]region.InstanceID{instance})) == 0:
			o.lockOutInstance(instance)
		default:
			candidates = append(candidates, instance)
		}
	}
	service.startingCount = len(starting)
	if missingCount := o.countMissingMembers(id); missingCount > 0 {
		candidates = o.sortQuorumFirst(candidates, missingCount)
	}
	service.isWhole = declared.StartTogether == manifest.TogetherAll && service.finishedCount < declared.MinReady &&
		!isAboveServiceLimits(o.state, id, len(declared.Instances))
	for _, instance := range starting {
		for domain := range o.listDomainsAbove(o.getPlacement(instance).Machine) {
			domain.surges.addInstances(id, +1, o.getSurge)
		}
	}
	service.pending = make([]pendingStart, len(candidates))
	for index, instance := range candidates {
		service.pending[index] = pendingStart{instance: instance, machine: o.getPlacement(instance).Machine, isBlocked: o.isBlockedStart(instance), isRemoved: true}
		o.setRemoved(id, index, false)
	}
}

// listFittingStarts returns the most of instances, which have one service, that can start at once ahead of all others.
func (o *orderSearch) listFittingStarts(instances []region.InstanceID) []region.InstanceID {
	if len(instances) == 0 {
		return nil
	}
	startWatts := o.plan.GetService(instances[0].Original()).StartWatts
	fitsDomain := func(id region.DomainID, count int) bool {
		return o.domains[id] == nil || startWatts == 0 || startWatts*region.Milliwatts(count) <= o.domains[id].headroom
	}
	if len(instances) > 1 {
		return listConcurrentStarts(o.plan, instances, fitsDomain)
	}
	if slices.ContainsFunc(o.plan.GetDomainPath(o.getPlacement(instances[0]).Machine), func(id region.DomainID) bool { return !fitsDomain(id, 1) }) {
		return nil
	}
	return instances
}

// sortQuorumFirst begins the members of a group with missingCount that fit at once. If there are too few, it locks out all.
func (o *orderSearch) sortQuorumFirst(members []region.InstanceID, missingCount int) []region.InstanceID {
	quorum := o.listFittingStarts(members)
	if len(quorum) < missingCount {
		for _, id := range members {
			o.lockOutInstance(id)
		}
		return nil
	}
	return slices.Concat(quorum, slices.DeleteFunc(slices.Clone(members), func(id region.InstanceID) bool { return slices.Contains(quorum, id) }))
}

func (o *orderSearch) omitInstance(id region.InstanceID) {
	if o.byService[o.plan.GetServiceID(id)].isNeededLocally && !id.IsReplacement() {
		o.isAbsent.Set(uint(id))
	}
	if record := o.getRecord(id); record.level != noLevel && record.isConfirmed {
		o.omitted = append(o.omitted, id)
	}
}

func (o *orderSearch) lockOutInstance(id region.InstanceID) {
	o.omitInstance(id)
	o.lockedOut = append(o.lockedOut, id)
}

// addResult runs the search.
func (o *orderSearch) addResult(order *startOrder, maySplit bool) {
	o.removeStartsUntilFitting()
	order.infeasible = append(order.infeasible, o.lockedOut...)
	for _, id := range o.lockedOut {
		order.postponed[id] = true
		order.splitGroups.SetTo(uint(o.plan.GetServiceID(id)), maySplit || order.splitGroups.Test(uint(o.plan.GetServiceID(id))))
	}
	for _, made := range o.moves {
		if made.index == splitIndex {
			order.splitGroups.SetTo(uint(made.service), maySplit || order.splitGroups.Test(uint(made.service)))
			continue
		}
		start := o.remaining[made.service].pending[made.index]
		if made.isInfeasible {
			order.infeasible = append(order.infeasible, start.instance)
		}
		if !made.isPostponed || o.plan.Services[made.service].GetSteadyWatts() == 0 { // its early start costs the others nothing
			continue
		}
		order.postponed[start.instance] = true
		for domain := range o.listDomainsAbove(start.machine) {
			domain.hasPostponed = true
		}
		if start.isBlocked && o.relaxations&preemptsBlocked != 0 {
			order.obstructing = append(order.obstructing, start.instance)
		}
	}
	for _, id := range o.omitted {
		o.judgeOmitted(order, id, maySplit)
	}
}

// judgeOmitted lets a member without a claim take only the power that the others do not need.
func (o *orderSearch) judgeOmitted(order *startOrder, id region.InstanceID, maySplit bool) {
	placement := o.getPlacement(id)
	if maySplit && o.remaining[placement.Service].countPresent() > 0 { // the order has no room for its surge beside those of its group
		order.splitGroups.Set(uint(placement.Service))
	}
	watts := o.plan.Services[placement.Service].GetSteadyWatts()
	if watts == 0 || order.postponed[id] || o.state.CheckRecord(id) == ledger.ReasonHeld {
		return
	}
	for domain := range o.listDomainsAbove(placement.Machine) {
		if domain.hasPostponed || domain.free-watts < domain.surges.getLargest(o.getSurge) {
			order.postponed[id] = true
			return
		}
	}
	for domain := range o.listDomainsAbove(placement.Machine) {
		domain.free -= watts
	}
}
