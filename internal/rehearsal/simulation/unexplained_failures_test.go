package simulation

import (
	"fmt"
	"testing"
)

// The members fail until db is ready, and give no evidence. A late one is left without a quorum for its remaining attempts.
// Once a quorum is ready, too few members have failed for the service to count as failed.
func TestExcusedAttemptsRecoverEveryMemberOfAGroup(t *testing.T) {
	for _, bootSeconds := range []int{0, 15, 40} {
		for maxAttempts := 2; maxAttempts <= 6; maxAttempts++ {
			t.Run(fmt.Sprintf("boot %d, max_attempts %d", bootSeconds, maxAttempts), func(t *testing.T) {
				runTraced(t, loadTables(t, twoMachines+fmt.Sprintf(`services:
- {name: db, machines: [m1], start_estimate: 200s}
- {name: store, machines: [m1, m1, m2], start_together: true, max_attempts: %d}`, maxAttempts),
					tables{"dependencies": "store,db,exit,none", "boot": fmt.Sprint("m2,", bootSeconds)})).expectRecovery(0)
			})
		}
	}
}

// With min_ready 1, the first success already ends the failure of the service. Whether the run checks its
// completion before the next grant depends on the fraction of a second at which that happens.
func TestSuccessOfAnExcusedAttemptExcusesTheSibling(t *testing.T) {
	for milliseconds := 30000; milliseconds < 31000; milliseconds += 10 {
		runTraced(t, loadTables(t, twoMachines+fmt.Sprintf(`services:
- {name: db, machines: [m1], start_estimate: 200s}
- {name: app, machines: [m2, m2], max_attempts: 3, start_estimate: %dms}`, milliseconds), tables{"dependencies": "app,db,exit,none"})).expectRecovery(0)
	}
}

// app/1 succeeds while app has failed, after db has become ready. The manifest is true, so bound_seconds counts every backoff.
func TestSuccessOfASiblingShortensNoBackoff(t *testing.T) {
	run := runTraced(t, loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 10s}
- {name: app, machines: [m1, m2], min_ready: 2, start_estimate: 1s}`, tables{"durations": "app,0,1,6", "boot": "m2,20"}))
	run.expectRecovery(0)
	if !respectsBounds(run.Result) {
		t.Errorf("expected no time below its bound:\n%s", formatResult(run.Result))
	}
}
