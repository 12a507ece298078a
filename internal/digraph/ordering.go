package digraph

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

// orderGreedily returns a vertex order with few backward arcs, none of them Fixed. It is the
// heuristic of Eades, Lin and Smyth, restricted to vertices with no remaining Fixed arc to them.
func orderGreedily(g, reversed *Graph) []Vertex {
	type degrees struct {
		in, fixedIn, out int32
		removed          bool
	}
	remaining := make([]degrees, g.CountVertices())
	countArc := func(arc Arc, change int32) {
		if arc.From == arc.To {
			return
		}
		remaining[arc.From].out += change
		remaining[arc.To].in += change
		if arc.Fixed {
			remaining[arc.To].fixedIn += change
		}
	}
	const ineligible = math.MinInt32
	getScore := func(vertex Vertex) int32 {
		switch degree := remaining[vertex]; {
		case degree.removed:
			return ineligible
		case degree.in == 0 || degree.out == 0:
			return math.MaxInt32
		case degree.fixedIn > 0:
			return ineligible
		default:
			return degree.out - degree.in
		}
	}
	var queue scoreHeap
	enqueueVertex := func(vertex Vertex) {
		if score := getScore(vertex); score != ineligible {
			heap.Push(&queue, scoredVertex{score, vertex})
		}
	}
	for _, arc := range g.Arcs {
		countArc(arc, 1)
	}
	for vertex := range remaining {
		enqueueVertex(Vertex(vertex))
	}

	var prefix, suffix []Vertex
	for len(queue) > 0 {
		best := heap.Pop(&queue).(scoredVertex)
		if best.score != getScore(best.vertex) {
			continue // superseded by a later entry
		}
		if remaining[best.vertex].out == 0 {
			suffix = append(suffix, best.vertex)
		} else {
			prefix = append(prefix, best.vertex)
		}
		remaining[best.vertex].removed = true
		for _, direction := range []*Graph{g, reversed} {
			for _, index := range direction.ListOutgoing(best.vertex) {
				countArc(g.Arcs[index], -1)
				enqueueVertex(direction.Arcs[index].To)
			}
		}
	}
	slices.Reverse(suffix)
	return append(prefix, suffix...)
}

type scoredVertex struct {
	score  int32
	vertex Vertex
}

// scoreHeap yields the highest score first, then the lowest vertex.
type scoreHeap []scoredVertex

func (h scoreHeap) Len() int      { return len(h) }
func (h scoreHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h scoreHeap) Less(i, j int) bool {
	return h[i].score > h[j].score || h[i].score == h[j].score && h[i].vertex < h[j].vertex
}
func (h *scoreHeap) Push(entry any) { *h = append(*h, entry.(scoredVertex)) }
func (h *scoreHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

const (
	// siftPassCount trades time for fewer feedback arcs; see journal/cycle-breaking.md.
	siftPassCount = 8
	// keySpacing leaves unused sort keys between vertices, so that a move renumbers no other.
	keySpacing = 1 << 30
)

// crossing is the change in backward arcs when a vertex moves from before key to after it.
type crossing struct {
	key    int64
	change int
}

// siftVertices improves order in place. Each vertex moves to the position with the fewest backward
// arcs between its Fixed predecessors and its Fixed successors.
func siftVertices(g, reversed *Graph, order []Vertex) {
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
					crossings = append(crossings, crossing{keys[arc.To], 1})
				}
			}
			for _, index := range reversed.ListOutgoing(vertex) {
				if arc := g.Arcs[index]; arc.Fixed {
					lower = max(lower, keys[arc.From])
				} else if arc.From != vertex {
					crossings = append(crossings, crossing{keys[arc.From], -1})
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
