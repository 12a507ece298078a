package forecast

import (
	"cmp"
	"container/heap"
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

// surplusService holds the sort key of a service, so that ranking the services again reads no other table.
type surplusService struct {
	id     region.ServiceID
	single load // of one start
	cost   float64
}

// surplusQueue is a heap with the costliest service first. A part needs few of them, so a sort would be wasted.
// Pop leaves the service in the underlying array.
type surplusQueue []surplusService

func (q surplusQueue) Len() int      { return len(q) }
func (q surplusQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q surplusQueue) Less(i, j int) bool {
	return q[i].cost > q[j].cost || q[i].cost == q[j].cost && q[i].id < q[j].id
}
func (q *surplusQueue) Push(service any) { *q = append(*q, service.(surplusService)) }
func (q *surplusQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// removeSurplus takes the starts that cost the congested domains most out of the budgets' queues, as
// the scheduler does. It works in parts, because each may move the congestion. It returns the number of
// instances that may still be late.
func (m *model) removeSurplus() (spareCount float64) {
	var isRemoved bitset.BitSet
	var services []surplusService
	for _, id := range m.plan.Order {
		if modeled := &m.services[id]; modeled.hasSurplus() {
			services = append(services, surplusService{id: id, single: modeled.start.getPowerLoad(modeled.startSeconds)})
		}
	}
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

func (m *model) removeCostliestStarts(services []surplusService, count int, isRemoved *bitset.BitSet) {
	drains, state := m.queues.drainDomains(), m.input.State
	slowest := slices.MaxFunc(drains, func(a, b domainDrain) int { return cmp.Compare(a.end, b.end) })
	isCongested := make([]bool, len(drains))
	for id, domain := range m.plan.Domains {
		isCongested[id] = slices.ContainsFunc(domain.Path, func(ancestor region.DomainID) bool { return drains[ancestor].end >= congestionRatio*slowest.end })
	}
	for index := range services {
		service := &services[index]
		service.cost = service.single.work + service.single.steady*slowest.total.work/(slowest.total.steady+1)
	}
	queue := surplusQueue(services)
	heap.Init(&queue)
	for count > 0 && len(queue) > 0 {
		service := queue[0]
		heap.Pop(&queue)
		modeled := &m.services[service.id]
		for _, instance := range m.plan.Services[service.id].Instances {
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
