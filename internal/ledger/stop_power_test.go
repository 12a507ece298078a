package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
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
	l.submitControl(ActionStop, "db")
	l.reportPhase("db/0", region.PhaseExitedAfterReady)
	for _, watts := range []region.Milliwatts{110, 109} {
		l.applyBatch(Batch{Controls: []Control{{Action: ActionSetBudget, Target: target.Target{Kind: target.Domain}, Budget: watts * region.Watt}}})
		if actual, expected := l.HadPowerAtStop(regiontest.FindInstance(l.plan, "db/0")), watts == 110; actual != expected {
			t.Errorf("at a budget of %d W, HadPowerAtStop() = %t, expected %t", int(watts), actual, expected)
		}
	}
}
