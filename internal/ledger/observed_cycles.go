package ledger

import (
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// buildObservedGraph returns the plan's edges in force, followed by the observed ones. With includesSoft, the index of an
// arc is the ID of its edge. The plan's edges have no cycle, so each cycle has an observed edge.
func (s *State) buildObservedGraph(includesSoft bool) *digraph.Graph {
	arcs := make([]digraph.Arc, 0, len(s.plan.Edges)+len(s.observedEdges))
	for _, edge := range s.plan.Edges {
		if includesSoft || !edge.Soft {
			arcs = append(arcs, digraph.Arc{From: digraph.Vertex(edge.From), To: digraph.Vertex(edge.To)})
		}
	}
	for _, edge := range s.observedEdges {
		arcs = append(arcs, digraph.Arc{From: digraph.Vertex(edge.Service), To: digraph.Vertex(edge.Dependency)})
	}
	return digraph.New(len(s.plan.Services), arcs)
}

// ListSuspectedCycles returns, for each observed edge that has one, the shortest cycle of hard and observed edges through it.
// Each service of a cycle needs the next, and the first edge is the observed one. It visits every edge, unless none is observed.
func (s *State) ListSuspectedCycles() [][]region.ServiceID {
	if len(s.observedEdges) == 0 {
		return nil
	}
	graph := s.buildObservedGraph(false)
	return column.Map(graph.ListShortestCycles(digraph.ArcIndex(len(graph.Arcs)-len(s.observedEdges))), column.Convert[region.ServiceID, digraph.Vertex])
}

// FindObservedCycle returns the shortest cycle that observed edges close through a declared edge, from its dependent on, or nil.
func (s *State) FindObservedCycle(id plan.EdgeID) []region.ServiceID {
	if len(s.observedEdges) == 0 {
		return nil
	}
	return column.Convert[region.ServiceID](s.buildObservedGraph(true).FindShortestCycle(digraph.ArcIndex(id)))
}

// expireCycleWaivers follows the removal of an edge.
func (s *State) expireCycleWaivers() {
	for id, cause := range s.waivers {
		if cause == WaivedByCycle && len(s.FindObservedCycle(plan.EdgeID(id))) == 0 {
			s.setWaiver(plan.EdgeID(id), NotWaived)
		}
	}
}
