// Package digraph has deterministic algorithms on directed multigraphs with dense vertex numbers.
package digraph

// Vertex is a number from 0 to the vertex count, exclusive.
type Vertex = int32

// ArcIndex is an index into the arcs that a Graph was built from.
type ArcIndex = int32

// Arc is a directed edge. Parallel arcs and loops are allowed.
type Arc struct {
	From, To Vertex
	// Fixed excludes the arc from the result of FindFeedbackArcs.
	Fixed bool
}

// Graph is an immutable adjacency index in compressed sparse row form.
type Graph struct {
	Arcs       []Arc
	offsets    []int32
	outgoing   []ArcIndex
	successors []Vertex
}

// New indexes arcs, which it retains.
func New(vertexCount int, arcs []Arc) *Graph {
	g := &Graph{
		Arcs:       arcs,
		offsets:    make([]int32, vertexCount+1),
		outgoing:   make([]ArcIndex, len(arcs)),
		successors: make([]Vertex, len(arcs)),
	}
	for _, arc := range arcs {
		g.offsets[arc.From]++
	}
	for vertex := range vertexCount {
		g.offsets[vertex+1] += g.offsets[vertex]
	}
	for index := len(arcs) - 1; index >= 0; index-- {
		offset := &g.offsets[arcs[index].From]
		*offset--
		g.outgoing[*offset], g.successors[*offset] = ArcIndex(index), arcs[index].To
	}
	return g
}

// CountVertices returns the number of vertices.
func (g *Graph) CountVertices() int { return len(g.offsets) - 1 }

// ListOutgoing returns the arcs from vertex in ascending order. The result aliases the graph.
func (g *Graph) ListOutgoing(vertex Vertex) []ArcIndex {
	return g.outgoing[g.offsets[vertex]:g.offsets[vertex+1]]
}

// ListSuccessors returns the To of each arc from vertex. The result aliases the graph.
func (g *Graph) ListSuccessors(vertex Vertex) []Vertex {
	return g.successors[g.offsets[vertex]:g.offsets[vertex+1]]
}

// Reverse returns the graph with every arc reversed. Arc indexes are preserved.
func (g *Graph) Reverse() *Graph {
	arcs := make([]Arc, len(g.Arcs))
	for index, arc := range g.Arcs {
		arcs[index] = Arc{From: arc.To, To: arc.From, Fixed: arc.Fixed}
	}
	return New(g.CountVertices(), arcs)
}

// SortTopologically returns the vertices with each arc's From before its To. If the graph has a
// cycle, acyclic is false and the order is incomplete.
func (g *Graph) SortTopologically() (order []Vertex, acyclic bool) {
	inDegrees := make([]int32, g.CountVertices())
	for _, successor := range g.successors {
		inDegrees[successor]++
	}
	order = make([]Vertex, 0, len(inDegrees))
	for vertex, inDegree := range inDegrees {
		if inDegree == 0 {
			order = append(order, Vertex(vertex))
		}
	}
	for next := 0; next < len(order); next++ {
		for _, successor := range g.ListSuccessors(order[next]) {
			inDegrees[successor]--
			if inDegrees[successor] == 0 {
				order = append(order, successor)
			}
		}
	}
	return order, len(order) == len(inDegrees)
}

// NoArc is the parent arc of a vertex that a search did not reach.
const NoArc ArcIndex = -1

// SearchBreadthFirst returns, for each vertex, the last arc of a shortest nonempty path from one
// of sources, or NoArc.
func (g *Graph) SearchBreadthFirst(sources ...Vertex) []ArcIndex {
	parents := make([]ArcIndex, g.CountVertices())
	for vertex := range parents {
		parents[vertex] = NoArc
	}
	queue := append([]Vertex(nil), sources...)
	for next := 0; next < len(queue); next++ {
		outgoing := g.ListOutgoing(queue[next])
		for offset, successor := range g.ListSuccessors(queue[next]) {
			if parents[successor] == NoArc {
				parents[successor] = outgoing[offset]
				queue = append(queue, successor)
			}
		}
	}
	return parents
}
