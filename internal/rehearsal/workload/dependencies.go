package workload

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// proxiedShare is the fraction of diskless services that need the proxy on their own machine.
const proxiedShare = 0.2

func (g *generator) addDependencies() {
	cycleEdgeCount := max(min(3, g.options.Edges/10), int(float64(g.options.Edges)*g.profile.cycleEdgeShare))
	g.addMachineScopeEdges()
	chainEdgeCount := int(float64(len(g.roles)) * g.profile.chainShare)
	g.addLayeredEdges(g.options.Edges - cycleEdgeCount - chainEdgeCount - g.edgeCount)
	g.addChainEdges()
	g.addSoftCycles(cycleEdgeCount)
	g.addHardCycles()
}

// addEdge adds dependency to the service from, unless that already depends on its target.
func (g *generator) addEdge(from region.ServiceID, dependency manifest.Dependency) {
	service := &g.declared.Services[from]
	hasSameTarget := func(other manifest.Dependency) bool { return other.Service == dependency.Service }
	if from != dependency.Service && !slices.ContainsFunc(service.DependsOn, hasSameTarget) {
		service.DependsOn = append(service.DependsOn, dependency)
		g.edgeCount++
	}
}

func (g *generator) addMachineScopeEdges() {
	if g.hostServiceCount == 0 {
		return
	}
	g.addEdge(proxyService, manifest.Dependency{Service: tuneService, MachineScope: true})
	for id := g.hostServiceCount; id < len(g.roles); id++ {
		if g.roles[id].tier.needsDisks {
			g.addEdge(region.ServiceID(id), manifest.Dependency{Service: diskService, MachineScope: true})
		} else if g.drawBool(proxiedShare) {
			g.addEdge(region.ServiceID(id), manifest.Dependency{Service: proxyService, MachineScope: true})
		}
	}
}

// findLayerEnd returns the ID of the first service in a layer after the given one.
func (g *generator) findLayerEnd(layer int) int {
	return sort.Search(len(g.roles), func(id int) bool { return g.roles[id].layer > layer })
}

// addChainEdges makes most paths pass through every layer.
func (g *generator) addChainEdges() {
	if g.profile.chainShare == 0 {
		return
	}
	for id := g.findLayerEnd(1); id < len(g.roles); id++ {
		if g.drawBool(g.profile.chainShare) {
			first, end := g.findLayerEnd(g.roles[id].layer-2), g.findLayerEnd(g.roles[id].layer-1)
			g.addEdge(region.ServiceID(id), manifest.Dependency{Service: region.ServiceID(first + g.IntN(end-first))})
		}
	}
}

// addLayeredEdges adds at most about edgeCount acyclic edges. Fan-in follows a Zipf distribution
// over the services in layer order, with the exponent that gives that total.
func (g *generator) addLayeredEdges(edgeCount int) {
	const maxExponent, exponentSteps = 16.0, 1 << 16
	step := sort.Search(exponentSteps, func(step int) bool {
		_, total := g.listFanIns(maxExponent * float64(step) / exponentSteps)
		return total <= edgeCount
	})
	fanIns, _ := g.listFanIns(maxExponent * float64(step) / exponentSteps)
	for rank, fanIn := range fanIns {
		target := region.ServiceID(g.hostServiceCount + rank)
		firstCandidate := g.findLayerEnd(g.roles[target].layer)
		for finalCount := g.edgeCount + fanIn; g.edgeCount < finalCount; {
			from := region.ServiceID(firstCandidate + g.IntN(len(g.roles)-firstCandidate))
			g.addEdge(from, manifest.Dependency{Service: target, Soft: g.drawBool(g.profile.softEdgeShare)})
		}
	}
}

func (g *generator) listFanIns(exponent float64) (fanIns []int, total int) {
	largest := float64(len(g.roles)) * fullLargestFanIn / fullServiceCount
	for rank, weight := range listZipfWeights(1, len(g.roles)-g.hostServiceCount, exponent) {
		candidateCount := len(g.roles) - g.findLayerEnd(g.roles[g.hostServiceCount+rank].layer)
		fanIns = append(fanIns, min(candidateCount, int(math.Round(largest*weight))))
		total += fanIns[rank]
	}
	return fanIns, total
}

// addSoftCycles tries count times to close a path of 1 to 3 edges by a soft edge, as when a storage
// system reports to a metrics service that is built on it.
func (g *generator) addSoftCycles(count int) {
	for range count {
		start := region.ServiceID(g.IntN(len(g.roles)))
		end := start
		for range 1 + g.IntN(3) {
			candidates := slices.DeleteFunc(slices.Clone(g.declared.Services[end].DependsOn),
				func(dependency manifest.Dependency) bool { return dependency.MachineScope || dependency.Service > end })
			if len(candidates) > 0 {
				end = drawElement(g.random, candidates).Service
			}
		}
		g.addEdge(end, manifest.Dependency{Service: start, Soft: true})
	}
}

// addHardCycles builds cycles of 2 to 4 services, each with one blocked dependent, from the smallest
// services of the last layer. No other service has a hard edge to those.
func (g *generator) addHardCycles() {
	var candidates []region.ServiceID
	for id := g.findLayerEnd(g.roles[len(g.roles)-1].layer - 1); id < len(g.roles); id++ {
		candidates = append(candidates, region.ServiceID(id))
	}
	slices.SortStableFunc(candidates, func(a, b region.ServiceID) int {
		return cmp.Compare(len(g.declared.Services[a].Instances), len(g.declared.Services[b].Instances))
	})
	for cycle := 0; cycle < g.options.HardCycles && len(candidates) >= 2; cycle++ {
		length := min(2+cycle%3, len(candidates))
		usedCount := min(length+1, len(candidates))
		for index, from := range candidates[:usedCount] {
			g.addEdge(from, manifest.Dependency{Service: candidates[(index+1)%length]})
		}
		g.hardCycleEdges = append(g.hardCycleEdges, edge{candidates[length-1], candidates[0]})
		candidates = candidates[usedCount:]
	}
}
