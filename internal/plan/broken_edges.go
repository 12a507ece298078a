package plan

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// BreakCyclesAgain chooses the broken edges of a compiled manifest by other durations of one start, by service.
// It leaves the derived fields outdated, so the plan is then only good for Successor.Declare.
func (p *Plan) BreakCyclesAgain(durations []time.Duration) {
	isOwn := func(edge Edge) bool { return edge.From == manifest.OrchestratorID }
	p.Edges = slices.Concat(p.Edges, slices.DeleteFunc(slices.Clone(p.BrokenEdges), isOwn))
	p.BrokenEdges = slices.DeleteFunc(p.BrokenEdges, func(edge Edge) bool { return !isOwn(edge) })
	p.breakCycles(durations)
}

// breakCycles moves soft edges from Edges to BrokenEdges, until Edges has no cycle. It numbers the services
// by name, so that the order of declaration has no effect.
func (p *Plan) breakCycles(durations []time.Duration) {
	names := column.Map(p.Services, func(service Service) string { return strings.ToLower(service.Name) })
	services := listIDs[region.ServiceID](len(names))
	slices.SortFunc(services, func(a, b region.ServiceID) int { return strings.Compare(names[a], names[b]) })
	vertices, seconds := make([]digraph.Vertex, len(services)), make([]float64, len(services))
	for vertex, id := range services {
		vertices[id], seconds[vertex] = digraph.Vertex(vertex), float64(p.Services[id].countRounds())*durations[id].Seconds()
	}
	slices.SortFunc(p.Edges, func(a, b Edge) int {
		return cmp.Or(cmp.Compare(vertices[a.From], vertices[b.From]), cmp.Compare(vertices[a.To], vertices[b.To]), compareBools(a.MachineScope, b.MachineScope))
	})
	graph := digraph.New(len(services), column.Map(p.Edges, func(edge Edge) digraph.Arc {
		return digraph.Arc{From: vertices[edge.From], To: vertices[edge.To], Fixed: !edge.Soft}
	}))
	broken := graph.ShortenCriticalPath(graph.FindFeedbackArcs(), seconds)
	if p.BreakCycles == manifest.BreakFastest {
		broken = slices.Sorted(slices.Values(slices.Concat(broken, graph.FindCriticalArcs(broken, seconds))))
	}
	var kept []Edge
	for index, edge := range p.Edges {
		if len(broken) > 0 && int(broken[0]) == index {
			p.BrokenEdges, broken = append(p.BrokenEdges, edge), broken[1:]
		} else {
			kept = append(kept, edge)
		}
	}
	p.Edges = kept
}

// countRounds returns how many starts in a row the service's max_starts needs for min_ready.
func (s *Service) countRounds() int {
	if s.MaxStarts == 0 {
		return 1
	}
	return (s.MinReady + s.MaxStarts - 1) / s.MaxStarts
}
