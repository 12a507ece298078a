package plan

import (
	"cmp"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// OrchestratorVertex is the orchestrator's vertex in a DeclaredGraph.
const OrchestratorVertex digraph.Vertex = 0

// DeclaredGraph holds a manifest's dependencies in a numbering that does not depend on the order
// of declaration: the orchestrator, then the services by lowercase name.
type DeclaredGraph struct {
	Services []region.ServiceID // by vertex
	// Arcs has every declaration, repeats included, sorted by From, To, scope, then hard before
	// soft. A hard dependency is Fixed.
	Arcs         []digraph.Arc
	Dependencies []*manifest.Dependency // parallel to Arcs
}

// NewDeclaredGraph returns the graph of a valid manifest.
func NewDeclaredGraph(declared *manifest.Manifest) *DeclaredGraph {
	g := &DeclaredGraph{Services: []region.ServiceID{manifest.OrchestratorID}}
	names := make([]string, len(declared.Services))
	for id := range declared.Services {
		names[id] = strings.ToLower(declared.Services[id].Name)
		g.Services = append(g.Services, region.ServiceID(id))
	}
	slices.SortFunc(g.Services[1:], func(a, b region.ServiceID) int { return strings.Compare(names[a], names[b]) })
	vertices := make([]digraph.Vertex, len(names))
	for index, id := range g.Services[1:] {
		vertices[id] = digraph.Vertex(index + 1)
	}
	getTarget := func(dependency *manifest.Dependency) digraph.Vertex {
		if dependency.Service == manifest.OrchestratorID {
			return OrchestratorVertex
		}
		return vertices[dependency.Service]
	}
	for vertex, id := range g.Services {
		dependencies := declared.Orchestrator.DependsOn
		if id != manifest.OrchestratorID {
			dependencies = declared.Services[id].DependsOn
		}
		for index := range dependencies {
			g.Dependencies = append(g.Dependencies, &dependencies[index])
		}
		added := g.Dependencies[len(g.Arcs):]
		slices.SortStableFunc(added, func(a, b *manifest.Dependency) int {
			return cmp.Or(cmp.Compare(getTarget(a), getTarget(b)),
				compareBools(a.MachineScope, b.MachineScope), compareBools(a.Soft, b.Soft))
		})
		for _, dependency := range added {
			g.Arcs = append(g.Arcs, digraph.Arc{From: digraph.Vertex(vertex), To: getTarget(dependency), Fixed: !dependency.Soft})
		}
	}
	return g
}

// SelectArcs returns the subgraph of the arcs for which include is true, with the same vertices.
func (g *DeclaredGraph) SelectArcs(include func(digraph.Arc) bool) *DeclaredGraph {
	selected := &DeclaredGraph{Services: g.Services}
	for index, arc := range g.Arcs {
		if include(arc) {
			selected.Arcs = append(selected.Arcs, arc)
			selected.Dependencies = append(selected.Dependencies, g.Dependencies[index])
		}
	}
	return selected
}

// BuildIndex returns the adjacency index of the arcs.
func (g *DeclaredGraph) BuildIndex() *digraph.Graph { return digraph.New(len(g.Services), g.Arcs) }

// IsHard reports whether an arc of a DeclaredGraph is a hard dependency.
func IsHard(arc digraph.Arc) bool { return arc.Fixed }

// IsHardBetweenServices is IsHard without the arcs from and to the orchestrator.
func IsHardBetweenServices(arc digraph.Arc) bool {
	return arc.Fixed && arc.From != OrchestratorVertex && arc.To != OrchestratorVertex
}

// GetEdge returns Arcs[index] with service IDs.
func (g *DeclaredGraph) GetEdge(index int) Edge {
	dependency := g.Dependencies[index]
	return Edge{g.Services[g.Arcs[index].From], dependency.Service, dependency.Soft, dependency.MachineScope}
}

// isRepeat reports whether the previous arc has the same endpoints and scope.
func (g *DeclaredGraph) isRepeat(index int) bool {
	if index == 0 {
		return false
	}
	previous, edge := g.GetEdge(index-1), g.GetEdge(index)
	return previous.From == edge.From && previous.To == edge.To && previous.MachineScope == edge.MachineScope
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}
