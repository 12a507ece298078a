package scheduler

import (
	"math/bits"
	"slices"

	"lumen/internal/region"
)

const (
	// maxPooledServices bounds the cost of poolYields, which is quadratic in it.
	maxPooledServices = 256
	poolingRoundCount = 30
)

// pooledPart is a quota or a bulk. Its level grows with its yield, and is between 0 and 1.
type pooledPart struct{ level, weight float64 }

// precedence says that the level of the part at index earlier is at least that of the part at index later.
type precedence struct {
	earlier, later int
	movedWork      float64
}

// poolYields gives the largest services the yields of Sidney's decomposition: a part of high yield shares
// it with all quotas that it waits for. That is an isotonic regression, solved by coordinate descent.
func (f *forecast) poolYields(s *Scheduler) {
	services := slices.DeleteFunc(slices.Clone(f.pending), func(id region.ServiceID) bool { return f.services[id].isSmall })
	services = sortByScore(services, func(id region.ServiceID) score {
		return score{value: f.services[id].costSeconds * f.services[id].pendingCount}
	})
	services = services[:min(len(services), maxPooledServices)]

	meanYield := f.total.getYield()
	var parts []pooledPart // the quota of services[i] is at 2i, and its bulk follows
	for _, id := range services {
		predicted := &f.services[id]
		weight := predicted.single.work + (predicted.single.steady+1)*meanYield
		level := predicted.single.work / weight
		parts = append(parts, pooledPart{level, weight * max(predicted.quotaCount, predicted.pendingCount/20)}, pooledPart{level, weight * max(1, predicted.countBulk())})
	}
	precedences := f.listPrecedences(s, services)
	for range poolingRoundCount {
		for index := range precedences {
			edge := &precedences[index]
			earlier, later := &parts[edge.earlier], &parts[edge.later]
			if edge.movedWork > 0 || later.level > earlier.level {
				work := max(-edge.movedWork, (later.level-earlier.level)/(1/earlier.weight+1/later.weight))
				edge.movedWork += work
				earlier.level += work / earlier.weight
				later.level -= work / later.weight
			}
		}
	}
	getYield := func(pooled pooledPart) float64 { return meanYield * pooled.level / max(1-pooled.level, 1e-9) }
	for index, id := range services {
		f.services[id].quotaYield, f.services[id].bulkYield = getYield(parts[2*index]), getYield(parts[2*index+1])
	}
}

// listPrecedences follows paths through all services, and lists those between the parts of the given ones.
func (f *forecast) listPrecedences(s *Scheduler, services []region.ServiceID) (precedences []precedence) {
	masks := make([][maxPooledServices / 64]uint64, len(f.services)) // by service: itself and its transitive dependents
	for index, id := range services {
		masks[id][index/64] = 1 << (index % 64)
	}
	for _, id := range slices.Backward(f.plan.Order) {
		for _, dependent := range f.listWaitingDependents(s, id) {
			for word := range masks[id] {
				masks[id][word] |= masks[dependent][word]
			}
		}
	}
	for index, id := range services {
		for word, mask := range masks[id] {
			for ; mask != 0; mask &= mask - 1 {
				if other := 64*word + bits.TrailingZeros64(mask); other != index {
					precedences = append(precedences, precedence{earlier: 2 * index, later: 2 * other})
				}
			}
		}
		precedences = append(precedences, precedence{earlier: 2 * index, later: 2*index + 1})
	}
	return precedences
}
