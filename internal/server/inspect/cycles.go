package inspect

import (
	"slices"
	"strings"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// maxListedCycles bounds Cycles.Cycles: each needs one search of the graph.
	maxListedCycles = 200
	// maxPathNames bounds the names of one cycle in a sentence.
	maxPathNames = 12
)

// edgeGraph indexes a list of edges. A vertex is a service ID, and the last one is the orchestrator.
type edgeGraph struct {
	*digraph.Graph
	edges []plan.Edge
}

func getVertex(compiled *plan.Plan, id region.ServiceID) digraph.Vertex {
	if id == manifest.OrchestratorID {
		return digraph.Vertex(len(compiled.Services))
	}
	return digraph.Vertex(id)
}

func newEdgeGraph(compiled *plan.Plan, edges []plan.Edge) edgeGraph {
	arcs := column.Map(edges, func(edge plan.Edge) digraph.Arc {
		return digraph.Arc{From: getVertex(compiled, edge.From), To: getVertex(compiled, edge.To)}
	})
	return edgeGraph{digraph.New(len(compiled.Services)+1, arcs), edges}
}

// findPath returns a shortest nonempty path, or nil.
func (g edgeGraph) findPath(from, to region.ServiceID) (path []plan.Edge) {
	parents := g.SearchBreadthFirst(digraph.Vertex(from))
	if parents[to] == digraph.NoArc {
		return nil
	}
	for vertex := digraph.Vertex(to); len(path) == 0 || vertex != digraph.Vertex(from); vertex = g.Arcs[parents[vertex]].From {
		path = append(path, g.edges[parents[vertex]])
	}
	slices.Reverse(path)
	return path
}

// cycleIndex finds the cycles behind a plan's refused services and broken edges.
type cycleIndex struct {
	plan     *plan.Plan
	refusals edgeGraph
	// representatives maps each refused service to the lowest one of its strongly connected component.
	representatives map[region.ServiceID]region.ServiceID
	// nextArcs has, by blocked service, the first arc of a shortest path to a refused one.
	nextArcs []digraph.ArcIndex
	getKept  func() edgeGraph
	// getAll adds the broken edges. With break_cycles: fastest, a cycle may have several.
	getAll func() edgeGraph
}

func newCycleIndex(compiled *plan.Plan) *cycleIndex {
	edges := slices.Clone(compiled.RefusalEdges)
	for _, edge := range compiled.RefusalEdges {
		if edge.From == manifest.OrchestratorID {
			edges = append(edges, plan.Edge{From: edge.To, To: edge.From}) // every service needs the orchestrator
		}
	}
	c := &cycleIndex{
		plan: compiled, refusals: newEdgeGraph(compiled, edges), representatives: map[region.ServiceID]region.ServiceID{},
		getKept: sync.OnceValue(func() edgeGraph { return newEdgeGraph(compiled, compiled.Edges) }),
		getAll:  sync.OnceValue(func() edgeGraph { return newEdgeGraph(compiled, slices.Concat(compiled.Edges, compiled.BrokenEdges)) }),
	}
	var refused []digraph.Vertex
	for _, component := range c.refusals.FindCyclicComponents() {
		refused = append(refused, component.ParentVertices...)
		for _, vertex := range component.ParentVertices {
			c.representatives[region.ServiceID(vertex)] = region.ServiceID(component.ParentVertices[0])
		}
	}
	c.nextArcs = c.refusals.Reverse().SearchBreadthFirst(refused...)
	return c
}

// findPathToCycle returns the edges from a blocked service to the nearest refused one, and that service.
func (c *cycleIndex) findPathToCycle(id region.ServiceID) (path []plan.Edge, refused region.ServiceID) {
	for c.plan.Services[id].Admission == plan.Blocked {
		edge := c.refusals.edges[c.nextArcs[id]]
		path, id = append(path, edge), edge.To
	}
	return path, id
}

// findRepresentative takes a refused or blocked service. It remembers its results, so that a long
// chain of blocked services is walked once, and must not run once the Diagnosis is shared.
func (c *cycleIndex) findRepresentative(id region.ServiceID) region.ServiceID {
	if _, isKnown := c.representatives[id]; !isKnown {
		c.representatives[id] = c.findRepresentative(c.refusals.edges[c.nextArcs[id]].To)
	}
	return c.representatives[id]
}

func (c *cycleIndex) findRefusedCycle(refused region.ServiceID) []plan.Edge {
	return c.refusals.findPath(refused, refused)
}

// findBrokenCycle returns the shortest cycle that a broken edge would close, beginning with that edge.
func (c *cycleIndex) findBrokenCycle(broken plan.Edge) []plan.Edge {
	switch broken.From {
	case broken.To:
		return []plan.Edge{broken}
	case manifest.OrchestratorID:
		return []plan.Edge{broken, {From: broken.To, To: broken.From}}
	default:
		path := c.getKept().findPath(broken.To, broken.From)
		if path == nil {
			path = c.getAll().findPath(broken.To, broken.From)
		}
		return append([]plan.Edge{broken}, path...)
	}
}

func (c *cycleIndex) formatCycle(edges []plan.Edge) string {
	return formatPath(column.Map(edges, func(edge plan.Edge) string { return c.plan.GetServiceName(edge.From) }))
}

// formatPath takes the names on a cycle, which it may overwrite.
func formatPath(names []string) string {
	if len(names) > maxPathNames {
		names = append(names[:maxPathNames], formatText("(%d more)", len(names)-maxPathNames))
	}
	return strings.Join(append(names, names[0]), " -> ")
}

func (c *cycleIndex) describeCycle(edges []plan.Edge) client.Cycle {
	described := client.Cycle{IsRefused: !edges[0].Soft, Edges: column.Map(edges, func(edge plan.Edge) client.CycleEdge {
		return client.CycleEdge{From: c.plan.GetServiceName(edge.From), To: c.plan.GetServiceName(edge.To), IsSoft: edge.Soft}
	})}
	for index, edge := range edges {
		described.Edges[index].IsBroken = !described.IsRefused && (index == 0 || edge.Soft && slices.Contains(c.plan.BrokenEdges, edge))
	}
	return described
}

// ListCycles returns one cycle for each set of services that refuse each other, and for each broken edge.
func (d *Diagnosis) ListCycles() client.Cycles { return d.getCycles() }

func (d *Diagnosis) findCycles() client.Cycles {
	result := client.Cycles{Cycles: []client.Cycle{}}
	for _, found := range d.blockers {
		if found.kind != cycle {
			continue
		}
		result.CycleCount++
		if result.CycleCount <= maxListedCycles {
			result.Cycles = append(result.Cycles, d.cycles.describeCycle(d.cycles.findRefusedCycle(region.ServiceID(found.subject))))
		}
	}
	result.CycleCount += len(d.plan.BrokenEdges)
	for _, edge := range d.plan.BrokenEdges[:min(len(d.plan.BrokenEdges), maxListedCycles-len(result.Cycles))] {
		result.Cycles = append(result.Cycles, d.cycles.describeCycle(d.cycles.findBrokenCycle(edge)))
	}
	return result
}
