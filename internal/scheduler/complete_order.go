package scheduler

import (
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// domainShare is the number of instances of one service in one tight domain.
type domainShare struct {
	domain        region.DomainID
	instanceCount int
}

// findCompleteOrder returns an order of whole services that fits capacities, if there is one. It ignores the domains that no order fits.
// It fills the order from its end, with any service whose surge fits beside all that remain and whose hard dependents
// are placed. Each choice only adds headroom for the others, so none can be wrong. Ties keep the order of preferred.
func findCompleteOrder(compiled *plan.Plan, capacities map[region.DomainID]region.Milliwatts, shares [][]domainShare, preferred []region.ServiceID) []region.ServiceID {
	headrooms, dependentCounts := maps.Clone(capacities), make([]int, len(compiled.Services))
	addService := func(id region.ServiceID, sign int) {
		service := &compiled.Services[id]
		for _, share := range shares[id] {
			headrooms[share.domain] -= service.GetSteadyWatts() * region.Milliwatts(sign*share.instanceCount)
		}
		for _, edgeID := range service.Dependencies {
			if edge := compiled.Edges[edgeID]; !edge.Soft {
				dependentCounts[edge.To] += sign
			}
		}
	}
	for _, id := range preferred {
		addService(id, +1)
	}
	fitsHeadroom := func(id region.ServiceID, share domainShare) bool {
		service := &compiled.Services[id]
		return getSurgeWatts(service)*region.Milliwatts(min(share.instanceCount, service.GetGroupSize())) <= headrooms[share.domain]
	}

	var isIgnored bitset.BitSet // by domain
	remaining, order := slices.Clone(preferred), make([]region.ServiceID, 0, len(preferred))
	slices.Reverse(remaining)
	for len(remaining) > 0 {
		// No order fits a domain in which none of the remaining services can be the last.
		var hasLast bitset.BitSet
		for _, id := range remaining {
			for _, share := range shares[id] {
				if fitsHeadroom(id, share) {
					hasLast.Set(uint(share.domain))
				}
			}
		}
		for domain := range headrooms {
			if !hasLast.Test(uint(domain)) {
				isIgnored.Set(uint(domain))
			}
		}
		var refused []region.ServiceID
		var blockingDomains []region.DomainID
		for _, id := range remaining {
			if dependentCounts[id] > 0 {
				refused = append(refused, id)
				continue
			}
			index := slices.IndexFunc(shares[id], func(share domainShare) bool { return !isIgnored.Test(uint(share.domain)) && !fitsHeadroom(id, share) })
			if index >= 0 {
				refused, blockingDomains = append(refused, id), append(blockingDomains, shares[id][index].domain)
				continue
			}
			addService(id, -1)
			order = append(order, id)
		}
		if len(refused) == len(remaining) { // the hard edges, or several domains together, admit no order
			isIgnored.Set(uint(blockingDomains[0]))
		}
		remaining = refused
	}
	slices.Reverse(order)
	return order
}

// listDomainShares returns, by service, the instances that have yet to start and are expected to.
func listDomainShares(compiled *plan.Plan, present *outlook, capacities map[region.DomainID]region.Milliwatts) [][]domainShare {
	shares, counts := make([][]domainShare, len(compiled.Services)), make([]int, len(compiled.Domains))
	for _, id := range compiled.Order {
		var touched []region.DomainID
		for _, instance := range compiled.Services[id].Instances {
			machine := compiled.Instances[instance].Machine
			if present.hasPower(instance) || present.hasYielded(machine) || present.getProspect(instance) != startExpected {
				continue
			}
			for _, domain := range compiled.GetDomainPath(machine) {
				if counts[domain]++; counts[domain] == 1 {
					touched = append(touched, domain)
				}
			}
		}
		for _, domain := range touched {
			if _, isTight := capacities[domain]; isTight {
				shares[id] = append(shares[id], domainShare{domain, counts[domain]})
			}
			counts[domain] = 0
		}
	}
	return shares
}
