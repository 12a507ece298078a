package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l *testLeader) controlService(action ledger.Action, name string) {
	service, _ := l.plan.FindService(name)
	l.applyControl(action, target.Service, uint32(service))
}

// batch fits only ahead of auth.
func TestStoppedInstanceKeepsNoSurgeUntilItIsStarted(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: batch, start_watts: 90, run_watts: 5, machines: [m1]}
  - {name: auth, start_watts: 30, run_watts: 20, machines: [m2]}`)
	l.controlService(ledger.ActionStop, "batch")
	l.expectStarting(startCounts{"auth": 1})
	l.controlService(ledger.ActionStart, "batch")
	l.reportStarts("auth", region.PhaseExited)
	l.expectStarting(startCounts{"batch": 1})
}

// A large region spaces its updates, and auth must not use that time to take the room of batch.
func TestNoPassPrecedesTheUpdateAfterAHoldEnds(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: batch, start_watts: 90, run_watts: 5, machines: [m1]}
  - {name: auth, start_watts: 30, run_watts: 20, machines: [m2]}`)
	l.controlService(ledger.ActionStop, "batch")
	l.updateAdmittedSet(l.now)
	l.updateStartOrder(l.now)
	l.nextUpdateTime = l.now.Add(5 * time.Second)
	l.controlService(ledger.ActionStart, "batch")
	l.expectStarting(startCounts{})
	l.expectStarting(startCounts{"batch": 1})
}

func TestInstanceWithoutAttemptsHasFailed(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: broken, max_attempts: 1, replace: always, machines: [m1]}
  - {name: cache, max_attempts: 1, machines: [m1]}
  - {name: api, depends_on: [{service: cache, kind: soft}], machines: [m5]}`)
	l.expectStarting(startCounts{"broken": 1, "cache": 1})
	l.reportStarts("cache", region.PhaseExited)
	l.reportStarts("broken", region.PhaseExited)
	l.expectStarting(startCounts{"api": 1})
	replacement := l.state.ListReplacements()[0]
	l.reportInstance(replacement, region.PhaseExited)
	if !l.state.HasFreeSlot(l.state.GetPlacement(replacement).Machine) {
		t.Error("a replacement that has used its max_attempts keeps its slot")
	}
}

// Withholding and the shared soft_timeout wait only for a service that is on time.
func TestServiceBehindAFailedDependencyIsNotOnTime(t *testing.T) {
	for _, scope := range []string{"region", "machine"} {
		l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: mount, max_attempts: 1, machines: [m1]}
  - {name: db, depends_on: [{service: mount, scope: `+scope+`}], machines: [m1]}
  - {name: other, machines: [m2]}`)
		db, _ := l.plan.FindService("db")
		for _, expected := range []bool{true, false} {
			l.advanceTime(3 * time.Second)
			if actual := (&progressSearch{scheduler: l.Scheduler, now: l.now}).hasTimelyStart(db); actual != expected {
				t.Errorf("scope %s: hasTimelyStart = %v, expected %v", scope, actual, expected)
			}
			l.reportStarts("mount", region.PhaseExited)
		}
	}
}

func TestSoftEdgeToAnUnheardMachineTimesOut(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: cache, machines: [m5]}
  - {name: db, machines: [m1]}
  - {name: api, soft_timeout: 10s, depends_on: [db, {service: cache, kind: soft}], machines: [m1]}`)
	l.expectStarting(startCounts{"cache": 1, "db": 1})
	l.reportStarts("cache", region.PhaseRunning)
	l.applyBatch(ledger.Batch{Demotions: []region.MachineID{4}})
	l.reportStarts("db", region.PhaseRunning)
	l.expectStarting(startCounts{})
	l.advanceTime(7 * time.Second)
	l.expectStarting(startCounts{"api": 1})
}

// Once db/0 is back, api would become ready and lock out db/1.
func TestObstructingStartIsNotPreemptedInAPause(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: db, min_ready: 1, start_watts: 70, run_watts: 20, machines: [m1, m1]}
  - {name: api, depends_on: [db], start_watts: 20, run_watts: 20, machines: [m2]}`)
	for range 2 {
		l.expectStarting(startCounts{"db": 1})
		l.reportStarts("db", region.PhaseRunning)
	}
	l.expectStarting(startCounts{"api": 1})
	l.applyControl(ledger.ActionPause, target.Region, 0)
	api, databases := regiontest.FindInstance(l.plan, "api/0"), l.plan.GetService(regiontest.FindInstance(l.plan, "db/0")).Instances
	for _, id := range databases {
		l.reportInstance(id, region.PhaseExitedAfterReady)
	}
	l.advanceTime(5 * time.Second)
	victim := region.Grant{Instance: api, Generation: l.state.GetInstance(api).Generation}
	l.applyBatch(ledger.Batch{Preemptions: []ledger.Preemption{{Beneficiary: databases[0], Victims: []region.Grant{victim}, IsAnticipated: true}}})
	if l.state.GetInstance(api).IsPreempting() {
		t.Fatal("api/0 is preempted in a pause")
	}
	l.applyControl(ledger.ActionResume, target.Region, 0)
	l.advanceTime(5 * time.Second)
	if !l.state.GetInstance(api).IsPreempting() {
		t.Error("api/0 is not preempted after the pause")
	}
}

