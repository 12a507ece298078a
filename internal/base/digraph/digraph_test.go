package digraph

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawGraph(t *rapid.T) *Graph {
	vertexCount := rapid.IntRange(1, 10).Draw(t, "vertex count")
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	var arcs []Arc
	ring := random.Perm(vertexCount)[:random.IntN(vertexCount+1)]
	for index, vertex := range ring {
		arcs = append(arcs, Arc{From: Vertex(vertex), To: Vertex(ring[(index+1)%len(ring)])})
	}
	for range rapid.IntRange(0, 16).Draw(t, "extra arcs") {
		arcs = append(arcs, Arc{From: Vertex(random.IntN(vertexCount)), To: Vertex(random.IntN(vertexCount))})
	}
	return New(vertexCount, arcs)
}

func removeArcs(g *Graph, removed ...ArcIndex) *Graph {
	var arcs []Arc
	for index, arc := range g.Arcs {
		if _, found := slices.BinarySearch(removed, ArcIndex(index)); !found {
			arcs = append(arcs, arc)
		}
	}
	return New(g.CountVertices(), arcs)
}

func hasPath(g *Graph, from, to Vertex) bool { return g.SearchBreadthFirst(from)[to] != NoArc }

func TestFindCyclicComponentsMatchesMutualReachability(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawGraph(t)
		labels := make([]int, g.CountVertices())
		for index, component := range g.FindCyclicComponents() {
			for _, vertex := range component.ParentVertices {
				labels[vertex] = index + 1
			}
		}
		for a := range Vertex(len(labels)) {
			for b := range Vertex(len(labels)) {
				expected, actual := hasPath(g, a, b) && hasPath(g, b, a), labels[a] != 0 && labels[a] == labels[b]
				if expected != actual {
					t.Fatalf("arcs %v: %d and %d share a component = %t, expected %t", g.Arcs, a, b, actual, expected)
				}
			}
		}
	})
}

func TestFindCycleAndCommonArcsMatchOracle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, component := range drawGraph(t).FindCyclicComponents() {
			var expected []ArcIndex
			for index := range ArcIndex(len(component.Arcs)) {
				if _, acyclic := removeArcs(component.Graph, index).SortTopologically(); acyclic {
					expected = append(expected, index)
				}
			}
			for start := range Vertex(component.CountVertices()) {
				cycle := NewCycleFinder(component.Graph).FindCycle(start)
				current, visited := start, map[Vertex]bool{}
				for _, index := range cycle {
					if component.Arcs[index].From != current || visited[current] {
						t.Fatalf("arcs %v: FindCycle(%d) = %v is not a simple path", component.Arcs, start, cycle)
					}
					visited[current], current = true, component.Arcs[index].To
				}
				if len(cycle) == 0 || current != start {
					t.Fatalf("arcs %v: FindCycle(%d) = %v is not closed", component.Arcs, start, cycle)
				}
				if actual := slices.Sorted(slices.Values(component.FindArcsOnAllCycles(cycle))); !slices.Equal(actual, expected) {
					t.Fatalf("arcs %v: FindArcsOnAllCycles(%v) = %v, expected %v", component.Arcs, cycle, actual, expected)
				}
			}
		}
	})
}

// generateLayeredGraph hides an order in shuffled vertex numbers. backwardShare of the arcs point
// against it, and fixedQuarters/4 of the others are Fixed. Fan-in is skewed.
func generateLayeredGraph(vertexCount, arcCount int, backwardShare float64, fixedQuarters int) *Graph {
	random := rand.New(rand.NewPCG(1, 2))
	vertices := random.Perm(vertexCount)
	arcs := make([]Arc, arcCount)
	for index := range arcs {
		upper, fraction := 1+random.IntN(vertexCount-1), random.Float64()
		from, to := Vertex(vertices[upper]), Vertex(vertices[int(float64(upper)*fraction*fraction)])
		arcs[index] = Arc{from, to, random.IntN(4) >= 4-fixedQuarters}
		if random.Float64() < backwardShare {
			arcs[index] = Arc{From: to, To: from}
		}
	}
	return New(vertexCount, arcs)
}

func TestFindFeedbackArcsIsMinimalAcrossBatches(t *testing.T) {
	g := generateLayeredGraph(1000, 8000, 0.35, 3)
	feedback := g.FindFeedbackArcs()
	if len(feedback) < 3*batchSize {
		t.Fatalf("%d feedback arcs, expected at least 3 batches", len(feedback))
	}
	requireMinimalFeedback(t, g, feedback)
}

func requireMinimalFeedback(t *testing.T, g *Graph, feedback []ArcIndex) {
	t.Helper()
	kept := removeArcs(g, feedback...)
	if _, acyclic := kept.SortTopologically(); !acyclic {
		t.Fatal("the kept arcs form a cycle")
	}
	for _, index := range feedback {
		if arc := g.Arcs[index]; arc.Fixed || !hasPath(kept, arc.To, arc.From) {
			t.Fatalf("feedback arc %+v is Fixed or closes no cycle", arc)
		}
	}
}

func TestFindFeedbackArcsKeepsTheOppositeArcThatMakesTheShorterPath(t *testing.T) {
	// A chain of Fixed arcs begins at 0, and a second one ends at 3. Keeping 3 -> 0 would join them.
	arcs := []Arc{
		{From: 3, To: 0}, {From: 0, To: 3},
		{From: 0, To: 1, Fixed: true}, {From: 2, To: 3, Fixed: true}, {From: 1, To: 0}, {From: 3, To: 2},
	}
	rapid.Check(t, func(t *rapid.T) {
		numbering, renumbered := rapid.Permutation([]Vertex{0, 1, 2, 3}).Draw(t, "numbering"), slices.Clone(arcs)
		for index, arc := range arcs {
			renumbered[index].From, renumbered[index].To = numbering[arc.From], numbering[arc.To]
		}
		if actual, expected := New(len(numbering), renumbered).FindFeedbackArcs(), []ArcIndex{0, 4, 5}; !slices.Equal(actual, expected) {
			t.Fatalf("FindFeedbackArcs() = %v, expected %v", actual, expected)
		}
	})
}

func TestExchangeCostlyArcsBreaksTheArcThatLengthensManyPaths(t *testing.T) {
	// Vertex 0 has 10 predecessors outside its component, and a chain of 3 arcs begins at vertex 1.
	arcs := []Arc{{From: 0, To: 1}, {From: 1, To: 0}, {1, 2, true}, {2, 3, true}, {3, 4, true}}
	for vertex := Vertex(5); vertex < 15; vertex++ {
		arcs = append(arcs, Arc{From: vertex, To: 0, Fixed: true})
	}
	if actual, expected := exchangeCostlyArcs(New(15, arcs), []ArcIndex{1}), []ArcIndex{0}; !slices.Equal(actual, expected) {
		t.Errorf("exchangeCostlyArcs() = %v, expected %v", actual, expected)
	}
}

func TestFindFeedbackArcsIsMinimalInSmallLayeredGraphs(t *testing.T) {
	for vertexCount := 10; vertexCount < 200; vertexCount++ {
		g := generateLayeredGraph(vertexCount, 3*vertexCount, 0.2, vertexCount%4)
		requireMinimalFeedback(t, g, g.FindFeedbackArcs())
	}
}
