package workload

import (
	"cmp"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const deratedLeafInterval = 4

// scaleWatts scales all start_watts and run_watts so that the instances of a mean machine draw the
// profile's runWatts.
func (g *generator) scaleWatts() {
	services := g.declared.Services
	var total region.Milliwatts
	for id := range services {
		total += services[id].RunWatts * region.Milliwatts(len(services[id].Instances))
	}
	target := g.profile.runWatts * region.Milliwatts(g.options.Machines)
	for id := range services {
		services[id].RunWatts = services[id].RunWatts * target / total
		services[id].StartWatts = services[id].StartWatts * target / total
	}
}

// domainDemand sums over the subtree of one domain.
type domainDemand struct {
	machineCount int
	steadyWatts  region.Milliwatts
	largestStart region.Milliwatts // of an instance or a whole quorum group
	isLeaf       bool
}

// assignBudgets gives each domain the profile's watts per machine, or more if its steady state
// would otherwise leave no room for its largest start.
func (g *generator) assignBudgets() {
	for id, demand := range sumDemands(g.declared) {
		perMachine := g.profile.hallBudget
		if region.DomainID(id) == siteDomain {
			perMachine = g.profile.siteBudget
		} else if demand.isLeaf {
			perMachine = g.profile.leafBudget
			if id%deratedLeafInterval == 0 {
				perMachine = cmp.Or(g.profile.deratedLeafBudget, perMachine)
			}
		}
		minimum := ((demand.steadyWatts+demand.largestStart)/region.Watt + 1) * region.Watt
		if g.profile.allowsShortage && region.DomainID(id) == siteDomain {
			minimum = 0
		}
		g.declared.Domains[id].Budget = max(minimum, perMachine*region.Milliwatts(demand.machineCount))
	}
}

func sumDemands(declared *manifest.Manifest) []domainDemand {
	demands := make([]domainDemand, len(declared.Domains))
	for _, machine := range declared.Machines {
		demand := &demands[machine.Domain]
		demand.machineCount++
		demand.steadyWatts += machine.IdleWatts
		demand.isLeaf = true
	}
	for id := range declared.Services {
		service := &declared.Services[id]
		startWatts := service.StartWatts
		if service.StartTogether != manifest.TogetherNone {
			startWatts *= region.Milliwatts(len(service.Instances))
		}
		for _, instance := range service.Instances {
			demand := &demands[declared.Machines[instance.Machine].Domain]
			demand.steadyWatts += service.RunWatts
			demand.largestStart = max(demand.largestStart, startWatts)
		}
	}
	// A parent's ID is below those of its children.
	for id := len(demands) - 1; id > int(siteDomain); id-- {
		parent := &demands[declared.Domains[id].Parent]
		parent.machineCount += demands[id].machineCount
		parent.steadyWatts += demands[id].steadyWatts
		parent.largestStart = max(parent.largestStart, demands[id].largestStart)
	}
	return demands
}