// CT4
func TestStoppedInstanceKeepsItsRunWatts(t *testing.T) {
	for _, priority := range []string{"0", "4"} {
		l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: db, priority: 0, start_watts: 60, run_watts: 60, machines: [m1]}
  - {name: extra, priority: `+priority+`, start_watts: 61, run_watts: 61, machines: [m2]}`)
		l.expectStarting(startCounts{"db": 1})
		l.reportStarts("db", region.PhaseRunning)
		l.controlService(ledger.ActionStop, "db")
		l.reportInstance(regiontest.FindInstance(l.plan, "db/0"), region.PhaseExited)
		for range 3 {
			l.expectStarting(startCounts{})
		}
		l.controlService(ledger.ActionStart, "db")
		l.expectStarting(startCounts{"db": 1})
	}
}

func TestWaitForAPredecessorKeepsTheReservation(t *testing.T) {
	formatRegion := func(port, addedService string) string {
		return hundredWatts + `services:
  - {name: db, priority: 0, start_watts: 90, run_watts: 10, machines: [m1], port: ` + port + "}\n" + addedService
	}
	l := newTestLeader(t, PolicyDefault, formatRegion("5000", ""))
	l.expectStarting(startCounts{"db": 1})
	l.reportStarts("db", region.PhaseRunning)
	l.activatePlan(formatRegion("5001", "  - {name: batch, priority: 4, start_watts: 20, run_watts: 20, machines: [m2]}"),
		ledger.PlanActivation{HoldsTakeovers: true, StopsRemoved: true})
	if !l.state.GetInstance(regiontest.FindInstance(l.plan, "db/0")).AwaitsPredecessor() {
		t.Fatal("db/0 does not wait for its predecessor")
	}
	l.expectStarting(startCounts{})
}

// db fits only ahead of cache.
func TestCrashLoopYieldsToItsPriorityOnlyAfterReplaceAfter(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: db, start_watts: 90, run_watts: 10, machines: [m1]}
  - {name: cache, start_watts: 20, run_watts: 20, machines: [m2]}`)
	for range 7 + l.plan.ReplaceAfter/maxBackoff {
		l.advanceTime(maxBackoff)
		l.expectStarting(startCounts{"db": 1})
		l.reportStarts("db", region.PhaseExited)
	}
	l.expectStarting(startCounts{"cache": 1})
}

func TestStoppedInstanceThatCannotFitKeepsNoRunWatts(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: base, priority: 0, start_watts: 20, run_watts: 20, machines: [m3]}
  - {name: big, priority: 0, start_watts: 90, run_watts: 60, depends_on: [base], machines: [m1]}
  - {name: batch, priority: 4, start_watts: 60, run_watts: 60, machines: [m2]}`)
	l.controlService(ledger.ActionStop, "big")
	l.expectStarting(startCounts{"base": 1, "batch": 1})
}

// IN11
func TestLastAttemptKeepsItsReservationWhileItsExitMayBeExcused(t *testing.T) {
	for _, expected := range []string{"api", "batch"} {
		l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: db, priority: 0, start_watts: 10, run_watts: 10, machines: [m1]}
  - {name: api, priority: 0, max_attempts: 1, start_watts: 60, run_watts: 60, depends_on: [db], machines: [m1]}
  - {name: batch, priority: 4, start_watts: 60, run_watts: 60, machines: [m2]}`)
		l.finishSoleStarts("db", "api")
		l.reportInstance(regiontest.FindInstance(l.plan, "api/0"), region.PhaseExitedEarly)
		l.expectStarting(startCounts{})
		if expected == "api" {
			l.reportInstance(regiontest.FindInstance(l.plan, "db/0"), region.PhaseExitedAfterReady)
			l.finishSoleStarts("db")
		}
		l.advanceTime(dependencyLossDelay)
		l.expectStarting(startCounts{expected: 1})
	}
}

// SC1. Beside the 40 W of old, db fits only ahead of batch.
func TestSequenceFitsBesideTheGrantsOfAnEarlierPlan(t *testing.T) {
	for _, keptService := range []string{"", "\n  - {name: old, start_watts: 1, run_watts: 1, machines: [m1]}"} {
		l := newTestLeader(t, PolicyDefault, hundredWatts+"services: [{name: old, start_watts: 40, run_watts: 40, machines: [m1]}]")
		l.finishSoleStarts("old")
		l.activatePlan(hundredWatts+`services:
  - {name: setup, start_watts: 0, machines: [m1]}
  - {name: db, priority: 0, start_watts: 55, run_watts: 10, depends_on: [setup], machines: [m1]}
  - {name: batch, priority: 4, start_watts: 20, run_watts: 20, machines: [m2]}`+keptService, ledger.PlanActivation{})
		l.advanceTime(2 * time.Minute) // the default policy withholds batch at first
		l.finishSoleStarts("setup", "db", "batch")
	}
}
