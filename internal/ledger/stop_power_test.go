package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestWarmupOfAnotherInstanceEndsNoStopReserve(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services:
  - {name: db, machines: [m1], start_watts: 100, run_watts: 100}
  - {name: web, machines: [m2], start_watts: 200, run_watts: 10, warmup: 1m}`)
	l.expectWave("db/0 web/0")
	l.reportPhase("db/0", region.PhaseRunning)
	l.reportPhase("web/0", region.PhaseWarming)
	l.expectStopReserveDownTo(110)
}

func TestPreparationEndsNoStopReserve(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services:
  - {name: db, machines: [m1], start_watts: 100, run_watts: 100}
  - {name: auth, machines: [m2]}
  - {name: web, machines: [m2], prepare: {watts: 50}, depends_on: [auth]}`)
	l.startInstance("db/0")
	l.expectPreparation("web/0", ReasonNone)
	l.expectStopReserveDownTo(100)
}

func TestStartOfAReplacementEndsNoStopReserve(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services:
  - {name: web, replace: after_fence, machines: [m1], start_watts: 200, run_watts: 10}
  - {name: db, machines: [m2], start_watts: 100, run_watts: 100}`)
	l.startInstance("db/0")
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.submitControl(ActionFence, "m1")
	id := region.NewReplacementID(0, 1)
	l.applyBatch(Batch{Replacements: ReplacementCommands{Creations: []plan.Replacement{{ID: id, Machine: m2}}}})
	l.raiseGeneration()
	l.applyBatch(Batch{Replacements: ReplacementCommands{Grants: []region.InstanceID{id}}, Wave: Wave{Generation: l.generation}})
	l.expectStopReserveDownTo(110)
}

// expectStopReserveDownTo stops db, and requires that minBudgetWatts is the lowest budget that keeps its reserve.
func (l testLedger) expectStopReserveDownTo(minBudgetWatts region.Milliwatts) {
	l.t.Helper()
	l.submitControl(ActionStop, "db")
	l.reportPhase("db/0", region.PhaseExitedAfterReady)
	for _, watts := range []region.Milliwatts{minBudgetWatts, minBudgetWatts - 1} {
		l.applyBatch(Batch{Controls: []Control{{Action: ActionSetBudget, Target: target.Target{Kind: target.Domain}, Budget: watts * region.Watt}}})
		if actual, expected := l.HadPowerAtStop(regiontest.FindInstance(l.plan, "db/0")), watts == minBudgetWatts; actual != expected {
			l.t.Errorf("at a budget of %d W, HadPowerAtStop() = %t, expected %t", int(watts), actual, expected)
		}
	}
}

func TestStopReserveOnALostMachineEndsBeforeOthers(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services:
  - {name: api, priority: 0, machines: [m1], start_watts: 50, run_watts: 50}
  - {name: db, machines: [m2], start_watts: 100, run_watts: 100}`)
	l.startInstance("api/0")
	l.startInstance("db/0")
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.submitControl(ActionStop, "api")
	l.submitControl(ActionFence, "m1")
	l.expectStopReserveDownTo(100)
}
