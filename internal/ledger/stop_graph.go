package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// stopGraph orders the stops of services. The services of a hard cycle share one vertex, and stop together. It is immutable.
type stopGraph struct {
	*digraph.Graph
	vertices []digraph.Vertex // by service
	order    []digraph.Vertex // dependents first
	// unordered are the removed services without a stored dependency. Plans of fef1084 dropped those, so they may need any declared service.
	unordered []region.ServiceID
}

func (s *State) listUnadmittedEdges() []plan.Edge {
	if !s.HasRules(Version3) {
		return nil
	}
	return s.plan.ListStopOnlyEdges()
}

// buildStopGraph leaves out the soft edges that would close a cycle, as the plan does.
func (s *State) buildStopGraph() *stopGraph {
	serviceCount, unadmitted := len(s.plan.Services), s.listUnadmittedEdges()
	vertices := contractCycles(serviceCount, slices.Concat(s.plan.Edges, unadmitted))
	edges := slices.Concat(s.plan.Edges, slices.DeleteFunc(unadmitted, func(edge plan.Edge) bool { return edge.Soft && vertices[edge.From] == vertices[edge.To] }))
	vertices = contractCycles(serviceCount, edges)
	arcs := column.Map(edges, func(edge plan.Edge) digraph.Arc { return digraph.Arc{From: vertices[edge.From], To: vertices[edge.To]} })
	graph := digraph.New(serviceCount, slices.DeleteFunc(arcs, func(arc digraph.Arc) bool { return arc.From == arc.To }))
	order, _ := graph.SortTopologically()
	var unordered []region.ServiceID
	for id := range region.ServiceID(serviceCount) {
		if s.plan.Services[id].Admission == plan.Removed && len(graph.ListSuccessors(vertices[id])) == 0 {
			unordered = append(unordered, id)
		}
	}
	return &stopGraph{graph, vertices, order, unordered}
}

// contractCycles returns, by service, the lowest service of its strongly connected component.
func contractCycles(serviceCount int, edges []plan.Edge) []digraph.Vertex {
	vertices := make([]digraph.Vertex, serviceCount)
	for id := range vertices {
		vertices[id] = digraph.Vertex(id)
	}
	arcs := column.Map(edges, func(edge plan.Edge) digraph.Arc { return digraph.Arc{From: vertices[edge.From], To: vertices[edge.To]} })
	for _, component := range digraph.New(serviceCount, arcs).FindCyclicComponents() {
		for _, member := range component.ParentVertices {
			vertices[member] = component.ParentVertices[0]
		}
	}
	return vertices
}

// markNeededByDependents adds to isNeeded each service that a needed service or a pending stop depends on.
func (s *State) markNeededByDependents(isNeeded []bool) {
	if s.stopGraph == nil {
		s.stopGraph = s.buildStopGraph()
	}
	graph := s.stopGraph
	isSource, isReached := make([]bool, len(isNeeded)), make([]bool, len(isNeeded))
	for id, vertex := range graph.vertices {
		isSource[vertex] = isSource[vertex] || isNeeded[id] || s.stops.pendingCounts[id] > 0
	}
	for _, vertex := range graph.order {
		if isSource[vertex] || isReached[vertex] {
			for _, dependency := range graph.ListSuccessors(vertex) {
				isReached[dependency] = true
			}
		}
	}
	needsAll := s.HasRules(Version4) && slices.ContainsFunc(graph.unordered, func(id region.ServiceID) bool {
		return s.stops.pendingCounts[id] > 0 && !s.plan.Services[id].IgnoresStops()
	})
	for id, vertex := range graph.vertices {
		isNeeded[id] = isNeeded[id] || isReached[vertex] || needsAll && s.plan.Services[id].Admission != plan.Removed
	}
}
