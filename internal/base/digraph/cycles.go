package digraph

import "slices"

// CycleFinder finds short simple cycles in a strongly connected graph, each in time proportional to
// its length.
type CycleFinder struct {
	graph *Graph
	// The shortest-path trees to and from vertex 0.
	toRoot, fromRoot []ArcIndex
}

// NewCycleFinder returns a finder for the graph of a Component.
func NewCycleFinder(g *Graph) *CycleFinder {
	return &CycleFinder{graph: g, toRoot: g.Reverse().SearchBreadthFirst(0), fromRoot: g.SearchBreadthFirst(0)}
}

// FindCycle returns the arcs of a simple cycle that begins and ends at start.
func (f *CycleFinder) FindCycle(start Vertex) []ArcIndex {
	// Two paths grow from start toward the root, one along the arcs and one against them. They are
	// disjoint until they first meet.
	var forward, backward []ArcIndex
	forwardLengths, backwardLengths := map[Vertex]int{}, map[Vertex]int{start: 0}
	joinPaths := func(meeting Vertex) []ArcIndex {
		backward = backward[:backwardLengths[meeting]]
		slices.Reverse(backward)
		return append(forward[:forwardLengths[meeting]], backward...)
	}
	for head, tail := start, start; ; {
		if head != 0 || len(forward) == 0 {
			forward = append(forward, f.toRoot[head])
			head = f.graph.Arcs[f.toRoot[head]].To
			forwardLengths[head] = len(forward)
			if _, met := backwardLengths[head]; met {
				return joinPaths(head)
			}
		}
		if tail != 0 {
			backward = append(backward, f.fromRoot[tail])
			tail = f.graph.Arcs[f.fromRoot[tail]].From
			backwardLengths[tail] = len(backward)
			if _, met := forwardLengths[tail]; met {
				return joinPaths(tail)
			}
		}
	}
}

// FindArcsOnAllCycles returns the arcs whose removal alone leaves g acyclic, in linear time. cycle
// is any simple cycle of g, and the result is a subsequence of it.
func (g *Graph) FindArcsOnAllCycles(cycle []ArcIndex) []ArcIndex {
	onCycle := make([]bool, len(g.Arcs))
	positions := slices.Repeat([]int{-1}, g.CountVertices())
	for position, index := range cycle {
		onCycle[index], positions[g.Arcs[index].From] = true, position
	}
	var otherArcs []Arc
	for index, arc := range g.Arcs {
		if !onCycle[index] {
			otherArcs = append(otherArcs, arc)
		}
	}
	remainder := New(g.CountVertices(), otherArcs)
	if _, acyclic := remainder.SortTopologically(); !acyclic {
		return nil
	}
	// A path in remainder from position a to position b forms a cycle that avoids the arcs from a
	// up to b, wrapping around if b < a.
	targets, sources := findReachedPositions(remainder, positions), findReachedPositions(remainder.Reverse(), positions)
	first, end := 0, len(cycle)
	for position, index := range cycle {
		if targets[g.Arcs[index].From].lowest < position {
			end = min(end, position)
		}
		if sources[g.Arcs[index].From].highest > position {
			first = position
		}
	}
	var common []ArcIndex
	for position, index := range cycle[:end] {
		first = max(first, targets[g.Arcs[index].From].highest)
		if first <= position {
			common = append(common, index)
		}
	}
	return common
}

type positionRange struct{ lowest, highest int }

// findReachedPositions returns, for each vertex of an acyclic graph, the range of the non-negative
// positions that a nonempty path from it reaches.
func findReachedPositions(g *Graph, positions []int) []positionRange {
	ranges := make([]positionRange, len(positions))
	order, _ := g.SortTopologically()
	for _, vertex := range slices.Backward(order) {
		reached := positionRange{lowest: len(positions), highest: -1}
		for _, successor := range g.ListSuccessors(vertex) {
			reached = positionRange{min(reached.lowest, ranges[successor].lowest), max(reached.highest, ranges[successor].highest)}
			if position := positions[successor]; position >= 0 {
				reached = positionRange{min(reached.lowest, position), max(reached.highest, position)}
			}
		}
		ranges[vertex] = reached
	}
	return ranges
}

// FindShortestCycle returns the vertices of a shortest cycle through an arc, from its From on, or nil if it is on none.
func (g *Graph) FindShortestCycle(index ArcIndex) []Vertex {
	arc := g.Arcs[index]
	parents := g.SearchBreadthFirst(arc.To)
	if parents[arc.From] == NoArc {
		return nil
	}
	cycle := []Vertex{arc.From}
	for vertex := arc.From; vertex != arc.To; {
		vertex = g.Arcs[parents[vertex]].From
		cycle = append(cycle, vertex)
	}
	slices.Reverse(cycle[1:])
	return cycle
}

// ListShortestCycles returns FindShortestCycle for each arc from firstArc on that has one. Arcs that give the same vertices share one.
func (g *Graph) ListShortestCycles(firstArc ArcIndex) (cycles [][]Vertex) {
	for _, component := range g.FindCyclicComponents() {
		var vertexSets [][]Vertex
		first, _ := slices.BinarySearch(component.ParentArcs, firstArc)
		for index := first; index < len(component.ParentArcs); index++ {
			cycle := component.FindShortestCycle(ArcIndex(index))
			for position, vertex := range cycle {
				cycle[position] = component.ParentVertices[vertex]
			}
			if sorted := slices.Sorted(slices.Values(cycle)); !slices.ContainsFunc(vertexSets, func(other []Vertex) bool { return slices.Equal(other, sorted) }) {
				cycles, vertexSets = append(cycles, cycle), append(vertexSets, sorted)
			}
		}
	}
	return cycles
}
