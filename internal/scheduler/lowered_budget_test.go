package scheduler

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l *testLeader) setRootBudget(watts region.Milliwatts) {
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{ledger.NewBudgetControl(0, watts*region.Watt)}})
	l.advanceTime(maxBackoff)
}

func (l *testLeader) exitInstances(names ...string) {
	for _, name := range names {
		l.reportInstance(regiontest.FindInstance(l.plan, name), region.PhaseExitedAfterReady)
	}
	l.advanceTime(maxBackoff)
}

// SC5
func TestBlockedStartIsPreemptedInAShortage(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: db, min_ready: 1, start_watts: 70, run_watts: 20, machines: [m1, m1]}
  - {name: api, start_watts: 20, run_watts: 20, depends_on: [db], machines: [m2]}`)
	l.expectStarting(startCounts{"db": 2})
	l.reportStarts("db", region.PhaseRunning)
	l.expectStarting(startCounts{"api": 1})
	l.setRootBudget(80)
	l.exitInstances("db/0", "db/1")
	if victims := l.state.ListPreemptions(1); len(victims) != 1 {
		t.Fatalf("ListPreemptions(m2) = %v, expected api/0", victims)
	}
	l.reportStarts("api", region.PhaseExited)
	l.finishSoleStarts("db", "api")
}

// G5. batch is stopped to shed load, and could not start under the new budget.
func TestLoweredBudgetEndsTheStopReservesThatItCannotHold(t *testing.T) {
	const services = `services:
  - {name: batch, start_watts: 90, run_watts: 40, machines: [m2]}
  - {name: db, start_watts: 60, run_watts: 60, machines: [m1]}`
	for name, lowerBudget := range map[string]func(*testLeader){
		"control": func(l *testLeader) { l.setRootBudget(70) },
		"plan": func(l *testLeader) {
			l.activatePlan(strings.Replace(fiveMachines, "1000", "70", 1)+services, ledger.PlanActivation{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLeader(t, PolicyDefault, hundredWatts+services)
			l.finishSoleStarts("batch", "db")
			l.stopRunningService("batch")
			lowerBudget(l)
			l.exitInstances("db/0")
			l.expectStarting(startCounts{"db": 1})
		})
	}
}

// G5. auth takes the run_watts of api only after a release. What is left then holds only one of db and api.
func TestStopReserveYieldsToItsOwnDependency(t *testing.T) {
	for _, edge := range []string{"db", "{service: db, scope: machine}"} {
		services := `services:
  - {name: db, start_watts: 60, run_watts: 60, machines: [m1]}
  - {name: api, start_watts: 40, run_watts: 40, depends_on: [` + edge + `], machines: [m1]}`
		l := newTestLeader(t, PolicyDefault, hundredWatts+services)
		l.finishSoleStarts("db", "api")
		l.activatePlan(hundredWatts+services+"\n  - {name: auth, priority: 0, start_watts: 40, run_watts: 40, machines: [m2]}", ledger.PlanActivation{})
		l.stopRunningService("api")
		l.advanceTime(maxBackoff)
		l.expectStarting(startCounts{})
		l.releaseService("api")
		l.finishSoleStarts("auth")
		l.controlService(ledger.ActionStop, "api")
		l.exitInstances("db/0")
		l.expectStarting(startCounts{"db": 1})
	}
}
