package digraph

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
)

// pathLengths describes the longest paths of an acyclic graph, in arcs.
type pathLengths struct {
	order   []Vertex // topological
	heights []int    // by vertex: of the longest path from it
	// levels has, by vertex, the longest path to it less its height. Of two opposite arcs, the one that
	// leads to the higher level makes the shorter path.
	levels      []int
	totalHeight int
}

func measurePaths(vertexCount int, arcs []Arc) pathLengths {
	g, p := New(vertexCount, arcs), pathLengths{heights: make([]int, vertexCount), levels: make([]int, vertexCount)}
	p.order, _ = g.SortTopologically()
	for _, vertex := range p.order {
		for _, successor := range g.ListSuccessors(vertex) {
			p.levels[successor] = max(p.levels[successor], p.levels[vertex]+1)
		}
	}
	for _, vertex := range slices.Backward(p.order) {
		for _, successor := range g.ListSuccessors(vertex) {
			p.heights[vertex] = max(p.heights[vertex], p.heights[successor]+1)
		}
		p.levels[vertex] -= p.heights[vertex]
		p.totalHeight += p.heights[vertex]
	}
	return p
}

// listOtherArcs returns the arcs of g less those in removed.
func (g *Graph) listOtherArcs(removed []ArcIndex) []Arc {
	return g.selectArcs(g.listOtherIndexes(removed))
}

func (g *Graph) selectArcs(indexes []ArcIndex) []Arc {
	return column.Map(indexes, func(index ArcIndex) Arc { return g.Arcs[index] })
}

func (g *Graph) markArcs(indexes []ArcIndex) []bool {
	isMarked := make([]bool, len(g.Arcs))
	for _, index := range indexes {
		isMarked[index] = true
	}
	return isMarked
}

func (g *Graph) listOtherIndexes(removed []ArcIndex) []ArcIndex {
	isRemoved, indexes := g.markArcs(removed), make([]ArcIndex, 0, len(g.Arcs))
	for index := range ArcIndex(len(g.Arcs)) {
		if !isRemoved[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// shortenPaths replaces a minimal set of feedback arcs by one that leaves shorter paths, if it finds one.
// It also removes each arc that begins a longest path, and then restores arcs by descending rise in level.
func shortenPaths(g *Graph, feedback []ArcIndex) []ArcIndex {
	paths := measurePaths(g.CountVertices(), g.listOtherArcs(feedback))
	candidates := slices.Clone(feedback)
	for index, arc := range g.Arcs {
		if !arc.Fixed && paths.heights[arc.From] == paths.heights[arc.To]+1 {
			candidates = append(candidates, ArcIndex(index))
		}
	}
	kept := g.listOtherArcs(candidates)
	levels := measurePaths(g.CountVertices(), kept).levels
	getRise := func(index ArcIndex) int { return levels[g.Arcs[index].To] - levels[g.Arcs[index].From] }
	slices.SortStableFunc(candidates, func(a, b ArcIndex) int { return cmp.Compare(getRise(b), getRise(a)) })
	other := restoreCandidates(g, kept, candidates)
	if measurePaths(g.CountVertices(), g.listOtherArcs(other)).totalHeight < paths.totalHeight {
		return other
	}
	return feedback
}
