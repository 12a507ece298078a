package scheduler

import (
	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// sequenceBuilder appends steps to a sequence, with as many instances as still fit.
type sequenceBuilder struct {
	*sequence
	state          *ledger.State
	plan           *plan.Plan
	rankCount      uint
	isFenced       []bool // by machine: it is attested to be off, so nothing is reserved for it
	includedCounts []int  // by service

	// The selection for the present step.
	selected       []region.InstanceID
	groupCount     int // how many of them fit while starting at once
	counts         []selectionCount
	touchedDomains []region.DomainID
}

type selectionCount struct{ total, concurrent region.Milliwatts }

func buildSequence(state *ledger.State, capacities map[region.DomainID]region.Milliwatts, steps []step) *sequence {
	compiled := state.Plan()
	b := &sequenceBuilder{
		sequence: &sequence{
			ranks:       make([][roundCount]uint, len(compiled.Services)),
			rounds:      make([]round, len(compiled.Instances)),
			included:    bitset.New(uint(len(compiled.Instances))),
			splitGroups: bitset.New(uint(len(compiled.Services))),
			domains:     make([]*tightDomain, len(compiled.Domains)),
		},
		state:          state,
		plan:           compiled,
		includedCounts: make([]int, len(compiled.Services)),
		counts:         make([]selectionCount, len(compiled.Domains)),
	}
	for id := range region.MachineID(len(compiled.Machines)) {
		b.isFenced = append(b.isFenced, state.GetMachine(id).IsFenced)
	}
	for id, capacity := range capacities {
		b.domains[id] = &tightDomain{spare: capacity, isUnfinished: &bitset.BitSet{}}
	}

	// A service that cannot reach min_ready gets only the power that the others leave.
	var partial []step
	for _, next := range steps {
		b.selectInstances(next)
		if b.countServing(next.service)+len(b.selected) >= state.GetMinReady(next.service) || hasLocalDependents(compiled, next.service) {
			b.appendSelection(next)
		} else if next.round == wholeRound {
			partial = append(partial, next)
		}
	}
	for _, next := range partial {
		b.selectInstances(next)
		b.appendSelection(next)
	}
	for _, id := range compiled.Order {
		lost := &b.losses[compiled.Services[id].EffectivePriority]
		if lost.instanceCount += len(compiled.Services[id].Instances) - b.includedCounts[id]; !b.canBeReady(id) {
			lost.unservedCount++
		}
	}
	return b.sequence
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

func (b *sequenceBuilder) selectInstances(next step) {
	b.clearSelection()
	service, limit := &b.plan.Services[next.service], next.computeInstanceLimit(b.plan)-b.includedCounts[next.service]
	var localEdges []plan.Edge
	for _, edgeID := range service.Dependencies {
		switch edge := b.plan.Edges[edgeID]; {
		case edge.Soft, edge.MachineScope && b.includedCounts[edge.To] == len(b.plan.Services[edge.To].Instances):
		case edge.MachineScope:
			localEdges = append(localEdges, edge)
		case !b.canBeReady(edge.To):
			return
		}
	}

	groupSize := getGroupSize(service)
	if b.includedCounts[next.service] > 0 {
		groupSize = 0
	}
	var singles []region.InstanceID
	for _, instance := range service.Instances {
		switch {
		case b.included.Test(uint(instance)):
		case b.isFenced[b.plan.Instances[instance].Machine] || !b.includesLocalDependencies(instance, localEdges):
		case b.groupCount < min(groupSize, limit) && b.trySelect(instance, true):
			b.groupCount++
		default:
			singles = append(singles, instance)
		}
	}
	if b.groupCount < min(groupSize, service.MinReady) {
		b.isShort = b.isShort || len(singles) > 0
		b.clearSelection()
		return
	}
	for _, instance := range singles {
		if len(b.selected) >= limit {
			return
		}
		b.trySelect(instance, false)
	}
}

func (b *sequenceBuilder) includesLocalDependencies(instance region.InstanceID, edges []plan.Edge) bool {
	for _, edge := range edges {
		for _, dependency := range b.plan.ListLocalInstances(b.plan.Instances[instance].Machine, edge.To) {
			if !b.included.Test(uint(dependency)) {
				return false
			}
		}
	}
	return true
}

// trySelect selects an instance if it fits, either starting with the group or after it.
func (b *sequenceBuilder) trySelect(id region.InstanceID, withGroup bool) bool {
	service, path := b.plan.GetService(id), b.plan.GetDomainPath(b.plan.Instances[id].Machine)
	increment := func(count selectionCount) selectionCount {
		if count.total++; withGroup || count.concurrent == 0 {
			count.concurrent++
		}
		return count
	}
	for _, domain := range path {
		count := increment(b.counts[domain])
		peak := count.total*service.GetSteadyWatts() + count.concurrent*getSurgeWatts(service)
		if b.domains[domain] != nil && peak > b.domains[domain].spare {
			b.isShort = b.isShort || !withGroup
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

func (b *sequenceBuilder) appendSelection(next step) {
	service := &b.plan.Services[next.service]
	for _, domainID := range b.touchedDomains {
		domain, count := b.domains[domainID], b.counts[domainID]
		if domain == nil {
			continue
		}
		added := unit{
			rank:             b.rankCount,
			steady:           service.GetSteadyWatts(),
			surge:            getSurgeWatts(service) * count.concurrent,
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
		domain.spare -= added.steady * count.total
		domain.maxSurge = max(domain.maxSurge, added.surge)
	}
	for _, instance := range b.selected {
		b.included.Set(uint(instance))
		b.rounds[instance] = next.round
	}
	if b.includedCounts[next.service] == 0 {
		b.splitGroups.SetTo(uint(next.service), b.groupCount < getGroupSize(service))
	}
	b.includedCounts[next.service] += len(b.selected)
	b.ranks[next.service][next.round] = b.rankCount
	b.rankCount++
}
