package ledger

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// recoverWithoutLog leaves m1 unaccounted, and returns the inventory with which it registers later.
func (l testLedger) recoverWithoutLog(name string) region.InstanceState {
	l.startInstance(name)
	found := l.buildState(name, region.PhaseRunning)
	l.startRecoveredLedger(NewRecoverySnapshot(l.plan, 1, l.budgets))
	l.registerAgent(m2, "first")
	return found
}

func TestStopRemovedReachesAMachineThatRegistersLater(t *testing.T) {
	for _, isDeclaredAgain := range []bool{false, true} {
		l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
		found := l.recoverWithoutLog("db/0")
		l.changeServices("{name: db, machines: [m2]}", true, "")
		if isDeclaredAgain {
			l.changeServices("{name: db, machines: [m2, m1]}", false, "")
		}
		l.registerAgent(m1, "first", found)
		if record := l.GetInstance(found.Instance); record.IsStopping() == isDeclaredAgain {
			t.Errorf("declared again = %t: record = %+v", isDeclaredAgain, record)
		}
	}
}

// P3
func TestTypeChangeIsRefusedForAnUnaccountedMachine(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	l.recoverWithoutLog("db/0")
	l.expectActivation(l.stageManifest(regiontest.TwoMachines+"services: [{name: db, type: oneshot, machines: [m1]}]"), "has not registered")
}

// P2
func TestUnaccountedMachineKeepsItsFormerWattsAndDomain(t *testing.T) {
	const body = `
domains: [{name: site, budget_watts: 1000}, {name: a, parent: site, budget_watts: 1000}, {name: b, parent: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: %s}, {name: m2, address: 127.1.0.2, domain: site}]
services: [{name: db, machines: [m1], run_watts: %d}]`
	l := newRunningLedger(t, fmt.Sprintf(body, "a", 600))
	found := l.recoverWithoutLog("db/0")
	l.expectActivation(l.stageManifest(fmt.Sprintf(body, "b", 100)), "")
	l.expectDraw(0, 600)
	l.expectDraw(1, 600)
	for _, version := range []Version{Version2, Version3} {
		l.applyBatch(Batch{Version: version, Generation: l.generation + 1})
		l.restart(nil)
	}
	l.registerAgent(m1, "first", found)
	l.expectDraw(0, 600)
	l.expectDraw(1, 600)
	l.expectDraw(2, 0)
}
