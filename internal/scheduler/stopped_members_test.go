package scheduler

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

var hundredWatts = strings.Replace(fiveMachines, "1000", "100", 1)

func (l *testLeader) stopRunningService(name string) {
	l.controlService(ledger.ActionStop, name)
	l.reportInstance(regiontest.FindInstance(l.plan, name+"/0"), region.PhaseExitedAfterReady)
}

func (l *testLeader) releaseService(name string) {
	service, _ := l.plan.FindService(name)
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionStop, Target: target.Target{Kind: target.Service, ID: uint32(service)}, ReleasesPower: true}}})
}

// restartLeader builds the scheduler from a snapshot, as after a restart of all nodes.
func (l *testLeader) restartLeader() { l.Scheduler = New(l.now, l.state.Clone(nil), l.config) }

// finishSoleStarts requires that the services with names start one after another.
func (l *testLeader) finishSoleStarts(names ...string) {
	l.t.Helper()
	for _, name := range names {
		l.expectStarting(startCounts{name: 1})
		l.reportStarts(name, region.PhaseRunning)
	}
}

// failSoleStarts requires that name alone is granted failureCount times.
func (l *testLeader) failSoleStarts(name string, failureCount int) {
	l.t.Helper()
	for range failureCount {
		l.advanceTime(maxBackoff)
		l.expectStarting(startCounts{name: 1})
		l.reportStarts(name, region.PhaseExited)
	}
}

// CT4
func TestInstanceThatIsStoppedInItsBackoffKeepsItsRunWatts(t *testing.T) {
	for extraPriority, failureCount := range map[string]int{"2": 1, "4": 20} {
		l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: db, start_watts: 70, run_watts: 60, machines: [m1]}
  - {name: extra, priority: `+extraPriority+`, start_watts: 60, run_watts: 60, machines: [m2]}`)
		l.failSoleStarts("db", failureCount)
		l.controlService(ledger.ActionStop, "db")
		l.advanceTime(maxBackoff)
		l.expectStarting(startCounts{})
		l.controlService(ledger.ActionStart, "db")
		l.expectStarting(startCounts{"db": 1})
	}
}

// CT4. db has its power when it is stopped, although a sequence would not give it any.
func TestRunningInstanceKeepsItsRunWattsThroughAStop(t *testing.T) {
	const services = `services:
  - {name: db, start_watts: 90, run_watts: 10, machines: [m1]}
  - {name: cache, start_watts: 20, run_watts: 20, machines: [m2]}`
	l := newTestLeader(t, PolicyDefault, hundredWatts+services)
	l.finishSoleStarts("db", "cache")
	l.stopRunningService("db")
	l.activatePlan(hundredWatts+services+"\n  - {name: extra, start_watts: 75, run_watts: 75, machines: [m3]}", ledger.PlanActivation{})
	l.expectReplacements() // for its check of a snapshot
	l.expectStarting(startCounts{})
	l.applyControl(ledger.ActionPause, target.Region, 0)
	l.releaseService("cache")
	l.exitInstances("cache/0")
	l.controlService(ledger.ActionStart, "db")
	l.applyControl(ledger.ActionResume, target.Region, 0)
	l.expectStarting(startCounts{"db": 1})
}

func TestStopGivesNoRunWattsToAnInstanceThatHadNone(t *testing.T) {
	for maxAttempts, failureCount := range map[string]int{"1": 1, "0": 17} {
		l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: db, max_attempts: `+maxAttempts+`, start_watts: 70, run_watts: 60, machines: [m1]}
  - {name: extra, start_watts: 60, run_watts: 60, machines: [m2]}`)
		l.failSoleStarts("db", failureCount)
		l.expectStarting(startCounts{"extra": 1})
		l.controlService(ledger.ActionStop, "db")
		l.reportStarts("extra", region.PhaseExited)
		l.expectStarting(startCounts{"extra": 1})
	}
}

func TestHigherPriorityTakesTheRunWattsOfAStoppedInstanceOnlyAfterARelease(t *testing.T) {
	const services = "services:\n  - {name: batch, priority: 4, start_watts: 60, run_watts: 60, machines: [m1]}"
	l := newTestLeader(t, PolicyDefault, hundredWatts+services)
	l.finishSoleStarts("batch")
	l.activatePlan(hundredWatts+services+"\n  - {name: auth, priority: 0, start_watts: 60, run_watts: 60, machines: [m2]}", ledger.PlanActivation{})
	l.stopRunningService("batch")
	l.advanceTime(maxBackoff)
	l.restartLeader()
	l.expectStarting(startCounts{})
	l.releaseService("batch")
	l.restartLeader()
	l.finishSoleStarts("auth")
	l.controlService(ledger.ActionStart, "batch")
	l.expectStarting(startCounts{})
}

// batch-1 has taken the watts of api, whose machine was lost. The return of that machine must not pass those of web to batch-2.
func TestReturnOfALostMachineLeavesAnotherStoppedInstanceItsRunWatts(t *testing.T) {
	const services = `services:
  - {name: api, start_watts: 50, run_watts: 50, machines: [m2]}
  - {name: web, start_watts: 40, run_watts: 40, machines: [m3]}`
	l := newTestLeader(t, PolicyDefault, hundredWatts+services)
	l.expectStarting(startCounts{"api": 1, "web": 1})
	l.reportStarts("api", region.PhaseRunning)
	l.reportStarts("web", region.PhaseRunning)
	l.activatePlan(hundredWatts+services+`
  - {name: batch-1, priority: 1, start_watts: 50, run_watts: 50, machines: [m1]}
  - {name: batch-2, start_watts: 40, run_watts: 40, machines: [m1]}`, ledger.PlanActivation{})
	l.stopRunningService("api")
	l.suspendMachines(1)
	l.advanceTime(l.plan.ReplaceAfter)
	l.finishSoleStarts("batch-1")
	l.stopRunningService("web")
	l.applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: 1, HeardIndex: l.state.Index()}}})
	l.expectStarting(startCounts{})
	l.restartLeader()
	l.expectStarting(startCounts{})
	l.controlService(ledger.ActionStart, "web")
	l.expectStarting(startCounts{"web": 1})
}

// CT4
func TestStopReserveOutlastsASuspensionButNotAFence(t *testing.T) {
	const services = "services:\n  - {name: api, start_watts: 60, run_watts: 60, machines: [m2]}"
	for name, isStoppedFirst := range map[string]bool{"stop before the suspension": true, "stop during the suspension": false} {
		t.Run(name, func(t *testing.T) {
			l := newTestLeader(t, PolicyDefault, hundredWatts+services)
			l.finishSoleStarts("api")
			l.activatePlan(hundredWatts+services+"\n  - {name: batch, start_watts: 75, run_watts: 70, start_estimate: 1m, machines: [m1]}", ledger.PlanActivation{})
			if !isStoppedFirst {
				l.suspendMachines(1)
			}
			l.stopRunningService("api")
			l.suspendMachines(1)
			l.advanceTime(10 * time.Second)
			l.expectStarting(startCounts{})
			l.fenceMachine(1)
			l.advanceTime(10 * time.Second)
			l.expectStarting(startCounts{"batch": 1})
		})
	}
}
