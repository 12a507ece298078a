package digraph

import (
	"fmt"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// The alternatives to FindFeedbackArcs that journal/cycle-breaking.md compares.

// breakBySearchPerArc adds the arcs in input order, each after a depth-first search.
func breakBySearchPerArc(g *Graph) (feedback []ArcIndex) {
	successors := make([][]Vertex, g.CountVertices())
	for _, arc := range g.Arcs {
		if arc.Fixed {
			successors[arc.From] = append(successors[arc.From], arc.To)
		}
	}
	lastSearches := slices.Repeat([]int{-1}, len(successors))
	var stack []Vertex
	for index, arc := range g.Arcs {
		if arc.Fixed {
			continue
		}
		stack, lastSearches[arc.To] = append(stack[:0], arc.To), index
		for len(stack) > 0 && lastSearches[arc.From] != index {
			vertex := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			for _, successor := range successors[vertex] {
				if lastSearches[successor] != index {
					stack, lastSearches[successor] = append(stack, successor), index
				}
			}
		}
		if lastSearches[arc.From] == index {
			feedback = append(feedback, ArcIndex(index))
		} else {
			successors[arc.From] = append(successors[arc.From], arc.To)
		}
	}
	return feedback
}

func breakByFixedOrder(g *Graph) []ArcIndex {
	order, _ := orderByFixedArcs(g)
	return restoreArcs(g, order)
}

func BenchmarkFeedbackArcs(b *testing.B) {
	algorithms := []struct {
		name        string
		breakCycles func(*Graph) []ArcIndex
	}{
		{"search", breakBySearchPerArc}, {"fixed", breakByFixedOrder}, {"sifted", (*Graph).FindFeedbackArcs},
	}
	for _, scale := range []int{1, 5} {
		for _, mix := range []struct{ backwardPercent, fixedQuarters int }{{2, 3}, {20, 3}, {2, 0}} {
			g := generateLayeredGraph(18_000*scale, 150_000*scale, float64(mix.backwardPercent)/100, mix.fixedQuarters)
			largest := slices.MaxFunc(g.FindCyclicComponents(), func(a, b Component) int { return len(a.Arcs) - len(b.Arcs) })
			for _, algorithm := range algorithms {
				name := fmt.Sprintf("scale=%d/backward=%d,fixed=%d/%s", scale, mix.backwardPercent, 25*mix.fixedQuarters, algorithm.name)
				b.Run(name, func(b *testing.B) {
					var feedback []ArcIndex
					inputtest.MeasureCPUTime(b, func() {
						feedback = algorithm.breakCycles(largest.Graph)
					})
					b.ReportMetric(float64(len(feedback)), "broken")
					b.ReportMetric(float64(largest.CountVertices()), "vertices")
				})
			}
		}
	}
}
