package scheduler

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// domainShare is the number of instances of one service in one tight domain.
type domainShare struct {
	domain        region.DomainID
	instanceCount int
}

// findCompleteOrder returns an order of whole services in which every instance fits capacities, or nil if there is none.
// It fills the order from its end, with any service whose surge fits beside all that remain and whose hard dependents
// are placed. Each choice only adds headroom for the others, so none can be wrong. Ties keep the order of preferred.
func findCompleteOrder(compiled *plan.Plan, capacities map[region.DomainID]region.Milliwatts, preferred []region.ServiceID) []region.ServiceID {
	headrooms := maps.Clone(capacities)
	shares, dependentCounts := make([][]domainShare, len(compiled.Services)), make([]int, len(compiled.Services))
	addService := func(id region.ServiceID, sign int) (fits bool) {
		service := &compiled.Services[id]
		fits = true
		for _, share := range shares[id] {
			headrooms[share.domain] -= service.GetSteadyWatts() * region.Milliwatts(sign*share.instanceCount)
			fits = fits && headrooms[share.domain] >= 0
		}
		for _, edgeID := range service.Dependencies {
			if edge := compiled.Edges[edgeID]; !edge.Soft {
				dependentCounts[edge.To] += sign
			}
		}
		return fits
	}
	for _, id := range preferred {
		shares[id] = listDomainShares(compiled, id, capacities)
		fits := addService(id, +1)
		if !fits {
			return nil
		}
	}

	remaining, order := slices.Clone(preferred), make([]region.ServiceID, 0, len(preferred))
	slices.Reverse(remaining)
	for len(remaining) > 0 {
		var refused []region.ServiceID
		for _, id := range remaining {
			service := &compiled.Services[id]
			exceedsHeadroom := func(share domainShare) bool {
				return getSurgeWatts(service)*region.Milliwatts(min(share.instanceCount, service.GetGroupSize())) > headrooms[share.domain]
			}
			if dependentCounts[id] > 0 || slices.ContainsFunc(shares[id], exceedsHeadroom) {
				refused = append(refused, id)
				continue
			}
			addService(id, -1)
			order = append(order, id)
		}
		if len(refused) == len(remaining) {
			return nil
		}
		remaining = refused
	}
	slices.Reverse(order)
	return order
}

func listDomainShares(compiled *plan.Plan, id region.ServiceID, capacities map[region.DomainID]region.Milliwatts) (shares []domainShare) {
	counts := map[region.DomainID]int{}
	for _, instance := range compiled.Services[id].Instances {
		for _, domain := range compiled.GetDomainPath(compiled.Instances[instance].Machine) {
			counts[domain]++
		}
	}
	for domain, count := range counts {
		if _, isTight := capacities[domain]; isTight {
			shares = append(shares, domainShare{domain, count})
		}
	}
	return shares
}
