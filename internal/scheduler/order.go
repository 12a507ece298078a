package scheduler

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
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

// sortByMinReadyWatts returns a copy of services in the order that brings the most of them to min_ready.
func sortByMinReadyWatts(compiled *plan.Plan, services []region.ServiceID) []region.ServiceID {
	getWatts := func(id region.ServiceID) region.Milliwatts {
		return compiled.Services[id].GetSteadyWatts() * region.Milliwatts(compiled.Services[id].MinReady)
	}
	return slices.SortedFunc(slices.Values(services), func(a, b region.ServiceID) int {
		return cmp.Or(cmp.Compare(getWatts(a), getWatts(b)), cmp.Compare(compiled.Services[a].Name, compiled.Services[b].Name))
	})
}

// insertDependencies returns services with each one's hard dependencies moved ahead of it.
func insertDependencies(compiled *plan.Plan, services []region.ServiceID) []region.ServiceID {
	result := make([]region.ServiceID, 0, len(services))
	isVisited := make([]bool, len(compiled.Services))
	var visit func(region.ServiceID)
	visit = func(id region.ServiceID) {
		if isVisited[id] {
			return
		}
		isVisited[id] = true
		for _, edgeID := range compiled.Services[id].Dependencies {
			if edge := compiled.Edges[edgeID]; !edge.Soft {
				visit(edge.To)
			}
		}
		result = append(result, id)
	}
	for _, id := range services {
		visit(id)
	}
	return result
}

// A quota is min_ready with a margin for stragglers and dead machines.
const (
	quotaFactor     = 1.1
	quotaExtraCount = 2
)

// isIndivisible reports whether others may need any instance of a service, whatever its min_ready.
func isIndivisible(compiled *plan.Plan, id region.ServiceID) bool {
	return compiled.Services[id].StartTogether != manifest.TogetherNone || compiled.IsNeededLocally(id)
}

func computeQuota(compiled *plan.Plan, id region.ServiceID) int {
	service := &compiled.Services[id]
	if isIndivisible(compiled, id) {
		return len(service.Instances)
	}
	return min(len(service.Instances), int(quotaFactor*float64(service.MinReady))+quotaExtraCount)
}
