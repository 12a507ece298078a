package workload

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	// limitedPathShare of the services begin a path of up to limitedPathLength services with a capacity.
	limitedPathShare, limitedPathLength = 0.002, 3
	// A capacity is this range of the instances that need it in one layer, which can start together.
	minCapacityShare, maxCapacityShare = 0.25, 0.6
)

// addCapacities limits some of the services with the most dependents, and for each a chain of its dependencies.
func (g *generator) addCapacities(actual *scenario.Scenario) {
	services := CorrectManifest(g.declared, actual).Services
	bursts := g.countLargestBursts(services)
	canLimit := func(id region.ServiceID) bool {
		return bursts[id] > 0 && services[id].Type == manifest.TypeDaemon && services[id].MaxDependentStarts == 0
	}
	var candidates []region.ServiceID
	for id := range region.ServiceID(len(services)) {
		if canLimit(id) {
			candidates = append(candidates, id)
		}
	}
	slices.SortStableFunc(candidates, func(a, b region.ServiceID) int { return cmp.Compare(bursts[b], bursts[a]) })
	pathCount := max(2, scaleCount(len(services), limitedPathShare))
	candidates = candidates[:min(len(candidates), 10*pathCount)]
	limited := map[region.ServiceID]bool{}
	for _, index := range g.Perm(len(candidates))[:min(len(candidates), pathCount)] {
		id := candidates[index]
		limited[id] = true
		for range limitedPathLength - 1 {
			if targets := slices.DeleteFunc(g.listTargets(id), func(target region.ServiceID) bool { return !canLimit(target) }); len(targets) > 0 {
				id = drawElement(g.random, targets)
				limited[id] = true
			}
		}
	}
	// Rotating through an odd number of ratios gives each region collapses with both kinds of probe.
	ratios := []float64{0, 1.5, 1.5, 2, 3}
	firstRatio := g.IntN(len(ratios))
	for index, id := range slices.Sorted(maps.Keys(limited)) {
		// At min_ready it must still admit two quorum groups.
		least := (2*maxQuorumSize*len(services[id].Instances) + services[id].MinReady - 1) / services[id].MinReady
		actual.Capacities = append(actual.Capacities, scenario.Capacity{
			Service: id, Starts: float64(max(least, scaleCount(bursts[id], g.drawUniform(minCapacityShare, maxCapacityShare)))),
			CollapseRatio: ratios[(firstRatio+index)%len(ratios)],
			Recovery:      g.drawBetween(30*time.Second, 90*time.Second), FailsProbes: index%2 == 1,
		})
	}
}

// countLargestBursts returns, by service, the most instances of one layer that need it by a region-wide hard edge.
func (g *generator) countLargestBursts(services []manifest.Service) []int {
	bursts, counts := make([]int, len(services)), map[[2]int]int{}
	for id := range services {
		for _, dependency := range services[id].DependsOn {
			if key := [2]int{int(dependency.Service), g.roles[id].layer}; !dependency.Soft && !dependency.MachineScope {
				counts[key] += len(services[id].Instances)
				bursts[dependency.Service] = max(bursts[dependency.Service], counts[key])
			}
		}
	}
	return bursts
}
