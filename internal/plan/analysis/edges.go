package analysis

import (
	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/plan"
)

// Location is the position of a declaration.
type Location struct {
	File string `json:"file,omitempty"`
	Line int    `json:"line,omitempty"`
}

// Edge says that From depends on To.
type Edge struct {
	From string `json:"from"`
	To   string `json:"to"`
	Location
	// Implicit marks the undeclared dependency of every service on the orchestrator.
	Implicit bool `json:"implicit,omitempty"`
}

func describeArc(graph *plan.DeclaredGraph, compiled *plan.Plan, index digraph.ArcIndex) Edge {
	edge := graph.GetEdge(int(index))
	return Edge{
		From:     compiled.GetServiceName(edge.From),
		To:       compiled.GetServiceName(edge.To),
		Location: Location(graph.Dependencies[index].Position),
	}
}

// locateEdges returns the first declaration of each of edges, ordered by name.
func locateEdges(graph *plan.DeclaredGraph, compiled *plan.Plan, edges []plan.Edge) []Edge {
	remaining := make(map[plan.Edge]bool, len(edges))
	for _, edge := range edges {
		remaining[edge] = true
	}
	located := make([]Edge, 0, len(edges))
	for index := range graph.Arcs {
		if edge := graph.GetEdge(index); remaining[edge] {
			delete(remaining, edge)
			located = append(located, describeArc(graph, compiled, digraph.ArcIndex(index)))
		}
	}
	return located
}
