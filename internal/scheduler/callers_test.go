package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l *testLeader) reportCallers(machine region.MachineID, callers ledger.Callers) {
	record := l.state.GetMachine(machine)
	l.applyBatch(ledger.Batch{Reports: []ledger.Report{{Machine: machine, Registration: record.Registration, Sequence: record.Sequence + 1, Callers: &callers}}})
}

// expectAdded runs passes for 5 s, and returns the replacements.
func (l *testLeader) expectAdded(expectedCount int) []region.InstanceID {
	l.t.Helper()
	l.advanceTime(5 * time.Second)
	actual := l.state.ListReplacements()
	if len(actual) != expectedCount {
		l.t.Fatalf("replacements = %v, expected %d", actual, expectedCount)
	}
	return actual
}

var webCaller = ledger.Callers{Unplanned: []ledger.UnplannedCaller{{Service: "web", ID: "web-x"}}}

func TestUnplannedCallerGetsAnInstanceWhileItNeedsOne(t *testing.T) {
	l := newTestLeader(t, 0, regiontest.TwoMachines+`services: [{name: web, type: gated, replace: always, machines: [m1]}]`)
	l.reportCallers(1, webCaller)
	added := l.expectAdded(1)
	if phase := l.state.GetInstance(added[0]).Phase; phase != region.PhaseIdle {
		t.Fatalf("the added instance is %s before its caller is bound to it", phase)
	}
	l.reportCallers(1, ledger.Callers{Instances: added})
	l.advanceTime(5 * time.Second)
	if phase := l.state.GetInstance(added[0]).Phase; phase != region.PhaseStarting {
		t.Fatalf("the added instance is %s, expected starting", phase)
	}
	l.reportCallers(1, ledger.Callers{})
	l.expectAdded(1)
	l.reportInstance(added[0], region.PhaseExitedAfterReady)
	l.expectAdded(0)
}

func TestUnplannedCallerTakesNoPowerOfADeclaredInstance(t *testing.T) {
	l := newTestLeader(t, 0, regiontest.TwoMachines+`services:
- {name: db, type: gated, priority: 0, start_watts: 900, run_watts: 100, machines: [m1]}
- {name: web, type: gated, replace: always, start_watts: 200, run_watts: 200, machines: [m1]}`)
	l.reportCallers(1, webCaller)
	added := l.expectAdded(1)
	l.reportCallers(1, ledger.Callers{Instances: added})
	expectPhase := func(expected region.Phase) {
		l.advanceTime(5 * time.Second)
		if actual := l.state.GetInstance(added[0]).Phase; actual != expected {
			t.Fatalf("the added instance is %s, expected %s", actual, expected)
		}
	}
	expectPhase(region.PhaseIdle)
	l.reportCallers(0, ledger.Callers{Instances: []region.InstanceID{0}})
	l.expectStarting(startCounts{"db": 1})
	l.reportStarts("db", region.PhaseRunning)
	expectPhase(region.PhaseStarting)
}

func TestLostGatedInstanceIsNotReplaced(t *testing.T) {
	l := newTestLeader(t, 0, regiontest.TwoMachines+`services: [{name: web, type: gated, replace: always, machines: [m1]}]`)
	l.reportCallers(0, ledger.Callers{Instances: []region.InstanceID{0}})
	for range 4 {
		l.advanceTime(time.Minute)
		l.reportStarts("web", region.PhaseExited)
	}
	l.expectAdded(0)
	if l.instances[0].loss != notLost {
		t.Fatal("a gated instance counts as lost")
	}
}

// P5
func TestAddedInstanceHasThePortOfItsCaller(t *testing.T) {
	l := newTestLeader(t, 0, regiontest.TwoMachines+`services: [{name: web, type: gated, replace: always, machines: [m1, m1]}]`)
	l.plan.Instances[0].Port, l.plan.Instances[1].Port = 8001, 8002
	l.reportCallers(1, ledger.Callers{Unplanned: []ledger.UnplannedCaller{{Service: "web", ID: "a", Port: 8003}, {Service: "web", ID: "b", Port: 8002}}})
	if actual := l.state.GetPlacement(l.expectAdded(1)[0]).Port; actual != 8002 {
		t.Fatalf("port = %d, expected 8002", actual)
	}
}

func TestStartsThatCannotBeStoppedLeaveRoomForTheirDependency(t *testing.T) {
	for stopCommand, expectedCount := range map[string]int{"": 1, ", stop_command: [stop]": 3} {
		l := newTestLeader(t, 0, regiontest.TwoMachines+`services:
- {name: db, start_watts: 600, run_watts: 50, machines: [m1]}
- {name: api, type: gated, start_watts: 300, run_watts: 50, depends_on: [db], machines: [m1, m1, m1]`+stopCommand+"}")
		l.reportCallers(0, ledger.Callers{Instances: l.plan.ListGatedInstances(0)})
		l.expectStarting(startCounts{"db": 1})
		l.reportStarts("db", region.PhaseRunning)
		l.expectStarting(startCounts{"api": expectedCount})
	}
}
