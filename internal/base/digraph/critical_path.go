package digraph

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
)

// timing describes the longest paths of an acyclic graph whose vertices have lengths.
type timing struct {
	order []Vertex // topological
	// By vertex, its own length included: the longest path from it, and the longest path to it.
	from, to []float64
	longest  float64
}

func measureTiming(arcs []Arc, lengths []float64) timing {
	g, t := New(len(lengths), arcs), timing{from: slices.Clone(lengths), to: slices.Clone(lengths)}
	t.order, _ = g.SortTopologically()
	for _, vertex := range t.order {
		for _, successor := range g.ListSuccessors(vertex) {
			t.to[successor] = max(t.to[successor], t.to[vertex]+lengths[successor])
		}
	}
	for _, vertex := range slices.Backward(t.order) {
		for _, successor := range g.ListSuccessors(vertex) {
			t.from[vertex] = max(t.from[vertex], t.from[successor]+lengths[vertex])
		}
		t.longest = max(t.longest, t.from[vertex])
	}
	return t
}

// computeCost adds the mean path to the longest. Lengths are estimates, so any long path may prove to be the longest.
func (t timing) computeCost() (cost float64) {
	for _, length := range t.from {
		cost += length / float64(len(t.from))
	}
	return cost + t.longest
}

// listCyclicArcs returns the arcs, except Fixed ones, that lie on a cycle.
func (g *Graph) listCyclicArcs() []ArcIndex {
	roots := g.findComponentRoots()
	return slices.DeleteFunc(g.listOtherIndexes(nil), func(index ArcIndex) bool {
		arc := g.Arcs[index]
		return arc.Fixed || roots[arc.From] != roots[arc.To]
	})
}

// FindCriticalArcs returns further arcs to remove beside feedback, so that the longest path by the lengths of its
// vertices is as short as without any arc that lies on a cycle and is not Fixed. Restoring any one of them lengthens it.
func (g *Graph) FindCriticalArcs(feedback []ArcIndex, lengths []float64) []ArcIndex {
	return g.findLateArcs(feedback, lengths, 0)
}

// findLateArcs is FindCriticalArcs for a longest path that keeps keptRatio of its excess over the shortest possible.
func (g *Graph) findLateArcs(feedback []ArcIndex, lengths []float64, keptRatio float64) (late []ArcIndex) {
	const roundingMargin = 1 + 1e-9
	cyclic := g.listCyclicArcs()
	present, shortest := measureTiming(g.listOtherArcs(feedback), lengths), measureTiming(g.listOtherArcs(cyclic), lengths)
	limit := roundingMargin * (shortest.longest + keptRatio*(present.longest-shortest.longest))
	isCyclic, isRemoved := g.markArcs(cyclic), g.markArcs(feedback)
	from := slices.Clone(lengths)
	for _, vertex := range slices.Backward(present.order) {
		for _, index := range g.ListOutgoing(vertex) {
			switch length := from[g.Arcs[index].To]; {
			case isRemoved[index]:
			case isCyclic[index] && shortest.to[vertex]+length > limit:
				late = append(late, index)
			default:
				from[vertex] = max(from[vertex], lengths[vertex]+length)
			}
		}
	}
	return late
}

// journal/cycle-breaking.md has the measurements behind these values.
var keptRatios = []float64{0, 0.5, 0.8, 0.5, 0.9, 0.8}

// minGainRatio is the least gain for which lengths, which may be wrong, overrule the structure of the graph.
const minGainRatio = 0.01

// ShortenCriticalPath returns a minimal set of feedback arcs that leaves shorter paths than the minimal set feedback,
// by the lengths of their vertices, or else feedback. Each round removes the arcs that make the longest paths, and
// then restores every arc that closes no cycle, beginning with those that make the shortest.
func (g *Graph) ShortenCriticalPath(feedback []ArcIndex, lengths []float64) []ArcIndex {
	if len(feedback) == 0 {
		return feedback
	}
	cost := measureTiming(g.listOtherArcs(feedback), lengths).computeCost()
	roundCount := min(len(keptRatios), 4*maxArcVisits/(len(g.Arcs)*(2+len(feedback)/batchSize)))
	for _, keptRatio := range keptRatios[:roundCount] {
		candidates := slices.Concat(feedback, g.findLateArcs(feedback, lengths, keptRatio))
		if len(candidates) == len(feedback) {
			break
		}
		kept := g.listOtherArcs(candidates)
		paths := measureTiming(kept, lengths)
		through := column.Map(g.Arcs, func(arc Arc) float64 { return paths.to[arc.From] + paths.from[arc.To] })
		slices.SortStableFunc(candidates, func(a, b ArcIndex) int { return cmp.Compare(through[a], through[b]) })
		other := restoreCandidates(g, kept, candidates)
		if otherCost := measureTiming(g.listOtherArcs(other), lengths).computeCost(); otherCost < (1-minGainRatio)*cost {
			feedback, cost = other, otherCost
		}
	}
	return feedback
}
