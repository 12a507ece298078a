package forecast

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// The scheduler leaves 9 tenths of the spare instances for last. Stragglers take the rest.
	surplusPartCount, sparePartCount = 9, 10
	// congestionRatio is the fraction of the longest drain time from which a domain is congested too.
	congestionRatio = 0.8
)

// removeSurplus takes the starts that cost the congested domains most out of the budgets' queues, as
// the scheduler does. It works in parts, because each may move the congestion. It returns the number of
// instances that may still be late.
func (m *model) removeSurplus() (spareCount float64) {
	var isRemoved bitset.BitSet
	services := slices.DeleteFunc(slices.Clone(m.plan.Order), func(id region.ServiceID) bool { return !m.services[id].hasSurplus() })
	partSize := int(m.spareCount / sparePartCount)
	// A part that removes nothing has scanned every instance, and so would the next.
	for part, previousCount := 0, -1; part < surplusPartCount && len(services) > 0 && int(isRemoved.Count()) > previousCount; part++ {
		previousCount = int(isRemoved.Count())
		m.removeCostliestStarts(services, partSize, &isRemoved)
	}
	return m.spareCount - float64(isRemoved.Count())
}

func (s *serviceModel) hasSurplus() bool {
	return s.removedCount < min(s.idleCount, s.pendingCount-max(s.missingCount, 0))
}

func (m *model) removeCostliestStarts(services []region.ServiceID, count int, isRemoved *bitset.BitSet) {
	drains, state := m.queues.drainDomains(), m.input.State
	slowest := slices.MaxFunc(drains, func(a, b domainDrain) int { return cmp.Compare(a.end, b.end) })
	isCongested := make([]bool, len(drains))
	for id, domain := range m.plan.Domains {
		isCongested[id] = slices.ContainsFunc(domain.Path, func(ancestor region.DomainID) bool { return drains[ancestor].end >= congestionRatio*slowest.end })
	}
	costs := make([]float64, len(m.services))
	for _, id := range services {
		single := m.services[id].start.getPowerLoad(m.services[id].startSeconds)
		costs[id] = single.work + single.steady*slowest.total.work/(slowest.total.steady+1)
	}
	slices.SortFunc(services, func(a, b region.ServiceID) int { return cmp.Compare(costs[b], costs[a]) })
	for _, id := range services {
		modeled := &m.services[id]
		for _, instance := range m.plan.Services[id].Instances {
			if count == 0 || !modeled.hasSurplus() {
				break
			}
			machine := m.plan.Instances[instance].Machine
			if isCongested[m.plan.GetDomain(machine)] && state.GetInstance(instance).Phase == region.PhaseIdle &&
				state.ReadySet().IsConfirmed(machine) && !isRemoved.Test(uint(instance)) && !m.input.IsExcluded(instance) {
				m.queues.removeFromBudget(&modeled.start, machine)
				isRemoved.Set(uint(instance))
				modeled.removedCount, count = modeled.removedCount+1, count-1
			}
		}
	}
}
