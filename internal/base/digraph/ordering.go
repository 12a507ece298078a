package digraph

import (
	"cmp"
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
)

func (g *Graph) listFixedArcs() []Arc {
	return slices.DeleteFunc(slices.Clone(g.Arcs), func(arc Arc) bool { return !arc.Fixed })
}

// orderByFixedArcs returns a vertex order in which every Fixed arc points forward, and the levels by those arcs.
func orderByFixedArcs(g *Graph) (order []Vertex, levels []int) {
	paths := measurePaths(g.CountVertices(), g.listFixedArcs())
	return paths.order, paths.levels
}

const (
	// siftPassCount trades time for fewer feedback arcs; see journal/cycle-breaking.md.
	siftPassCount = 8
	// arcWeight is the cost of a backward arc between equal levels. It is 1 more towards a higher level, and 1 less towards a lower.
	arcWeight = 4
	// keySpacing leaves unused sort keys between vertices, so that a move renumbers no other.
	keySpacing = 1 << 30
)

// crossing is the change in the weight of backward arcs when a vertex moves from before key to after it.
type crossing struct {
	key    int64
	change int
}

// computeFanInShare returns, in 256ths, how much of the fan-in of an arc's two ends belongs to its To. Of two
// opposite arcs, the one with the smaller share lengthens more paths.
func computeFanInShare(reversed *Graph, arc Arc) int {
	const priorCount = 2
	from, to := len(reversed.ListOutgoing(arc.From))+priorCount, len(reversed.ListOutgoing(arc.To))+priorCount
	return 256 * to / (from + to)
}

// siftVertices improves order in place. Each vertex moves to the position with the least weight of backward
// arcs between its Fixed predecessors and its Fixed successors.
func siftVertices(g *Graph, order []Vertex, levels []int) {
	reversed := g.Reverse()
	weights := column.Map(g.Arcs, func(arc Arc) int {
		return (arcWeight + cmp.Compare(levels[arc.To], levels[arc.From])) * computeFanInShare(reversed, arc)
	})
	keys := make([]int64, len(order))
	var crossings []crossing
	for range siftPassCount {
		for position, vertex := range order {
			keys[vertex] = int64(position+1) * keySpacing
		}
		for _, vertex := range order {
			lower, upper := int64(0), int64(len(order)+1)*keySpacing
			crossings = crossings[:0]
			for _, index := range g.ListOutgoing(vertex) {
				if arc := g.Arcs[index]; arc.Fixed {
					upper = min(upper, keys[arc.To])
				} else if arc.To != vertex {
					crossings = append(crossings, crossing{keys[arc.To], weights[index]})
				}
			}
			for _, index := range reversed.ListOutgoing(vertex) {
				if arc := g.Arcs[index]; arc.Fixed {
					lower = max(lower, keys[arc.From])
				} else if arc.From != vertex {
					crossings = append(crossings, crossing{keys[arc.From], -weights[index]})
				}
			}
			keys[vertex] = chooseKey(crossings, lower, upper, keys[vertex])
		}
		slices.SortFunc(order, func(a, b Vertex) int { return cmp.Or(cmp.Compare(keys[a], keys[b]), cmp.Compare(a, b)) })
	}
}

// chooseKey returns the midpoint of the cheapest interval between lower and upper, or current if no
// interval has an unused key. It overwrites crossings.
func chooseKey(crossings []crossing, lower, upper, current int64) int64 {
	crossings = slices.DeleteFunc(crossings, func(c crossing) bool { return c.key <= lower || c.key >= upper })
	slices.SortFunc(crossings, func(a, b crossing) int { return cmp.Compare(a.key, b.key) })
	bestKey, bestCost, cost := current, math.MaxInt, 0
	for _, next := range append(crossings, crossing{key: upper}) {
		if cost < bestCost && next.key-lower > 1 {
			bestKey, bestCost = lower+(next.key-lower)/2, cost
		}
		lower, cost = next.key, cost+next.change
	}
	return bestKey
}
