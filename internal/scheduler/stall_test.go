package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

const overdueTime = 30*time.Second + overdueMargin

func TestHungStartGetsASecondOnlyIfNoOtherServiceNeedsTheLimit(t *testing.T) {
	runWithEachPolicy(t, `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: 2}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: hung, min_ready: 1, machines: [m1, m1, m1]}
  - {name: dependent, depends_on: [hung], machines: [m1]}
  - {name: late, start_estimate: 1h, machines: [m2]}
  - {name: unrelated, depends_on: [late], machines: [m1]}`, func(l *testLeader) {
		l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{1}})
		l.advanceTime(overdueTime + barrierTimeout)
		l.expectStarting(startCounts{"hung": 1})
		l.bootMachine(1)
		l.expectStarting(startCounts{"hung": 1, "late": 1})
		l.reportStarts("late", region.PhaseRunning)
		l.advanceTime(barrierTimeout)
		l.expectStarting(startCounts{"hung": 1, "unrelated": 1})
		l.reportStarts("unrelated", region.PhaseRunning)
		l.expectStarting(startCounts{"hung": 2})
	})
}

func TestHungServiceKeepsToItsShareOnlyIfAnUnrelatedOneHasYetToStart(t *testing.T) {
	for dependency, expectedCount := range map[string]int{"dark": 3, "hung": 4} {
		l := newTestLeader(t, PolicyDefault, `
domains: [{name: site, budget_watts: 4}, {name: other, budget_watts: 4}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: other}]
services:
  - {name: hung, machines: `+repeatMachine(8)+`}
  - {name: dark, machines: [m2]}
  - {name: later, depends_on: [`+dependency+`], machines: [m1]}`)
		l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{1}})
		l.advanceTime(3 * overdueTime)
		l.expectStarting(startCounts{"hung": expectedCount})
	}
}

func TestFenceReleasesTheReservationOfItsMachineUntilItReturns(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, `
domains: [{name: site, budget_watts: 10}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: large, start_watts: 10, run_watts: 1, machines: [m2]}
  - {name: small, start_watts: 2, run_watts: 2, max_attempts: 1, machines: [m1]}`)
	l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{1}})
	l.expectStarting(startCounts{})
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{
		{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine, ID: 1}, ObservedIndex: l.state.Index()},
	}})
	l.expectStarting(startCounts{"small": 1})
	l.reportStarts("small", region.PhaseExited)
	l.bootMachine(1)
	l.expectStarting(startCounts{"large": 1})
}

func TestFreeStartGoesToALowerRankIfTheBestQueuedInstanceIsBlocked(t *testing.T) {
	l := newTestLeader(t, PolicyCriticalPath, threeSerialMachines+`services:
  - {name: first, start_estimate: 40s, machines: [m1]}
  - {name: other, start_estimate: 40s, machines: [m2]}
  - {name: serial, start_estimate: 30s, max_starts: 1, machines: [m1, m2]}
  - {name: last, start_estimate: 10s, machines: [m1]}`)
	l.expectStarting(startCounts{"first": 1, "other": 1})
	l.reportStarts("other", region.PhaseRunning)
	l.expectStarting(startCounts{"first": 1, "serial": 1})
	l.reportStarts("first", region.PhaseRunning)
	l.expectStarting(startCounts{"last": 1, "serial": 1})
}

func TestForcedRetryOfAWaitingMemberLetsItsDependencyRestart(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: base, start_watts: 800, machines: [m2]}
  - {name: group, start_together: true, start_watts: 400, depends_on: [base], machines: [m1, m2]}`)
	l.expectStarting(startCounts{"base": 1})
	l.reportStarts("base", region.PhaseRunning)
	l.expectStarting(startCounts{"group": 2})
	l.bootMachine(1)
	l.expectStarting(startCounts{"group": 1})
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionRetry, Target: target.Target{Kind: target.Service, ID: 1}, IsForced: true}}})
	l.reportStarts("group", region.PhaseExited)
	l.expectStarting(startCounts{"base": 1})
}

// web/0 fits only ahead of auth, and cannot start while its replacement runs.
func TestInstanceThatMustNotRunBesideItsReplacementReservesNoSurge(t *testing.T) {
	buildManifest := func(policy string) string {
		return hundredWatts + `services:
  - {name: web, replace: ` + policy + `, start_watts: 60, run_watts: 5, machines: [m1]}
  - {name: db, start_estimate: 1h, machines: [m5]}
  - {name: auth, depends_on: [db], start_watts: 38, run_watts: 38, machines: [m5]}`
	}
	for _, policy := range []string{"after_fence", "never"} {
		t.Run(policy, func(t *testing.T) {
			l := newTestLeader(t, PolicyDefault, buildManifest("always"))
			l.fenceMachine(0)
			l.expectReplacements("web/20000000 m2 starting")
			l.reportReplacements(region.PhaseRunning)
			l.changePlan(buildManifest(policy))
			l.bootMachine(0)
			l.expectStarting(startCounts{"db": 1})
			l.reportStarts("db", region.PhaseRunning)
			l.expectStarting(startCounts{"auth": 1})
			l.reportStarts("auth", region.PhaseExited)
			l.reportReplacements(region.PhaseExitedAfterReady)
			l.advanceTime(3 * time.Second)
			if phase := l.state.GetInstance(0).Phase; phase != region.PhaseStarting {
				t.Errorf("web/0 is %s after the exit of its replacement, expected starting", phase)
			}
		})
	}
}
