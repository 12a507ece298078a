package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// sequenceBuilder appends steps to a sequence, with as many instances as still fit.
type sequenceBuilder struct {
	*sequence
	state            *ledger.State
	plan             *plan.Plan
	rankCount        uint
	isAwaited        []bool              // by late service: its min_ready is included or reserved
	isReserved       bitset.BitSet       // by instance: it has a share of the late reserves
	borrowable       []region.Milliwatts // by domain: what a surge may use beyond spare; nil before finalRound
	pendingSurges    []region.Milliwatts // by domain: the largest of the units that do not run yet
	includedCounts   []int               // by service
	unlikelyServices []region.ServiceID
	// incompleteMachines caches findIncompleteMachines.
	incompleteMachines map[region.ServiceID]*bitset.BitSet

	// The selection for the present step.
	selected       []region.InstanceID
	groupCount     int // how many of them fit while starting at once
	counts         []selectionCount
	touchedDomains []region.DomainID
}

type selectionCount struct{ total, running, concurrent, stopped region.Milliwatts }

// getAddedCount omits the instances that run, whose power is not in the capacity.
func (c selectionCount) getAddedCount() region.Milliwatts { return c.total - c.running }

func buildSequence(state *ledger.State, present *outlook, capacities map[region.DomainID]region.Milliwatts, steps []step) *sequence {
	compiled := state.Plan()
	b := &sequenceBuilder{
		sequence: &sequence{
			ranks:       make([][roundCount]uint, len(compiled.Services)),
			rounds:      make([]round, len(compiled.Instances)),
			included:    bitset.New(uint(len(compiled.Instances))),
			splitGroups: bitset.New(uint(len(compiled.Services))),
			domains:     make([]*tightDomain, len(compiled.Domains)),
			outlook:     present,
			steps:       steps,
		},
		state:          state,
		plan:           compiled,
		pendingSurges:  make([]region.Milliwatts, len(compiled.Domains)),
		isAwaited:      make([]bool, len(compiled.Services)),
		includedCounts: make([]int, len(compiled.Services)),
		counts:         make([]selectionCount, len(compiled.Domains)),

		unlikelyServices:   listUnlikelyServices(compiled, present, steps),
		incompleteMachines: map[region.ServiceID]*bitset.BitSet{},
	}
	_, replacementSurges := computeReplacementReserves(state)
	for id, capacity := range capacities {
		b.domains[id] = &tightDomain{spare: capacity, isUnfinished: &bitset.BitSet{}, guard: priorityGuard{refusedPriority: priorityCount}}
		b.domains[id].late.replacementSurges = replacementSurges[id]
	}
	b.addStopReserves()

	// A service that cannot reach min_ready gets only the power that the others leave.
	var partial []step
	var late []region.ServiceID // they follow the live services of their round
	isJudged := make([]bool, len(compiled.Services))
	var lastIndexes [priorityCount]int // of a step with that priority or a higher one
	for index, next := range steps {
		for priority := compiled.Services[next.service].EffectivePriority; priority < priorityCount; priority++ {
			lastIndexes[priority] = index
		}
	}
	for index, next := range steps {
		isLate := present.isServiceLate(next.service)
		isAppended := b.tryStep(next, isLate)
		if !isAppended && next.round == wholeRound {
			partial = append(partial, next)
		}
		if isLate && !isJudged[next.service] {
			isJudged[next.service] = true
			late = append(late, next.service)
		}
		if index+1 == len(steps) || next.round != minReadyRound || steps[index+1].round != minReadyRound {
			for _, id := range late {
				b.reserveLateNeed(id)
			}
			late = late[:0]
		}
		for priority, lastIndex := range lastIndexes {
			if lastIndex == index {
				b.appendRetryRound(priority)
			}
		}
	}
	for _, next := range partial {
		b.selectInstances(next)
		b.appendSelection(next)
	}
	b.countLosses()
	b.appendFinalRound()
	b.appendUnreservedRound(capacities)
	return b.sequence
}

