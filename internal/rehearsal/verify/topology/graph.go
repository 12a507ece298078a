package topology

import (
	"slices"

	"gonum.org/v1/gonum/graph/simple"
	"gonum.org/v1/gonum/graph/topo"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Graph holds the edges that every correct plan honors. All slices but Order are indexed by service.
type Graph struct {
	Refused  []bool
	Excluded []bool                        // refused or blocked
	Hard     [][]manifest.Dependency       // without edges to the orchestrator
	Soft     [][]manifest.Dependency       // those on no cycle, between services that are not excluded
	Limiters [][]manifest.DependentLimitID // the distinct limits of the dependencies in Hard and Soft that its starts count toward
	Order    []region.ServiceID            // the services that are not excluded, dependencies first
}

type adjacency [][]region.ServiceID

func newGraph(declared *manifest.Manifest) Graph {
	count := len(declared.Services)
	g := Graph{
		Hard: make([][]manifest.Dependency, count), Soft: make([][]manifest.Dependency, count),
		Limiters: make([][]manifest.DependentLimitID, count), Refused: make([]bool, count),
	}
	dependencies, dependents := make(adjacency, count), make(adjacency, count)
	needsOrchestrator := make([]bool, count)
	for id := range region.ServiceID(count) {
		for _, edge := range declared.Services[id].DependsOn {
			switch {
			case edge.Soft:
			case edge.Service == manifest.OrchestratorID:
				needsOrchestrator[id] = true
			default:
				g.Hard[id] = append(g.Hard[id], edge)
				dependencies[id] = append(dependencies[id], edge.Service)
				dependents[edge.Service] = append(dependents[edge.Service], id)
			}
		}
	}
	for _, edge := range declared.Orchestrator.DependsOn {
		if !edge.Soft && edge.Service != manifest.OrchestratorID {
			g.Refused[edge.Service] = true
		}
	}
	fromOrchestrator, toOrchestrator := dependencies.markReachable(g.Refused), dependents.markReachable(needsOrchestrator)
	components := dependencies.labelComponents()
	for id, targets := range dependencies {
		onCycle := slices.ContainsFunc(targets, func(target region.ServiceID) bool { return components[target] == components[id] })
		g.Refused[id] = g.Refused[id] || onCycle || fromOrchestrator[id] && toOrchestrator[id]
	}
	g.Excluded = dependents.markReachable(g.Refused)
	g.selectSoftEdges(declared)
	g.selectLimiters(declared)
	g.sortServices()
	return g
}

func (g *Graph) selectLimiters(declared *manifest.Manifest) {
	for id := range g.Limiters {
		addLimit := func(edge manifest.Dependency, isLoad bool) {
			if limit := manifest.NewDependentLimitID(edge.Service, isLoad); declared.Services[edge.Service].GetDependentLimit(limit) > 0 && !slices.Contains(g.Limiters[id], limit) {
				g.Limiters[id] = append(g.Limiters[id], limit)
			}
		}
		for _, edge := range g.Hard[id] {
			addLimit(edge, false)
			addLimit(edge, true)
		}
		for _, edge := range g.Soft[id] {
			addLimit(edge, true)
		}
	}
}

// GetDependentLimit returns the value of a limit, or 0 if there is none.
func (t *Topology) GetDependentLimit(id manifest.DependentLimitID) int {
	return t.Services[id.Service()].GetDependentLimit(id)
}

func (g *Graph) selectSoftEdges(declared *manifest.Manifest) {
	remaining := make(adjacency, len(declared.Services))
	for id := range declared.Services {
		for _, edge := range declared.Services[id].DependsOn {
			if edge.Service != manifest.OrchestratorID && !g.Excluded[id] && !g.Excluded[edge.Service] {
				remaining[id] = append(remaining[id], edge.Service)
				if edge.Soft {
					g.Soft[id] = append(g.Soft[id], edge)
				}
			}
		}
	}
	components := remaining.labelComponents()
	for id := range g.Soft {
		g.Soft[id] = slices.DeleteFunc(g.Soft[id], func(edge manifest.Dependency) bool { return components[edge.Service] == components[id] })
	}
}

func (g *Graph) sortServices() {
	visited := slices.Clone(g.Excluded)
	var visitService func(id region.ServiceID)
	visitService = func(id region.ServiceID) {
		if visited[id] {
			return
		}
		visited[id] = true
		for _, edge := range slices.Concat(g.Hard[id], g.Soft[id]) {
			visitService(edge.Service)
		}
		g.Order = append(g.Order, id)
	}
	for id := range visited {
		visitService(region.ServiceID(id))
	}
}

// markReachable returns the sources and every service that a path from one reaches.
func (a adjacency) markReachable(sources []bool) []bool {
	reached := make([]bool, len(a))
	var visitService func(id region.ServiceID)
	visitService = func(id region.ServiceID) {
		if !reached[id] {
			reached[id] = true
			for _, target := range a[id] {
				visitService(target)
			}
		}
	}
	for id, isSource := range sources {
		if isSource {
			visitService(region.ServiceID(id))
		}
	}
	return reached
}

// labelComponents labels the strongly connected components: an edge lies on a cycle exactly if its
// ends have the same label.
func (a adjacency) labelComponents() []int {
	directed := simple.NewDirectedGraph()
	for id := range a {
		directed.AddNode(simple.Node(id))
	}
	for id, targets := range a {
		for _, target := range targets {
			if int(target) != id { // SetEdge panics on a self-edge
				directed.SetEdge(simple.Edge{F: simple.Node(id), T: simple.Node(target)})
			}
		}
	}
	labels := make([]int, len(a))
	for label, component := range topo.TarjanSCC(directed) {
		for _, node := range component {
			labels[node.ID()] = label
		}
	}
	return labels
}
