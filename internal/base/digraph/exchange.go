package digraph

import (
	"cmp"
	"slices"
)

// journal/cycle-breaking.md has the measurements behind these values.
const (
	maxExchangeCount = 16
	// maxArcVisits lowers that count in a graph with many feedback arcs, where each exchange takes many traversals.
	maxArcVisits = 8_000_000
	// maxConflictCount bounds the arcs that one exchange reconsiders.
	maxConflictCount = 8 * batchSize
	// minCostRatio is the fraction of the total height below which an arc is not worth an exchange.
	minCostRatio = 0.002
)

// solution is a minimal set of feedback arcs, with the paths that it leaves.
type solution struct {
	pathLengths
	graph      *Graph
	feedback   []ArcIndex
	isFeedback []bool // by arc
	// weights has, by vertex, the number of longest paths through it, with one from each vertex. Ties divide a path.
	weights []float64
	costly  []ArcIndex // the kept arcs that add most to the total height, in descending order
}

func newSolution(g *Graph, feedback []ArcIndex) *solution {
	s := &solution{
		pathLengths: measurePaths(g.CountVertices(), g.listOtherArcs(feedback)),
		graph:       g, feedback: feedback, isFeedback: g.markArcs(feedback), weights: make([]float64, g.CountVertices()),
	}
	costs := map[ArcIndex]float64{}
	var longest []ArcIndex
	for _, vertex := range s.order {
		s.weights[vertex]++
		secondHeight := 0
		longest = longest[:0]
		for _, index := range g.ListOutgoing(vertex) {
			switch height := s.heights[g.Arcs[index].To] + 1; {
			case s.isFeedback[index]:
			case height == s.heights[vertex]:
				longest = append(longest, index)
			default:
				secondHeight = max(secondHeight, height)
			}
		}
		for _, index := range longest {
			s.weights[g.Arcs[index].To] += s.weights[vertex] / float64(len(longest))
		}
		// An arc that adds 1 to the height is what a layered graph consists of.
		cost := s.weights[vertex] * float64(s.heights[vertex]-secondHeight-1)
		if len(longest) == 1 && !g.Arcs[longest[0]].Fixed && cost > minCostRatio*float64(s.totalHeight) {
			s.costly, costs[longest[0]] = append(s.costly, longest[0]), cost
		}
	}
	slices.SortStableFunc(s.costly, func(a, b ArcIndex) int { return cmp.Compare(costs[b], costs[a]) })
	return s
}

// exchangeCostlyArcs tries to make a feedback arc of each kept arc that lengthens many paths. The set stays minimal.
func exchangeCostlyArcs(g *Graph, feedback []ArcIndex) []ArcIndex {
	best, roots := newSolution(g, feedback), g.findComponentRoots()
	var tried []ArcIndex
	for range min(maxExchangeCount, maxArcVisits/(len(g.Arcs)*(2+len(feedback)/batchSize))) {
		position := slices.IndexFunc(best.costly, func(index ArcIndex) bool {
			return roots[g.Arcs[index].From] == roots[g.Arcs[index].To] && !slices.Contains(tried, index)
		})
		if position < 0 {
			break
		}
		tried = append(tried, best.costly[position])
		if other := best.exchangeArc(best.costly[position]); other.totalHeight < best.totalHeight {
			best = other
		}
	}
	return best.feedback
}

// exchangeArc restores a path with which a kept arc closes a cycle, in place of that arc and of any
// other that the path conflicts with. It returns s if that fails.
func (s *solution) exchangeArc(removed ArcIndex) *solution {
	g := s.graph
	path := g.findReturnPath(g.Arcs[removed])
	if len(path) == 0 {
		return s
	}
	others := slices.DeleteFunc(slices.Clone(s.feedback), func(index ArcIndex) bool { return slices.Contains(path, index) })
	indexes := g.listOtherIndexes(append(others, removed))
	candidates := slices.Clone(path)
	for _, component := range New(g.CountVertices(), g.selectArcs(indexes)).FindCyclicComponents() {
		for _, local := range component.ParentArcs {
			if index := indexes[local]; !g.Arcs[index].Fixed && !slices.Contains(path, index) {
				candidates = append(candidates, index)
			}
		}
	}
	if len(candidates) > maxConflictCount {
		return s
	}
	reversed := g.Reverse()
	slices.SortStableFunc(candidates[len(path):], func(a, b ArcIndex) int {
		return cmp.Compare(computeFanInShare(reversed, g.Arcs[b]), computeFanInShare(reversed, g.Arcs[a]))
	})
	candidates = append(candidates, removed)
	replaced := restoreCandidates(g, g.listOtherArcs(slices.Concat(candidates, others)), candidates)
	if !slices.Contains(replaced, removed) {
		return s
	}
	candidates = slices.Concat(replaced, others)
	return newSolution(g, restoreCandidates(g, g.listOtherArcs(candidates), candidates))
}

// findReturnPath returns the arcs, except Fixed ones, of a shortest path from the To of an arc to its From.
func (g *Graph) findReturnPath(closing Arc) (path []ArcIndex) {
	parents := g.SearchBreadthFirst(closing.To)
	for vertex := closing.From; vertex != closing.To && parents[vertex] != NoArc; vertex = g.Arcs[parents[vertex]].From {
		if !g.Arcs[parents[vertex]].Fixed {
			path = append(path, parents[vertex])
		}
	}
	return path
}
