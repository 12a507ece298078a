package digraph

import (
	"cmp"
	"slices"
)

// FindFeedbackArcs returns, in ascending order, a minimal set of arcs whose removal leaves no
// cycle: restoring any one of them closes a cycle. The Fixed arcs must form no cycle. The minimum
// set is NP-hard, so the size is heuristic; journal/cycle-breaking.md compares the alternatives.
func (g *Graph) FindFeedbackArcs() []ArcIndex {
	feedback := findForcedArcs(g)
	indexes := g.listOtherIndexes(feedback)
	for _, local := range chooseFeedbackArcs(New(g.CountVertices(), g.selectArcs(indexes))) {
		feedback = append(feedback, indexes[local])
	}
	slices.Sort(feedback)
	return feedback
}

// findForcedArcs returns the arcs that close a cycle with Fixed arcs alone. They are in every feedback
// set, and would only mislead the choice of the others.
func findForcedArcs(g *Graph) []ArcIndex {
	fixed := New(g.CountVertices(), g.listFixedArcs())
	heights := measurePaths(g.CountVertices(), fixed.Arcs).heights
	forced, _ := splitCandidates(g, fixed, slices.DeleteFunc(g.listOtherIndexes(nil), func(index ArcIndex) bool {
		return heights[g.Arcs[index].From] >= heights[g.Arcs[index].To]
	}))
	return forced
}

// chooseFeedbackArcs solves all components together, because most paths through one begin outside it.
func chooseFeedbackArcs(g *Graph) []ArcIndex {
	if _, acyclic := g.SortTopologically(); acyclic {
		return nil
	}
	order, levels := orderByFixedArcs(g)
	siftVertices(g, order, levels)
	return exchangeCostlyArcs(g, shortenPaths(g, restoreArcs(g, order)))
}

// batchWords makes a batchMask one cache line.
const (
	batchWords = 8
	batchSize  = 64 * batchWords
)

// batchMask has one bit for each candidate arc of a batch.
type batchMask [batchWords]uint64

func (m *batchMask) setBit(bit int)      { m[bit/64] |= 1 << (bit % 64) }
func (m *batchMask) hasBit(bit int) bool { return m[bit/64]&(1<<(bit%64)) != 0 }

func (m *batchMask) addMask(other *batchMask) {
	for word := range m {
		m[word] |= other[word]
	}
}

// restoreArcs keeps the arcs that point forward in order, then each backward arc that closes no
// cycle with the kept arcs, shortest first. It returns the other arcs.
func restoreArcs(g *Graph, order []Vertex) []ArcIndex {
	positions := make([]int, len(order))
	for position, vertex := range order {
		positions[vertex] = position
	}
	getSpan := func(index ArcIndex) int { return positions[g.Arcs[index].From] - positions[g.Arcs[index].To] }
	var kept []Arc
	var candidates []ArcIndex
	for index, arc := range g.Arcs {
		if getSpan(ArcIndex(index)) < 0 {
			kept = append(kept, arc)
		} else {
			candidates = append(candidates, ArcIndex(index))
		}
	}
	slices.SortStableFunc(candidates, func(a, b ArcIndex) int { return cmp.Compare(getSpan(a), getSpan(b)) })
	return restoreCandidates(g, kept, candidates)
}

// restoreCandidates adds to the acyclic arcs in kept each candidate, in order, that closes no cycle. It
// returns the other candidates, sorted. One traversal of the graph decides batchSize of them.
func restoreCandidates(g *Graph, kept []Arc, candidates []ArcIndex) (feedback []ArcIndex) {
	if len(candidates) > g.CountVertices() {
		feedback, candidates = splitCandidates(g, New(g.CountVertices(), kept), candidates)
	}
	// Bit i of reachedBy[v] says that kept arcs lead from the To of candidate i to v.
	reachedBy := make([]batchMask, g.CountVertices())
	for batch := range slices.Chunk(candidates, batchSize) {
		clear(reachedBy)
		for bit, index := range batch {
			reachedBy[g.Arcs[index].To].setBit(bit)
		}
		keptGraph := New(g.CountVertices(), kept)
		order, _ := keptGraph.SortTopologically()
		propagateMasks(keptGraph, order, reachedBy)
		for bit, index := range batch {
			predecessors := &reachedBy[g.Arcs[index].From]
			if predecessors.hasBit(bit) {
				feedback = append(feedback, index)
				continue
			}
			kept = append(kept, g.Arcs[index])
			// Only the From vertices of the remaining candidates are read again.
			for _, later := range batch[bit+1:] {
				if mask := &reachedBy[g.Arcs[later].From]; mask.hasBit(bit) {
					mask.addMask(predecessors)
				}
			}
		}
	}
	slices.Sort(feedback)
	return feedback
}

// splitCandidates returns the candidates that close a cycle with kept alone, and the others in their order.
// One traversal decides all arcs to batchSize vertices, so a dense graph takes no quadratic time.
func splitCandidates(g, kept *Graph, candidates []ArcIndex) (closing, others []ArcIndex) {
	reachedBy := make([]batchMask, g.CountVertices())
	order, _ := kept.SortTopologically()
	// Arc i of this graph is candidate i, reversed.
	byTarget := New(g.CountVertices(), g.selectArcs(candidates)).Reverse()
	// Targets that are adjacent in order share a batch, so that its traversal skips all vertices before them.
	targets := slices.DeleteFunc(slices.Clone(order), func(vertex Vertex) bool { return len(byTarget.ListOutgoing(vertex)) == 0 })
	closesCycle := make([]bool, len(candidates))
	for batch := range slices.Chunk(targets, batchSize) {
		clear(reachedBy)
		for bit, target := range batch {
			reachedBy[target].setBit(bit)
		}
		propagateMasks(kept, order[slices.Index(order, batch[0]):], reachedBy)
		for bit, target := range batch {
			for _, position := range byTarget.ListOutgoing(target) {
				closesCycle[position] = reachedBy[byTarget.Arcs[position].To].hasBit(bit)
			}
		}
	}
	for position, index := range candidates {
		if closesCycle[position] {
			closing = append(closing, index)
		} else {
			others = append(others, index)
		}
	}
	return closing, others
}

// propagateMasks adds the mask of each vertex of order, which is topological, to all that it reaches.
func propagateMasks(g *Graph, order []Vertex, masks []batchMask) {
	for _, vertex := range order {
		if mask := &masks[vertex]; *mask != (batchMask{}) {
			for _, successor := range g.ListSuccessors(vertex) {
				masks[successor].addMask(mask)
			}
		}
	}
}
