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

// computeStopReserve omits the instances of a selection of service, which count as its steady draw.
func (b *sequenceBuilder) computeStopReserve(domain region.DomainID, service *plan.Service, count selectionCount) region.Milliwatts {
	remaining, selectedWatts := b.domains[domain].stopped, count.stopped*service.GetSteadyWatts()
	remaining[service.EffectivePriority] -= selectedWatts
	return remaining.sumProtected(service.EffectivePriority, b.domains[domain].spare-selectedWatts)
}
