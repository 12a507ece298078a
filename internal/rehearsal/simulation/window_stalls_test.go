package simulation

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/rehearsal/workload"
)

// runHungStartsAndStragglers gives the hung starts the lowest indexes, so they fill the window after each cut, and the stragglers wait.
func runHungStartsAndStragglers(t *testing.T, stragglerSeconds int) windowRun {
	t.Helper()
	const instanceCount, hungCount = 20, 17
	durations := formatDurations("app-0", hungCount, "never")
	for index := hungCount; index < instanceCount; index++ {
		durations += fmt.Sprintf("app-0,%d,%d;", index, stragglerSeconds)
	}
	services := overloadedServices + formatClients("app", 1, instanceCount, "min_ready: 1, depends_on: [dns]")
	return runWithWindows(t, loadTables(t, services, tables{"durations": durations}))
}

// A straggler of config-store yields its power 4 times, and its last attempt is still progress.
func TestRunOutlastsAStartThatIsPreemptedRepeatedly(t *testing.T) {
	config := newGeneratedConfig(t, workload.Options{Seed: 20, Machines: 92, Instances: 41, Services: 4, Faults: 10})
	config.Seed, config.EmptyLedger = 1182729, true
	run := runTraced(t, config)
	if run.PreemptionCount < 4 || run.HasFindings() {
		t.Fatalf("expected at least 4 preemptions and a full recovery:\n%s", formatResult(run.Result))
	}
}
