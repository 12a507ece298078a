package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

func TestReplacementsThatCrashAfterReadinessAreLimited(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services: [{name: web, replace: always, max_attempts: 1, machines: [m1]}]`)
	launchCount := 0
	for range 20 {
		l.advanceTime(5 * time.Second)
		for _, id := range append(l.state.ListReplacements(), 0) {
			if l.state.GetInstance(id).Phase == region.PhaseStarting {
				launchCount++
				l.reportInstance(id, region.PhaseRunning)
				l.advanceTime(2 * time.Second)
				l.reportInstance(id, region.PhaseExitedEarly)
			}
		}
	}
	if launchCount != 1+maxFailureReplacements {
		t.Errorf("%d launches, expected the original and %d replacements", launchCount, maxFailureReplacements)
	}
}

func TestLostInstanceIsReplacedBesideASiblingThatCannotBecomeReady(t *testing.T) {
	for name, breakSibling := range map[string]func(*testLeader){
		"silent":    func(l *testLeader) { l.suspendMachines(1) },
		"exhausted": func(l *testLeader) { l.reportInstance(1, region.PhaseExited) },
		"stopped": func(l *testLeader) {
			l.applyControl(ledger.ActionStop, target.Instance, 1)
			l.reportInstance(1, region.PhaseExited)
		},
	} {
		l := newTestLeader(t, PolicyDefault, fiveMachines+
			`services: [{name: web, replace: after_fence, min_ready: 1, max_attempts: 1, start_estimate: 1h, machines: [m1, m2]}]`)
		l.expectStarting(startCounts{"web": 2})
		l.suspendMachines(0)
		l.applyControl(ledger.ActionFence, target.Machine, 0)
		l.expectReplacements()
		breakSibling(l)
		l.advanceTime(11 * time.Minute)
		if count := len(l.state.ListReplacements()); count != 1 {
			t.Errorf("%s sibling: %d replacements, expected 1", name, count)
		}
	}
}

func TestRetryClearsTheBackoffOfAReplacement(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services: [{name: web, replace: always, min_ready: 2, machines: [m1, m1]}]`)
	l.suspendMachines(0)
	l.applyControl(ledger.ActionFence, target.Machine, 0)
	for range 6 {
		l.advanceTime(time.Minute)
		l.reportReplacements(region.PhaseExited)
	}
	l.applyControl(ledger.ActionRetry, target.Service, 0)
	l.expectReplacements("web/20000000 m2 starting", "web/20000001 m3 starting")
}
