package plan

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// computeCriticalPath is the oracle's longest chain of durations along acyclic edges.
func computeCriticalPath(edges []Edge, durations []time.Duration) time.Duration {
	ready := slices.Clone(durations)
	for range durations {
		for _, edge := range edges {
			ready[edge.From] = max(ready[edge.From], ready[edge.To]+durations[edge.From])
		}
	}
	return slices.Max(append(ready, 0))
}

func drawDurations(t *rapid.T, declared *manifest.Manifest) (durations []time.Duration) {
	for id := range declared.Services {
		declared.Services[id].MaxStarts = 0
		durations = append(durations, time.Duration(rapid.IntRange(1, 100).Draw(t, "seconds"))*time.Second)
	}
	return durations
}

func TestDurationsChooseTheBrokenEdge(t *testing.T) {
	// a and b wait for each other, and each has one hard dependent. Whichever has the slower dependent must go first.
	declared := &manifest.Manifest{Services: []manifest.Service{
		{Name: "a", DependsOn: []manifest.Dependency{{Service: 1, Soft: true}}},
		{Name: "b", DependsOn: []manifest.Dependency{{Service: 0, Soft: true}}},
		{Name: "above-a", DependsOn: []manifest.Dependency{{Service: 0}}},
		{Name: "above-b", DependsOn: []manifest.Dependency{{Service: 1}}},
	}}
	for first := range region.ServiceID(2) {
		durations := slices.Repeat([]time.Duration{time.Minute}, 4)
		durations[2+first] = time.Hour
		expected := []Edge{{From: first, To: 1 - first, Soft: true}}
		if actual := CompileWithDurations(declared, durations).BrokenEdges; !slices.Equal(actual, expected) {
			t.Errorf("durations %v: broken edges = %v, expected %v", durations, actual, expected)
		}
	}
}

func TestBreakFastestBreaksOnlyCyclicEdgesThatLengthenTheCriticalPath(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		declared := drawCyclicManifest(t)
		durations := drawDurations(t, declared)
		minimal := CompileWithDurations(declared, durations)
		declared.Orchestrator.BreakCycles = manifest.BreakFastest
		fastest := CompileWithDurations(declared, durations)

		all := slices.DeleteFunc(slices.Concat(minimal.Edges, minimal.BrokenEdges), func(edge Edge) bool { return edge.From == orchestrator })
		required := slices.DeleteFunc(slices.Clone(all), func(edge Edge) bool { return edge.Soft && hasPath(all, edge.To, edge.From) })
		expected := computeCriticalPath(required, durations)
		if actual := computeCriticalPath(fastest.Edges, durations); actual != expected {
			t.Fatalf("critical path = %v, expected %v", actual, expected)
		}
		for _, edge := range fastest.BrokenEdges {
			if slices.Contains(minimal.BrokenEdges, edge) {
				continue
			}
			isNeeded := !slices.Contains(required, edge) && computeCriticalPath(append(slices.Clone(fastest.Edges), edge), durations) > expected
			if !isNeeded {
				t.Fatalf("edge %+v is broken, but is hard, lies on no cycle or lengthens nothing", edge)
			}
		}
	})
}

func TestBreakCyclesAgainEqualsCompilingWithTheDurations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		declared := drawCyclicManifest(t)
		declared.Orchestrator.BreakCycles = manifest.CycleBreaking(rapid.IntRange(0, 1).Draw(t, "break_cycles"))
		durations := drawDurations(t, declared)
		actual, err := Decode(Compile(declared).Encode())
		if err != nil {
			t.Fatal(err)
		}
		actual.BreakCyclesAgain(durations)
		if expected := CompileWithDurations(declared, durations); !slices.Equal(actual.BrokenEdges, expected.BrokenEdges) || !slices.Equal(actual.Edges, expected.Edges) {
			t.Fatalf("broken edges = %v, expected %v", actual.BrokenEdges, expected.BrokenEdges)
		}
	})
}
