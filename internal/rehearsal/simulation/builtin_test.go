package simulation

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/builtin"
)

// The drill of this region cannot require it, because its time until the first start depends on the host.
func TestBuiltinScenarioKillsTheLeaderBetweenStarts(t *testing.T) {
	declared, played, err := builtin.Load()
	if err != nil {
		t.Fatal(err)
	}
	var kinds []history.Kind
	config := NewConfig(declared, played)
	config.Recorder = func(event history.Event) {
		if event.Kind == history.ProcessStart || event.Kind == history.NodeFaultBegin {
			kinds = append(kinds, event.Kind)
		}
	}
	runTraced(t, config)
	if index := slices.Index(kinds, history.NodeFaultBegin); index <= 0 || index >= 285 {
		t.Errorf("the leader was killed after %d of %d starts, expected some before and some after", index, len(kinds)-1)
	}
}
