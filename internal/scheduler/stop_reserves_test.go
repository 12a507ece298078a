package scheduler

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

var hundredWatts = strings.Replace(fiveMachines, "1000", "100", 1)

func (l *testLeader) stopRunningService(name string) {
	l.controlService(ledger.ActionStop, name)
	l.reportInstance(regiontest.FindInstance(l.plan, name+"/0"), region.PhaseExitedAfterReady)
}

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
	l.controlService(ledger.ActionStart, "db")
	l.expectStarting(startCounts{})
	l.stopRunningService("cache")
	l.expectStarting(startCounts{"db": 1})
	if l.state.HadPowerAtStop(regiontest.FindInstance(l.plan, "db/0")) {
		t.Error("HadPowerAtStop(db/0) = true after its next grant")
	}
	l.bootMachine(1)
	if l.state.HadPowerAtStop(regiontest.FindInstance(l.plan, "cache/0")) {
		t.Error("HadPowerAtStop(cache/0) = true after a reboot")
	}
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

// CT4 is expected to fail where SC2 gives the same watts to a higher priority.
func TestKnownHigherPriorityTakesTheRunWattsOfAStoppedInstance(t *testing.T) {
	const services = "services:\n  - {name: batch, priority: 4, start_watts: 60, run_watts: 60, machines: [m1]}"
	l := newTestLeader(t, PolicyDefault, hundredWatts+services)
	l.finishSoleStarts("batch")
	l.activatePlan(hundredWatts+services+"\n  - {name: auth, priority: 0, start_watts: 60, run_watts: 60, machines: [m2]}", ledger.PlanActivation{})
	l.stopRunningService("batch")
	l.advanceTime(maxBackoff)
	testsupport.ExpectKnownIssue(t, l.state.GetInstance(regiontest.FindInstance(l.plan, "auth/0")).Phase.IsOpen(), "auth has the run_watts of batch")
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