// appendRetryRound gives crash loops, and what waits for them, the power that priority and the higher ones have left.
func (b *sequenceBuilder) appendRetryRound(priority int) {
	for _, id := range b.unlikelyServices {
		if b.plan.Services[id].EffectivePriority == priority {
			b.tryStep(step{id, retryRound}, b.outlook.isServiceLate(id))
		}
	}
}

// listUnlikelyServices keeps the order of steps, which may be the only one that fits.
func listUnlikelyServices(compiled *plan.Plan, present *outlook, steps []step) (services []region.ServiceID) {
	if present == nil || !present.hasUnexpected {
		return nil
	}
	isUnlikely := func(id region.InstanceID) bool { return present.prospects[id].isUnlikely() }
	for _, next := range steps {
		if next.round == wholeRound && slices.ContainsFunc(compiled.Services[next.service].Instances, isUnlikely) {
			services = append(services, next.service)
		}
	}
	return services
}

// appendUnreservedRound lets a crash loop that has yielded go on with its attempts until the others have really taken its power.
func (b *sequenceBuilder) appendUnreservedRound(capacities map[region.DomainID]region.Milliwatts) {
	b.borrowable = make([]region.Milliwatts, len(b.domains))
	for id, capacity := range capacities {
		b.borrowable[id] = capacity - b.domains[id].spare
	}
	for _, id := range b.unlikelyServices {
		if b.canExtend(id) {
			b.tryStep(step{id, unreservedRound}, b.outlook.isServiceLate(id))
		}
	}
}

// canExtend reports whether a service has instances that are left out and can start in a step of their own.
func (b *sequenceBuilder) canExtend(id region.ServiceID) bool {
	service := &b.plan.Services[id]
	return b.includedCounts[id] < len(service.Instances) && (b.includedCounts[id] == 0 || service.GetGroupSize() == 1)
}

// appendFinalRound lets surges borrow the steady draw of the replacements that wait, which they may do indefinitely.
func (b *sequenceBuilder) appendFinalRound() {
	if len(b.state.ListReplacements()) == 0 {
		return
	}
	b.borrowable = sumWaitingReplacements(b.state)
	for _, id := range sortByPriority(b.plan, slices.Clone(b.plan.Order)) {
		if b.canExtend(id) {
			b.selectInstances(step{id, finalRound})
			b.appendSelection(step{id, finalRound})
		}
	}
}

// tryStep appends a step if its service then has min_ready, or if others need it on their machines.
func (b *sequenceBuilder) tryStep(next step, isLate bool) bool {
	isNeededLocally := b.plan.IsNeededLocally(next.service)
	if isLate && !isNeededLocally {
		return false
	}
	b.selectInstances(next)
	if b.countServing(next.service)+len(b.selected) < b.state.GetMinReady(next.service) && !isNeededLocally {
		return false
	}
	b.appendSelection(next)
	return true
}

func (b *sequenceBuilder) countLosses() {
	isLeftOut := func(id plan.EdgeID) bool {
		edge := b.plan.Edges[id]
		return b.isShort && !edge.Soft && !edge.MachineScope && !b.canBeReady(edge.To) && (!b.outlook.isServiceLate(edge.To) || b.lacksDependency.Test(uint(edge.To)))
	}
	for _, id := range b.plan.Order {
		b.lacksDependency.SetTo(uint(id), slices.ContainsFunc(b.plan.Services[id].Dependencies, isLeftOut))
		lost := &b.losses[b.plan.Services[id].EffectivePriority]
		lost.instanceCount += len(b.plan.Services[id].Instances) - b.includedCounts[id]
		if b.outlook != nil {
			lost.instanceCount -= b.outlook.excusedCounts[id]
		}
		switch {
		case b.canBeReady(id) || b.isAwaited[id]:
		case b.outlook.isServiceLate(id):
			lost.lateCount++
		default:
			lost.unservedCount++
		}
	}
}

func (b *sequenceBuilder) canBeReady(id region.ServiceID) bool {
	return b.countServing(id) >= b.state.GetMinReady(id)
}

// countServing includes the replacements, whose power is outside the sequence.
func (b *sequenceBuilder) countServing(id region.ServiceID) int {
	return b.includedCounts[id] + b.state.CountWorkingReplacements(id)
}

