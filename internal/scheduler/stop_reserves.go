package scheduler

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// stopReserve has, by priority, the steady draw of the instances in outlook.keepsRunWatts that a sequence has not included so far.
// Like lateReserve it has no unit, and surges may borrow it. A higher priority may take it, so that a stop can make room for one (SC2).
type stopReserve [priorityCount]region.Milliwatts

// sumProtected returns what the steady draw of priority must leave of spare. A reserve that no longer fits protects nothing.
func (r *stopReserve) sumProtected(priority int, spare region.Milliwatts) (watts region.Milliwatts) {
	for _, reserved := range r[:priority+1] {
		if watts+reserved <= spare {
			watts += reserved
		}
	}
	return watts
}

func (b *sequenceBuilder) addStopReserves() {
	if b.outlook == nil {
		return
	}
	for id := range b.outlook.keepsRunWatts.EachSet() {
		service := b.plan.GetService(region.InstanceID(id))
		for _, domain := range b.plan.GetDomainPath(b.plan.Instances[id].Machine) {
			if tight := b.domains[domain]; tight != nil {
				tight.stopped[service.EffectivePriority] += service.GetSteadyWatts()
			}
		}
	}
}

func (o *outlook) addReserveNeeds(compiled *plan.Plan, instances ...region.InstanceID) {
	for _, id := range instances {
		machine := compiled.Instances[id].Machine
		for _, edgeID := range compiled.GetService(id).Dependencies {
			edge := compiled.Edges[edgeID]
			key := needKey{edge.To, getScope(edge, machine)}
			if edge.Soft || o.reserveNeeds[key] {
				continue
			}
			o.reserveNeeds[key] = true
			if edge.MachineScope {
				o.addReserveNeeds(compiled, compiled.ListLocalInstances(machine, edge.To)...)
			} else {
				o.addReserveNeeds(compiled, compiled.Services[edge.To].Instances...)
			}
		}
	}
}

// computeStopReserve omits the instances of the selection, which count as its steady draw. No reserve holds against an instance
// without which a stopped one cannot start.
func (b *sequenceBuilder) computeStopReserve(domain region.DomainID, id region.InstanceID, count selectionCount) region.Milliwatts {
	placement, service := b.plan.Instances[id], b.plan.GetService(id)
	if b.outlook == nil || b.outlook.reserveNeeds[needKey{placement.Service, needScope(placement.Machine)}] ||
		b.outlook.reserveNeeds[needKey{placement.Service, minReadyScope}] && b.countServing(placement.Service)+len(b.selected) < b.state.GetMinReady(placement.Service) {
		return 0
	}
	remaining, selectedWatts := b.domains[domain].stopped, count.stopped*service.GetSteadyWatts()
	remaining[service.EffectivePriority] -= selectedWatts
	return remaining.sumProtected(service.EffectivePriority, b.domains[domain].spare-selectedWatts)
}
