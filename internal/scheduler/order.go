package scheduler

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// sortByRemainingPath sorts the admitted services by the longest chain of start estimates that waits
// for each. Names break ties, so that the order of the manifest has no effect.
func sortByRemainingPath(compiled *plan.Plan) []region.ServiceID {
	remaining := make([]time.Duration, len(compiled.Services))
	for _, id := range slices.Backward(compiled.Order) {
		service := &compiled.Services[id]
		for _, edge := range service.Dependents {
			remaining[id] = max(remaining[id], remaining[compiled.Edges[edge].From])
		}
		remaining[id] += service.StartEstimate
	}
	return slices.SortedFunc(slices.Values(compiled.Order), func(a, b region.ServiceID) int {
		return cmp.Or(cmp.Compare(remaining[b], remaining[a]), cmp.Compare(compiled.Services[a].Name, compiled.Services[b].Name))
	})
}

// sortByPriority sorts services in place, and keeps their order within each priority.
func sortByPriority(compiled *plan.Plan, services []region.ServiceID) []region.ServiceID {
	slices.SortStableFunc(services, func(a, b region.ServiceID) int {
		return cmp.Compare(compiled.Services[a].EffectivePriority, compiled.Services[b].EffectivePriority)
	})
	return services
}

// computeDepths returns, by service, the number of edges in its longest chain of dependencies.
func computeDepths(compiled *plan.Plan) []int {
	depths := make([]int, len(compiled.Services))
	for _, id := range compiled.Order {
		for _, edge := range compiled.Services[id].Dependencies {
			depths[id] = max(depths[id], depths[compiled.Edges[edge].To]+1)
		}
	}
	return depths
}
