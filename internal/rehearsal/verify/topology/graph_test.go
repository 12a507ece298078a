package topology

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/manifest"
)

// P4.
func TestCycleThroughOrchestrator(t *testing.T) {
	declared, _ := historytest.LoadRegion(t, `{name: dns, depends_on: [config, base]}, {name: config, depends_on: [orchestrator]},
		{name: base}, {name: web, depends_on: [config]}, {name: solo, depends_on: [orchestrator]}`, "")
	declared.Orchestrator.DependsOn = []manifest.Dependency{{Service: 0}, {Service: 4, Soft: true}}
	actual := newGraph(declared)
	if expected := []bool{true, true, false, false, false}; !slices.Equal(actual.Refused, expected) {
		t.Errorf("Refused = %v, expected %v", actual.Refused, expected)
	}
	if expected := []bool{true, true, false, true, false}; !slices.Equal(actual.Excluded, expected) {
		t.Errorf("Excluded = %v, expected %v", actual.Excluded, expected)
	}
}
