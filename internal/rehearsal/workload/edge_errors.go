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
	// Shares of the services: for needless lookups, and for each of chains, priority inversions, soft cycles and hung starts.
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

// softCyclePathLengths are the numbers of hard edges on a cycle that a declared soft edge closes.
var softCyclePathLengths = []int{1, 3, 5}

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
	for index := range patternCount {
		g.omitChain(actual)
		g.omitSoftCycleEdge(actual, softCyclePathLengths[index%len(softCyclePathLengths)])
	}
	edges := g.listLayeredEdges()
	for _, index := range g.Perm(len(edges)) {
		if len(actual.Dependencies) >= scaleCount(edgeCount, omittedEdgeShare) {
			break
		}
		g.omitEdge(actual, edges[index], !g.drawBool(silentEdgeShare))
	}
	g.addNeedlessLookups(actual, patternCount)
	g.addHungStarts(actual, patternCount)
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

// findLatestPath returns the first suitable path of length edges from a random service, each to the latest dependency of
// its source, or nil. Such an edge follows from no other, so its omission changes the order.
func (g *generator) findLatestPath(length int, isSuitable func([]edge) bool) []edge {
	for _, first := range g.Perm(len(g.roles)) {
		var path []edge
		for from := region.ServiceID(first); len(path) < length && len(g.listTargets(from)) > 0; from = path[len(path)-1].to {
			path = append(path, edge{from, slices.Max(g.listTargets(from))})
		}
		if len(path) == length && isSuitable(path) {
			return path
		}
	}
	return nil
}

func (g *generator) omitChain(actual *scenario.Scenario) {
	for _, link := range g.findLatestPath(chainLength, func([]edge) bool { return true }) {
		g.omitEdge(actual, link, true)
	}
}

// omitSoftCycleEdge omits the first edge of a hard path, and declares a soft edge from its last service to its first.
// The manifest then shows no cycle, so the plan keeps that edge, and each service waits for the next.
func (g *generator) omitSoftCycleEdge(actual *scenario.Scenario, length int) {
	if path := g.findLatestPath(length, func(path []edge) bool { return !g.hasOtherPath(path[0], path[length-1].to) }); path != nil {
		g.omitEdge(actual, path[0], true)
		g.addEdge(path[length-1].to, manifest.Dependency{Service: path[0].from, Soft: true})
	}
}

// hasOtherPath reports whether declared edges other than excluded lead from its source to target.
func (g *generator) hasOtherPath(excluded edge, target region.ServiceID) bool {
	isVisited := map[region.ServiceID]bool{excluded.from: true}
	for queue := []region.ServiceID{excluded.from}; len(queue) > 0 && !isVisited[target]; queue = queue[1:] {
		for _, dependency := range g.declared.Services[queue[0]].DependsOn {
			if !isVisited[dependency.Service] && (edge{queue[0], dependency.Service}) != excluded {
				isVisited[dependency.Service], queue = true, append(queue, dependency.Service)
			}
		}
	}
	return isVisited[target]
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

// addNeedlessLookups lets services ask for others of any layer, which they do not need. Among them are
// slowCount slow ones, whose starts are late without that cause.
func (g *generator) addNeedlessLookups(actual *scenario.Scenario, slowCount int) {
	for _, id := range slices.Concat(g.slowServiceIDs[:min(slowCount, len(g.slowServiceIDs))], g.Perm(len(g.roles))[:scaleCount(len(g.roles), needlessLookupShare)]) {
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

// addHungStarts makes one start of each of count services hang in every attempt, without evidence or a start_timeout.
// Each keeps min_ready.
func (g *generator) addHungStarts(actual *scenario.Scenario, count int) {
	if g.options.Machines < minBrokenSize {
		return
	}
	for _, id := range g.Perm(len(g.roles)) {
		service, starts := &g.declared.Services[id], actual.Starts[id]
		var healthy []int
		for index, instance := range service.Instances {
			if actual.Boot[instance.Machine] != scenario.Never && starts[index].Duration != scenario.Never && starts[index].Failures != scenario.Always {
				healthy = append(healthy, index)
			}
		}
		isUnlimited := service.StartTimeout == 0 && service.MaxStarts == 0 && service.StartTogether == manifest.TogetherNone
		if count > 0 && id >= g.hostServiceCount && isUnlimited && len(healthy) > service.MinReady+1 {
			starts[drawElement(g.random, healthy)].Duration = scenario.Never
			count--
		}
	}
}