func (b *sequenceBuilder) clearSelection() {
	for _, domain := range b.touchedDomains {
		b.counts[domain] = selectionCount{}
	}
	b.selected, b.touchedDomains, b.groupCount = b.selected[:0], b.touchedDomains[:0], 0
}

// selectRunning begins a selection with the instances that run, whatever has become of their dependencies.
func (b *sequenceBuilder) selectRunning(next step) {
	b.clearSelection()
	if b.outlook == nil {
		return
	}
	for _, id := range b.plan.Services[next.service].Instances {
		if b.outlook.hasPower(id) && !b.included.Test(uint(id)) {
			b.trySelect(id, false)
			b.groupCount++
		}
	}
}

func (b *sequenceBuilder) selectInstances(next step) {
	service, limit := &b.plan.Services[next.service], next.computeInstanceLimit(b.plan)-b.includedCounts[next.service]
	b.selectRunning(next)
	var lacksDependency bitset.BitSet // by machine
	for _, edgeID := range service.Dependencies {
		switch edge := b.plan.Edges[edgeID]; {
		case edge.Soft, edge.MachineScope && b.includedCounts[edge.To] == len(b.plan.Services[edge.To].Instances):
		case edge.MachineScope:
			lacksDependency.InPlaceUnion(b.findIncompleteMachines(edge.To))
		case !b.canBeReady(edge.To):
			return
		}
	}

	groupSize := service.GetGroupSize()
	if b.includedCounts[next.service] > 0 {
		groupSize = 0
	}
	hasReplacements := len(b.state.ListServiceReplacements(next.service)) > 0 // they outlast a plan change to replace: never
	var singles []region.InstanceID
	for _, instance := range service.Instances {
		switch {
		case b.included.Test(uint(instance)) || b.outlook.hasPower(instance):
		case b.outlook.hasYielded(b.plan.Instances[instance].Machine) || lacksDependency.Test(uint(b.plan.Instances[instance].Machine)):
		case b.outlook.getProspect(instance) == startImpossible, b.outlook.getProspect(instance).isUnlikely() && next.round < retryRound:
		case next.round == unreservedRound && b.outlook.getProspect(instance) != startUnlikely:
		case next.round != finalRound && hasReplacements && b.isSuperseded(instance):
		case b.groupCount < min(groupSize, limit) && b.trySelect(instance, true):
			b.groupCount++
		default:
			singles = append(singles, instance)
		}
	}
	if b.groupCount < min(groupSize, service.MinReady) {
		b.isShort = b.isShort || len(singles) > 0
		b.selectRunning(next)
		return
	}
	for _, instance := range singles {
		if len(b.selected) >= limit {
			return
		}
		b.trySelect(instance, false)
	}
}

// isSuperseded reports whether an instance has a ready replacement, and either keeps failing or must not run beside that.
func (b *sequenceBuilder) isSuperseded(id region.InstanceID) bool {
	record, mustNotRunTwice := b.state.GetInstance(id), b.plan.GetService(id).Replace != manifest.ReplaceAlways
	return (record.IsFailing() || mustNotRunTwice) && !record.Phase.IsReady() && slices.ContainsFunc(b.state.ListReplacementsOf(id), func(replacement region.InstanceID) bool {
		return b.state.GetInstance(replacement).Phase.IsReady() && b.state.ReadySet().IsConfirmed(b.state.GetPlacement(replacement).Machine)
	})
}

// findIncompleteMachines returns the machines with an instance of service that is not included.
func (b *sequenceBuilder) findIncompleteMachines(service region.ServiceID) *bitset.BitSet {
	machines := b.incompleteMachines[service]
	if machines != nil {
		return machines
	}
	machines = &bitset.BitSet{}
	for _, id := range b.plan.Services[service].Instances {
		if !b.included.Test(uint(id)) {
			machines.Set(uint(b.plan.Instances[id].Machine))
		}
	}
	b.incompleteMachines[service] = machines
	return machines
}

