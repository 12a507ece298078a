package plan

import (
	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/manifest"
)

// assignAdmissions marks the refused and the blocked services.
func (p *Plan) assignAdmissions(declared *DeclaredGraph) {
	hard := declared.SelectArcs(IsHard).BuildIndex()
	// Every service needs the orchestrator, so its own hard dependencies are on a cycle even
	// without a declared path back.
	refused := append([]digraph.Vertex(nil), hard.ListSuccessors(OrchestratorVertex)...)
	for _, component := range hard.FindCyclicComponents() {
		refused = append(refused, component.ParentVertices...)
	}
	dependents := declared.SelectArcs(IsHardBetweenServices).BuildIndex().Reverse()
	for vertex, parent := range dependents.SearchBreadthFirst(refused...) {
		if parent != digraph.NoArc {
			p.Services[declared.Services[vertex]].Admission = Blocked
		}
	}
	for _, vertex := range refused {
		if vertex != OrchestratorVertex {
			p.Services[declared.Services[vertex]].Admission = Refused
		}
	}
}

// isRefusalEdge needs the admissions, and endpoints that are declared or the orchestrator.
func (p *Plan) isRefusalEdge(edge Edge) bool {
	if edge.To == manifest.OrchestratorID {
		return !edge.Soft && edge.From != manifest.OrchestratorID && p.Services[edge.From].Admission == Refused
	}
	return !edge.Soft && p.Services[edge.To].Admission != Admitted
}

// classifyEdges fills the five edge lists, each in the order of declared.Arcs. It leaves the cycles in Edges.
func (p *Plan) classifyEdges(declared *DeclaredGraph) {
	for index := range declared.Arcs {
		switch edge := declared.GetEdge(index); {
		case declared.isRepeat(index):
		case p.isRefusalEdge(edge):
			p.RefusalEdges = append(p.RefusalEdges, edge)
		case edge.From == manifest.OrchestratorID && edge.Soft:
			p.BrokenEdges = append(p.BrokenEdges, edge)
		case edge.From == manifest.OrchestratorID, edge.To == manifest.OrchestratorID, p.Services[edge.From].Admission != Admitted:
			p.UnusedEdges = append(p.UnusedEdges, edge)
		case p.Services[edge.To].Admission != Admitted:
			p.WaivedEdges = append(p.WaivedEdges, edge)
		default:
			p.Edges = append(p.Edges, edge)
		}
	}
}
