package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen/internal/ledger"
	"lumen/internal/plan"
	"lumen/internal/region"
)

// sequenceBuilder appends services to a sequence, with as many instances as still fit.
type sequenceBuilder struct {
	*sequence
	plan       *plan.Plan
	services   []region.ServiceID
	isFenced   []bool // by machine: it is attested to be off, so nothing is reserved for it
	canBeReady []bool // by service: min_ready instances are included

	// The selection for the present service.
	selected       []region.InstanceID
	groupCount     int // how many of them fit while starting at once
	counts         []selectionCount
	touchedDomains []region.DomainID
}

type selectionCount struct{ total, concurrent region.Milliwatts }

func buildSequence(state *ledger.State, capacities map[region.DomainID]region.Milliwatts, services []region.ServiceID) *sequence {
	compiled := state.Plan()
	b := &sequenceBuilder{
		sequence: &sequence{
			included:    bitset.New(uint(len(compiled.Instances))),
			splitGroups: bitset.New(uint(len(compiled.Services))),
			domains:     make([]*tightDomain, len(compiled.Domains)),
		},
		plan:       compiled,
		canBeReady: make([]bool, len(compiled.Services)),
		counts:     make([]selectionCount, len(compiled.Domains)),
	}
	for id := range region.MachineID(len(compiled.Machines)) {
		b.isFenced = append(b.isFenced, state.GetMachine(id).IsFenced)
	}
	for id, capacity := range capacities {
		b.domains[id] = &tightDomain{spare: capacity, isUnfinished: &bitset.BitSet{}}
	}

	// A service that cannot reach min_ready gets only the power that the others leave.
	var partial []region.ServiceID
	for _, id := range services {
		if b.selectInstances(id); len(b.selected) >= compiled.Services[id].MinReady {
			b.canBeReady[id] = true
			b.appendSelection(id)
		} else if b.hasLocalDependents(id) {
			b.appendSelection(id)
		} else {
			partial = append(partial, id)
		}
	}
	for _, id := range partial {
		b.selectInstances(id)
		b.appendSelection(id)
	}
	b.order = newOrder(compiled, b.services)
	return b.sequence
}

func (b *sequenceBuilder) hasLocalDependents(id region.ServiceID) bool {
	return slices.ContainsFunc(b.plan.Services[id].Dependents, func(edge plan.EdgeID) bool { return b.plan.Edges[edge].MachineScope })
}

func (b *sequenceBuilder) clearSelection() {
	for _, domain := range b.touchedDomains {
		b.counts[domain] = selectionCount{}
	}
	b.selected, b.touchedDomains, b.groupCount = b.selected[:0], b.touchedDomains[:0], 0
}

func (b *sequenceBuilder) selectInstances(id region.ServiceID) {
	b.clearSelection()
	service := &b.plan.Services[id]
	var localEdges []plan.Edge
	for _, edgeID := range service.Dependencies {
		switch edge := b.plan.Edges[edgeID]; {
		case edge.Soft:
		case edge.MachineScope:
			localEdges = append(localEdges, edge)
		case !b.canBeReady[edge.To]:
			return
		}
	}

	var singles []region.InstanceID
	for _, instance := range service.Instances {
		switch {
		case b.isFenced[b.plan.Instances[instance].Machine] || !b.includesLocalDependencies(instance, localEdges):
		case b.groupCount < getGroupSize(service) && b.trySelect(instance, true):
			b.groupCount++
		default:
			singles = append(singles, instance)
		}
	}
	if b.groupCount < min(getGroupSize(service), service.MinReady) {
		b.clearSelection()
		return
	}
	for _, instance := range singles {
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
		peak := count.total*getSteadyWatts(service) + count.concurrent*getSurgeWatts(service)
		if b.domains[domain] != nil && peak > b.domains[domain].spare {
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

func (b *sequenceBuilder) appendSelection(id region.ServiceID) {
	service := &b.plan.Services[id]
	for _, domainID := range b.touchedDomains {
		domain, count := b.domains[domainID], b.counts[domainID]
		if domain == nil {
			continue
		}
		added := unit{
			rank:            uint(len(b.services)),
			steady:          getSteadyWatts(service),
			surge:           getSurgeWatts(service) * count.concurrent,
			pendingCount:    int32(count.total),
			unfinishedCount: int32(count.total),
		}
		domain.isUnfinished.Set(uint(len(domain.units)))
		domain.units = append(domain.units, added)
		domain.spare -= added.steady * count.total
		domain.maxSurge = max(domain.maxSurge, added.surge)
	}
	for _, instance := range b.selected {
		b.included.Set(uint(instance))
	}
	b.splitGroups.SetTo(uint(id), b.groupCount < getGroupSize(service))
	b.leftOutCounts[service.EffectivePriority] += len(service.Instances) - len(b.selected)
	b.services = append(b.services, id)
}