// trySelect selects an instance if it fits, either starting with the group or after it.
func (b *sequenceBuilder) trySelect(id region.InstanceID, withGroup bool) bool {
	service, path := b.plan.GetService(id), b.plan.GetDomainPath(b.plan.Instances[id].Machine)
	isRunning := b.outlook.hasPower(id)
	increment := func(count selectionCount) selectionCount {
		count.total++
		if b.outlook.hasStopReserve(id) {
			count.stopped++
		}
		if isRunning {
			count.running++
		} else if withGroup || count.concurrent == 0 {
			count.concurrent++
		}
		return count
	}
	for _, domain := range path {
		tight, count := b.domains[domain], increment(b.counts[domain])
		if tight != nil && !isRunning && count.getAddedCount()*service.GetSteadyWatts()+b.computeNeededRoom(domain, id, count) > tight.spare {
			b.isShort, tight.guard.refusedPriority = b.isShort || !withGroup, min(tight.guard.refusedPriority, service.EffectivePriority)
			return false
		}
	}
	for _, domain := range path {
		if b.counts[domain].total == 0 {
			b.touchedDomains = append(b.touchedDomains, domain)
		}
		b.counts[domain] = increment(b.counts[domain])
	}
	b.selected = append(b.selected, id)
	return true
}

// computeNeededRoom returns what a tight domain must have left after the steady draw of a selection that ends with instance id.
func (b *sequenceBuilder) computeNeededRoom(domain region.DomainID, id region.InstanceID, count selectionCount) region.Milliwatts {
	service := b.plan.GetService(id)
	surge, late := count.concurrent*getSurgeWatts(service), &b.domains[domain].late
	if b.borrowable != nil { // a borrower starts ahead of the earlier steps, so it leaves room for their surges
		surge = min(surge, max(surge-b.borrowable[domain], b.pendingSurges[domain]))
	}
	return max(surge, late.steady+max(late.getSurge(service.EffectivePriority), b.computeStopReserve(domain, id, count)))
}

func (b *sequenceBuilder) appendSelection(next step) {
	service := &b.plan.Services[next.service]
	surge := getSurgeWatts(service)
	if next.round == unreservedRound || !slices.ContainsFunc(b.selected, func(id region.InstanceID) bool { return !b.outlook.getProspect(id).isDeferred() }) {
		surge = 0
	}
	for _, domainID := range b.touchedDomains {
		domain, count := b.domains[domainID], b.counts[domainID]
		if domain == nil {
			continue
		}
		added := unit{
			rank:             b.rankCount,
			steady:           service.GetSteadyWatts(),
			surge:            surge * max(1, count.concurrent),
			memberSurge:      surge,
			restartSurge:     surge * min(count.total, region.Milliwatts(service.GetGroupSize())),
			addedCount:       int32(count.getAddedCount()),
			pendingCount:     int32(count.total),
			unfinishedCount:  int32(count.total),
			unconfirmedCount: int32(count.total),
		}
		domain.isUnfinished.Set(uint(len(domain.units)))
		if len(domain.units)%blockSize == 0 {
			domain.blocks = append(domain.blocks, unitBlock{})
		}
		domain.blocks[len(domain.blocks)-1].add(added.steady, added.pendingCount, added.unconfirmedCount)
		domain.units = append(domain.units, added)
		domain.spare -= added.steady * count.getAddedCount()
		domain.stopped[service.EffectivePriority] -= added.steady * count.stopped
		domain.guard.unconfirmedCount += added.unconfirmedCount
		domain.guard.maxSurge[service.EffectivePriority] = max(domain.guard.maxSurge[service.EffectivePriority], added.surge)
		domain.maxSurge = max(domain.maxSurge, added.surge)
		if count.running > 0 {
			domain.maxSurge = max(domain.maxSurge, added.restartSurge)
		}
		if count.getAddedCount() > 0 {
			b.pendingSurges[domainID] = max(b.pendingSurges[domainID], added.surge)
		}
	}
	for _, instance := range b.selected {
		b.included.Set(uint(instance))
		b.rounds[instance] = next.round
	}
	if b.includedCounts[next.service] == 0 {
		b.splitGroups.SetTo(uint(next.service), b.groupCount < service.GetGroupSize())
	}
	b.includedCounts[next.service] += len(b.selected)
	delete(b.incompleteMachines, next.service)
	b.ranks[next.service][next.round] = b.rankCount
	b.rankCount++
}
