package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const fiveMachines = `domains: [{name: site, budget_watts: 1000}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site}
  - {name: m3, address: 127.1.0.3, domain: site}
  - {name: m4, address: 127.1.0.4, domain: site}
  - {name: m5, address: 127.1.0.5, domain: site, pool: gpu}
`

// expectReplacements runs passes for 5 s, and compares each replacement's "NAME MACHINE PHASE". It also requires
// that a snapshot restores the same ready set and draw.
func (l *testLeader) expectReplacements(expected ...string) {
	l.t.Helper()
	l.advanceTime(5 * time.Second)
	var actual []string
	for _, id := range l.state.ListReplacements() {
		actual = append(actual, fmt.Sprint(l.plan.FormatInstance(id), " ", l.plan.Machines[l.state.GetPlacement(id).Machine].Name, " ", l.state.GetInstance(id).Phase))
	}
	if !slices.Equal(actual, expected) {
		l.t.Fatalf("replacements at %v: %q, expected %q", l.now.Sub(0), actual, expected)
	}
	restored, err := ledger.RestoreState(l.plan, l.state.CaptureSnapshot().Encode())
	if err != nil || !restored.ReadySet().Equal(l.state.ReadySet()) || restored.GetDraw(0) != l.state.GetDraw(0) {
		l.t.Fatalf("the snapshot differs from the state, or has the error %v", err)
	}
}

func (l *testLeader) reportReplacements(phase region.Phase) {
	for _, id := range l.state.ListReplacements() {
		l.reportInstance(id, phase)
	}
}

func (l *testLeader) suspendMachines(machines ...region.MachineID) {
	l.applyBatch(ledger.Batch{Suspensions: machines})
}

func (l *testLeader) applyControl(action ledger.Action, kind target.Kind, id uint32) {
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: action, Target: target.Target{Kind: kind, ID: id}, ObservedIndex: l.state.Index()}}})
}

func TestFewestReplacementsAreCreatedBeforeTheGateOpens(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: db, start_estimate: 1h, machines: [m2]}
  - {name: web, replace: always, depends_on: [db], min_ready: 2, port: 80, machines: [m1, m2]}
  - {name: spare, replace: always, machines: [m1, m2]}
  - {name: rival, port: 80, machines: [m3]}
  - {name: app, depends_on: [web], machines: [m2]}`)
	l.suspendMachines(0)
	l.advanceTime(time.Second)
	l.reportStarts("spare", region.PhaseRunning)
	l.reportStarts("rival", region.PhaseRunning)
	l.advanceTime(9 * time.Minute)
	l.expectReplacements()
	l.advanceTime(time.Minute)
	l.expectReplacements("web/20000000 m4 idle") // m2 and m3 have the port, and m5 is of another pool
	l.reportStarts("db", region.PhaseRunning)
	l.expectReplacements("web/20000000 m4 starting")
	l.reportStarts("web", region.PhaseRunning)
	l.expectStarting(startCounts{})
	l.reportReplacements(region.PhaseRunning)
	l.expectStarting(startCounts{"app": 1})

	l.bootMachine(0)
	l.expectReplacements("web/20000000 m4 running")
	l.reportStarts("web", region.PhaseRunning)
	l.reportStarts("spare", region.PhaseRunning)
	l.reportReplacements(region.PhaseExitedAfterReady)
	l.expectReplacements()
}

func TestReplaceAfterRunsOnlyWhileAMajorityIsConfirmed(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services: [{name: web, replace: always, machines: [m1]}]`)
	l.suspendMachines(0, 1, 2)
	l.advanceTime(time.Hour)
	l.bootMachine(1)
	l.advanceTime(9 * time.Minute)
	l.expectReplacements()
	l.advanceTime(time.Minute)
	l.expectReplacements("web/20000000 m2 starting")
	l.bootMachine(1)
	l.advanceTime(time.Second)
	l.expectReplacements("web/20000000 m2 starting")
}

// P3
func TestAfterFenceServiceNeverHasTwoOpenGrants(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services: [{name: cron, replace: after_fence, machines: [m1]}]`)
	l.expectStarting(startCounts{"cron": 1})
	l.suspendMachines(0)
	l.advanceTime(time.Hour)
	l.expectReplacements()
	l.applyControl(ledger.ActionFence, target.Machine, 0)
	l.expectReplacements("cron/20000000 m2 starting")

	l.suspendMachines(1)
	l.advanceTime(time.Hour)
	l.expectReplacements("cron/20000000 m2 starting")
	l.applyControl(ledger.ActionFence, target.Machine, 1)
	l.expectReplacements("cron/20000000 m2 idle", "cron/40000000 m3 starting")

	l.bootMachine(0)
	l.expectStarting(startCounts{})
	l.reportReplacements(region.PhaseExited)
	l.expectStarting(startCounts{"cron": 1})
	l.expectReplacements("cron/20000000 m2 idle")
}

func TestBrokenServiceIsReplacedAtMostTwice(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: single, replace: always, machines: [m1]}
  - {name: pair, replace: always, machines: [m1, m2]}`)
	l.advanceTime(time.Hour)
	l.expectReplacements("single/20000000 m3 starting", "single/40000000 m4 starting")
}

