package workload

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	omittedEdgeShare = 0.05 // of the hard edges without scope: machine
	silentEdgeShare  = 0.15 // of the omitted edges, which give no evidence
	// Shares of the services: for needless lookups, and for each of chains, priority inversions and soft cycles.
	needlessLookupShare, patternShare = 0.05, 0.002
	chainLength                       = 3
	// A service of at most this size may get a start_timeout. In a larger one the slowest start would make it useless.
	maxTimedInstances = 20
	lowestPriority    = 4
)

var omittedBehaviors = []scenario.Behavior{
	scenario.BehaviorWait, scenario.BehaviorWait, scenario.BehaviorWait, scenario.BehaviorWait, scenario.BehaviorWait,
	scenario.BehaviorExit, scenario.BehaviorExit, scenario.BehaviorExit, scenario.BehaviorHang, scenario.BehaviorHang,
}

// edge is a hard edge of the true region.
type edge struct{ from, to region.ServiceID }

// addEdgeErrors moves hard edges from the manifest to actual. Except on the cycles of Options.HardCycles, every true
// edge is acyclic, so that all other services can start.
func (g *generator) addEdgeErrors(actual *scenario.Scenario) {
	patternCount, edgeCount := scaleCount(len(g.roles), patternShare), len(g.listLayeredEdges())
	for _, closing := range g.hardCycleEdges {
		g.omitEdge(actual, closing, true)
	}
	g.addPriorityInversions(actual, patternCount)
	for range patternCount {
		g.omitChain(actual)
		g.omitSoftCycleEdge(actual)
	}
	edges := g.listLayeredEdges()
	for _, index := range g.Perm(len(edges)) {
		if len(actual.Dependencies) >= scaleCount(edgeCount, omittedEdgeShare) {
			break
		}
		g.omitEdge(actual, edges[index], !g.drawBool(silentEdgeShare))
	}
	g.addNeedlessLookups(actual)
	slices.SortFunc(actual.Dependencies, func(a, b scenario.Dependency) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Target, b.Target))
	})
}

// listTargets returns the hard dependencies of a service in earlier layers.
func (g *generator) listTargets(from region.ServiceID) (targets []region.ServiceID) {
	for _, dependency := range g.declared.Services[from].DependsOn {
		if !dependency.Soft && !dependency.MachineScope && g.roles[dependency.Service].layer < g.roles[from].layer {
			targets = append(targets, dependency.Service)
		}
	}
	return targets
}

func (g *generator) listLayeredEdges() (edges []edge) {
	for from := range region.ServiceID(len(g.roles)) {
		for _, to := range g.listTargets(from) {
			edges = append(edges, edge{from, to})
		}
	}
	return edges
}

// omitEdge replaces any declared edge between two services by a row of actual.
func (g *generator) omitEdge(actual *scenario.Scenario, omitted edge, sendsLookups bool) {
	service := &g.declared.Services[omitted.from]
	service.DependsOn = slices.DeleteFunc(service.DependsOn, func(other manifest.Dependency) bool { return other.Service == omitted.to })
	behavior := drawElement(g.random, omittedBehaviors)
	// Only a timeout can end a hang that gives no evidence, or of a start that must not be interrupted.
	if behavior == scenario.BehaviorHang && (!sendsLookups || service.Type == manifest.TypeOneshot || service.StartTogether != manifest.TogetherNone) {
		if len(service.Instances) > maxTimedInstances {
			behavior = scenario.BehaviorWait
		} else {
			longest := slices.MaxFunc(actual.Starts[omitted.from], func(a, b scenario.Start) int { return cmp.Compare(a.Duration, b.Duration) })
			service.StartTimeout = (2 * longest.Duration).Truncate(time.Second) + time.Second
		}
	}
	actual.Dependencies = append(actual.Dependencies, scenario.Dependency{Service: omitted.from, Target: omitted.to, Behavior: behavior, SendsLookups: sendsLookups})
}

// findLatestPath returns the first path of length edges from a random service, each to the latest dependency of
// its source, or nil. Such an edge follows from no other, so its omission changes the order.
func (g *generator) findLatestPath(length int) []edge {
	for _, first := range g.Perm(len(g.roles)) {
		var path []edge
		for from := region.ServiceID(first); len(g.listTargets(from)) > 0; from = path[len(path)-1].to {
			if path = append(path, edge{from, slices.Max(g.listTargets(from))}); len(path) == length {
				return path
			}
		}
	}
	return nil
}

func (g *generator) omitChain(actual *scenario.Scenario) {
	for _, link := range g.findLatestPath(chainLength) {
		g.omitEdge(actual, link, true)
	}
}

// omitSoftCycleEdge omits a hard edge and declares the opposite soft one, so that each service waits for the other.
func (g *generator) omitSoftCycleEdge(actual *scenario.Scenario) {
	for _, link := range g.findLatestPath(1) {
		g.omitEdge(actual, link, true)
		g.addEdge(link.to, manifest.Dependency{Service: link.from, Soft: true})
	}
}

// addPriorityInversions makes services of priority 0 need small ones of priority 4, which no other service needs.
// Each of those keeps only the dependencies that precede its new dependent by two layers.
func (g *generator) addPriorityInversions(actual *scenario.Scenario, count int) {
	services, hasEdge := g.declared.Services, make([]bool, len(g.roles))
	for id := range services {
		for _, dependency := range services[id].DependsOn {
			hasEdge[dependency.Service] = true
		}
	}
	for _, row := range actual.Dependencies {
		hasEdge[row.Service], hasEdge[row.Target] = true, true
	}
	var sources, targets []region.ServiceID
	for _, id := range g.Perm(len(services)) {
		if services[id].Priority == 0 && g.roles[id].layer > 1 {
			sources = append(sources, region.ServiceID(id))
		} else if services[id].Priority == lowestPriority && !hasEdge[id] && len(services[id].Instances) <= maxTimedInstances {
			targets = append(targets, region.ServiceID(id))
		}
	}
	for index := range min(count, len(sources), len(targets)) {
		target, layer := &services[targets[index]], g.roles[sources[index]].layer-1
		target.DependsOn = slices.DeleteFunc(target.DependsOn, func(dependency manifest.Dependency) bool { return g.roles[dependency.Service].layer >= layer })
		g.omitEdge(actual, edge{sources[index], targets[index]}, true)
	}
}

// addNeedlessLookups lets services ask for others of any layer, which they do not need.
func (g *generator) addNeedlessLookups(actual *scenario.Scenario) {
	for _, id := range g.Perm(len(g.roles))[:scaleCount(len(g.roles), needlessLookupShare)] {
		row := scenario.Dependency{Service: region.ServiceID(id), Target: region.ServiceID(g.IntN(len(g.roles))), Behavior: scenario.BehaviorNone, SendsLookups: true}
		isRelated := slices.ContainsFunc(g.declared.Services[id].DependsOn, func(other manifest.Dependency) bool { return other.Service == row.Target }) ||
			slices.ContainsFunc(actual.Dependencies, func(other scenario.Dependency) bool {
				return other.Service == row.Service && other.Target == row.Target
			})
		if !isRelated && row.Service != row.Target {
			actual.Dependencies = append(actual.Dependencies, row)
		}
	}
}
