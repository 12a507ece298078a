package scheduler

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const (
	replacedWeb = fiveMachines + "services:\n- {name: web, replace: always, port: 80, machines: [m1]}\n"
	groupOnPort = "- {name: group, start_together: true, port: 80, machines: [m2, m3]}"
)

// newLeaderWithReplacement returns a leader whose web/0 is on the fenced m1, and has a ready replacement on m2.
func newLeaderWithReplacement(t *testing.T) *testLeader {
	l := newTestLeader(t, PolicyDefault, replacedWeb)
	l.fenceMachine(0)
	l.expectReplacements("web/20000000 m2 starting")
	l.reportReplacements(region.PhaseRunning)
	return l
}

func (l *testLeader) changePlan(manifestBody string) {
	l.activatePlan(manifestBody, ledger.PlanActivation{})
}

func (l *testLeader) activatePlan(manifestBody string, activation ledger.PlanActivation) {
	successor := plan.NewSuccessor(l.plan, 1)
	successor.Declare(regiontest.CompilePlan(l.t, manifestBody), true)
	next, err := successor.Build()
	if err != nil {
		l.t.Fatal(err)
	}
	bundle := plan.Bundle{Revision: next.Revision, Plan: next.Encode()}.Encode()
	l.applyBatch(ledger.Batch{PlanChunk: &ledger.PlanChunk{Revision: next.Revision, Size: len(bundle), Data: bundle}})
	activation.Revision = next.Revision
	changes := l.state.Apply(l.state.Index()+1, 1, &ledger.Batch{PlanActivation: &activation})
	if changes.PlanRefusal != nil {
		l.t.Fatal(changes.PlanRefusal)
	}
	timers := l.TakeTimers()
	timers.Observe(l.now, l.state, changes)
	l.Scheduler = New(l.now, l.state, l.config)
	l.AdoptState(l.now, l.state, &ledger.Changes{})
	l.InheritTimers(l.now, timers)
}

// expectEviction runs passes for 5 s, and compares whether m2 has a stop order.
func (l *testLeader) expectEviction(expected bool) {
	l.t.Helper()
	l.advanceTime(5 * time.Second)
	if stops := l.state.ListStops(1); len(stops) > 0 != expected {
		l.t.Fatalf("ListStops(m2) at %v = %v, expected a stop: %t", l.now.Sub(0), stops, expected)
	}
}

func TestReplacementOnADeclaredPortStopsOnceItsSuccessorIsReady(t *testing.T) {
	l := newLeaderWithReplacement(t)
	l.changePlan(replacedWeb + groupOnPort)
	l.expectReplacements("web/20000000 m2 running", "web/40000000 m4 starting")
	l.expectEviction(false)
	l.reportReplacements(region.PhaseRunning)
	l.expectEviction(true)
	l.reportInstance(region.NewReplacementID(0, 1), region.PhaseExitedAfterReady)
	l.expectStarting(startCounts{"group": 2})
	l.expectReplacements("web/40000000 m4 running")
}

func TestReplacementOnThePortOfItsOwnServiceGetsASuccessor(t *testing.T) {
	l := newLeaderWithReplacement(t)
	l.changePlan(strings.Replace(replacedWeb, "machines: [m1]", "min_ready: 1, machines: [m1, m2]", 1))
	l.expectReplacements("web/20000000 m2 running", "web/40000000 m3 starting")
	l.expectEviction(false)
	l.reportReplacements(region.PhaseRunning)
	l.expectEviction(true)
	l.reportInstance(region.NewReplacementID(0, 1), region.PhaseExitedAfterReady)
	l.expectStarting(startCounts{"web": 1})
}

func TestReplacementWithoutASuccessorStopsAfterATimeout(t *testing.T) {
	l := newLeaderWithReplacement(t)
	l.changePlan(replacedWeb + strings.Replace(groupOnPort, "m3", "m3, m4", 1))
	l.advanceTime(2 * time.Minute)
	l.expectEviction(false)
	l.advanceTime(time.Minute)
	l.expectEviction(true)
}

func TestAfterFenceReplacementStopsBeforeItsSuccessorStarts(t *testing.T) {
	l := newLeaderWithReplacement(t)
	l.changePlan(strings.Replace(replacedWeb, "always", "after_fence", 1) + groupOnPort)
	l.expectEviction(true)
	l.expectReplacements("web/20000000 m2 running")
	l.reportReplacements(region.PhaseExitedAfterReady)
	l.advanceTime(maxPlacementDelay)
	l.expectReplacements("web/20000000 m4 starting")
}

func TestReplacementStopsForAnOriginalThatIsNowNeededOnItsMachine(t *testing.T) {
	l := newLeaderWithReplacement(t)
	l.changePlan(strings.Replace(replacedWeb, "always", "never", 1) + "- {name: app, depends_on: [{service: web, scope: machine}], machines: [m1]}")
	l.expectEviction(false)
	l.bootMachine(0)
	l.expectEviction(true)
}

// P6
func TestLedgerRefusesAnEvictionWithoutAConflictOrOutsideARecovery(t *testing.T) {
	l := newLeaderWithReplacement(t)
	expectRefusal := func() {
		t.Helper()
		l.applyBatch(ledger.Batch{Replacements: ledger.ReplacementCommands{Evictions: append(l.state.ListReplacements(), 0, region.MaxPlanInstanceID)}})
		l.expectEviction(false)
	}
	expectRefusal()
	l.applyControl(ledger.ActionPause, target.Region, 0)
	l.changePlan(replacedWeb + groupOnPort)
	expectRefusal()
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionResume}, {Action: ledger.ActionHandover, IsForced: true}}})
	expectRefusal()
}