func TestFailingInstanceIsReplacedBesideAReadySibling(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services: [{name: web, replace: always, min_ready: 2, machines: [m1, m2]}]`)
	l.expectStarting(startCounts{"web": 2})
	l.reportInstance(regiontest.FindInstance(l.plan, "web/0"), region.PhaseRunning)
	for range 3 {
		l.expectReplacements()
		l.reportStarts("web", region.PhaseExited)
	}
	l.expectReplacements("web/20000001 m1 starting")
}

// P2
func TestReplacementTakesOnlyThePowerOfLowerPriorities(t *testing.T) {
	for priority, expected := range map[int][]string{1: nil, 3: {"web/20000000 m2 starting"}} {
		l := newTestLeader(t, PolicyDefault, fiveMachines+fmt.Sprintf(`services:
  - {name: web, priority: 1, replace: always, start_watts: 300, run_watts: 300, machines: [m1]}
  - {name: slow, priority: 1, machines: [m3]}
  - {name: late, priority: %d, depends_on: [slow], start_watts: 600, run_watts: 600, machines: [m3]}`, priority))
		l.expectStarting(startCounts{"web": 1, "slow": 1})
		l.suspendMachines(0) // its 300 W stay charged
		l.advanceTime(11 * time.Minute)
		l.expectReplacements(expected...)
	}
}

func TestReplacementAloneWaitsOutASoftDependency(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: metrics, machines: [m1]}
  - {name: web, replace: always, depends_on: [{service: metrics, kind: soft}], machines: [m1]}`)
	l.suspendMachines(0)
	l.advanceTime(11 * time.Minute) // the clock of metrics has run since web/0 began to wait
	l.expectReplacements("web/20000000 m2 starting")
}

func TestStopOrderCoversReplacements(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services: [{name: web, replace: always, machines: [m1]}]`)
	l.suspendMachines(0)
	l.advanceTime(11 * time.Minute)
	l.reportReplacements(region.PhaseRunning)
	l.applyControl(ledger.ActionStop, target.Service, 0)
	if stops := l.state.ListStops(1); len(stops) != 1 {
		t.Fatalf("ListStops(m2) = %v, expected the replacement", stops)
	}
	l.reportReplacements(region.PhaseExitedAfterReady)
	l.advanceTime(time.Minute)
	l.expectReplacements("web/20000000 m2 idle")
	l.applyControl(ledger.ActionStart, target.Service, 0)
	l.expectReplacements("web/20000000 m2 starting")
}

func TestGroupHoldsNothingForAMemberWhosePortIsHeld(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, strings.Replace(fiveMachines, "m3,", "m3, max_starts: 1,", 1)+`services:
  - {name: web, replace: always, port: 80, machines: [m1]}
  - {name: group, priority: 0, start_together: true, min_ready: 2, depends_on: [web], machines: [m2, m3]}
  - {name: other, priority: 4, depends_on: [web], machines: [m3]}`)
	l.suspendMachines(0)
	l.advanceTime(10 * time.Minute)
	l.expectReplacements("web/20000000 m2 starting")
	l.plan.Instances[1].Port = 80 // as a plan change can
	l.reportReplacements(region.PhaseRunning)
	l.expectStarting(startCounts{"other": 1})
}

// small leaves room for app only if app precedes db/1, which the ready record of the lost db/0 seems to permit.
func TestSearchForAnotherOrderCountsNoInstanceOfALostMachine(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: db, min_ready: 1, start_watts: 300, run_watts: 300, machines: [m1, m2]}
  - {name: app, depends_on: [db], start_watts: 350, machines: [m3]}
  - {name: small, start_watts: 100, run_watts: 100, machines: [m4]}`)
	l.applyControl(ledger.ActionPause, target.Region, 0)
	l.adoptStarts(0, 0)
	l.reportInstance(0, region.PhaseRunning)
	l.suspendMachines(0)
	l.advanceTime(11 * time.Minute)
	for name, expected := range map[string]bool{"db/1": true, "small/0": false} {
		if actual := l.isAdmitted(regiontest.FindInstance(l.plan, name)); actual != expected {
			t.Errorf("isAdmitted(%s) = %t, expected %t", name, actual, expected)
		}
	}
}

func TestInstanceBehindAGroupThatCannotFormIsReplaced(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, strings.Replace(fiveMachines, "m1,", "m1, max_starts: 1,", 1)+`services:
  - {name: group, start_together: true, machines: [m1, m1]}
  - {name: web, replace: always, min_ready: 1, depends_on: [{service: group, scope: machine}], machines: [m1, m4]}`)
	l.suspendMachines(3)
	l.advanceTime(11 * time.Minute)
	l.expectReplacements("web/20000001 m2 starting")
}
