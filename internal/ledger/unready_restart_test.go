package ledger

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

func TestUnreadyTimeoutWaitsForTheRestartedInstance(t *testing.T) {
	const timeout = 10*time.Second + 30*time.Second + restartMargin
	for name, endWait := range map[string]func(testLedger){
		"ready again": func(l testLedger) { l.reportPhase("cache/0", region.PhaseRunning) },
		"overdue":     func(l testLedger) { l.applyBatch(Batch{Time: timeout}) },
		"absent machine": func(l testLedger) {
			l.applyBatch(Batch{Suspensions: []region.MachineID{m1}, Absences: []region.MachineID{m1}})
		},
		"operator's stop": func(l testLedger) {
			l.submitControl(ActionStop, "cache/0")
			l.reportPhase("cache/0", region.PhaseExited)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services: [{name: cache, unready_timeout: 5s, start_estimate: 30s, stop_timeout: 10s, probe: {exec: [/bin/true]}, machines: [m1, m2]}]`)
			expectRestart := func(name string, expected bool) {
				t.Helper()
				l.reportPhase(name, region.PhaseUnreadyTimedOut)
				if actual := l.getRecord(name).IsStopping(); actual != expected {
					t.Fatalf("%s is stopping = %t at %v, expected %t", name, actual, l.Time(), expected)
				}
			}
			for _, name := range []string{"cache/0", "cache/1"} {
				l.startInstance(name)
				l.reportPhase(name, region.PhaseUnready)
			}
			expectRestart("cache/0", true)
			l.grantAgain("cache/0", region.PhaseExitedAfterReady)
			expectRestart("cache/1", false)
			l.grantAgain("cache/0", region.PhaseExited)
			l.applyBatch(Batch{Time: timeout - 1})
			l.restart(l.plan)
			expectRestart("cache/1", false)
			endWait(l)
			expectRestart("cache/1", true)
		})
	}
}
