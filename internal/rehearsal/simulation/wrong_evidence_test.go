package simulation

import (
	"fmt"
	"testing"
)

// dns fails for a cause of its own, after a needless lookup of its dependent. Two failures cost only their backoffs.
func TestCrashAfterANeedlessLookupIsRetried(t *testing.T) {
	for failureCount, maxSeconds := range map[int]float64{1: 35, 2: 50, 5: 600} {
		run := runTraced(t, loadTables(t, twoMachines+`services:
- {name: dns, machines: [m1], start_estimate: 10s}
- {name: metrics, machines: [m2], start_estimate: 10s, depends_on: [dns]}`,
			tables{"dependencies": "dns,metrics,none,", "durations": fmt.Sprint("dns,0,10,", failureCount)}))
		run.expectRecovery(0)
		run.expectObserved()
		if seconds := run.ServingSeconds; seconds == nil || *seconds > maxSeconds {
			t.Errorf("%d failures: expected serving within %v s:\n%s", failureCount, maxSeconds, formatResult(run.Result))
		}
	}
}

// app waits 20 s for db and resumes. The edge is stored when app is late, 20 s before it is ready.
func TestResumedStartOfPriority0IsNotRestarted(t *testing.T) {
	run := runTraced(t, loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 20s}
- {name: app, machines: [m2], start_estimate: 100s, priority: 0}`, tables{"dependencies": "app,db,wait,"}))
	run.expectTimes("ready app/0", 120)
	run.expectRecovery(0)
}

// Each collapse is too short to be diagnosed by itself, because start_timeout ends the starts. Their retries cause the next.
func TestRepeatedShortCollapsesGetAWindow(t *testing.T) {
	runWithWindows(t, loadTables(t, overloadedServices+formatClients("app", 1, 20, "depends_on: [db], start_timeout: 60s, max_attempts: 5"),
		tables{"capacities": "db,5,1.5,10,true"})).expectRecovery(400, "db")
}

// metrics is progressing, so app gets no early trial.
func TestTrialAfterACrashDoesNotWaitForALongEstimate(t *testing.T) {
	run := runTraced(t, loadTables(t, twoMachines+`services:
- {name: app, machines: [m1], start_estimate: 1h}
- {name: metrics, machines: [m2], start_estimate: 30m}`, tables{"dependencies": "app,metrics,none,", "durations": "app,0,10,1"}))
	if starts := run.times["start app/0"]; len(starts) != 2 || starts[1] > 320 {
		t.Errorf("app/0 starts at %v, expected a trial after 5 minutes", starts)
	}
}
