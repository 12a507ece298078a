package planning

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
)

func TestRecordedDurationsStartAnUnderestimatedServiceFirst(t *testing.T) {
	// The domain of m2 holds two of these starts.
	config := simulation.NewConfig(historytest.LoadRegion(t, `{name: slow, start_estimate: 1s, start_watts: 40, machines: [m2]},
		{name: a, start_watts: 40, machines: [m2]}, {name: b, start_watts: 40, machines: [m2]}`, ""))
	config.Scenario.Starts[0][0].Duration = time.Minute
	for isRecorded, expected := range map[bool]float64{false: 90, true: 60} {
		result, _ := runOrFail(t, config, Options{RecordedDurations: isRecorded})
		if actual := *result.ServingSeconds; actual < expected || actual > expected+5 {
			t.Errorf("serving_seconds with RecordedDurations %v = %v, expected about %v", isRecorded, actual, expected)
		}
	}
}
