package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

func (l testLedger) expectOwner(machine region.MachineID, expected Owner) {
	l.t.Helper()
	if actual := l.machines[machine].Owner; actual != expected {
		l.t.Fatalf("owner of machine %d = %d, expected %d", machine, actual, expected)
	}
}

func TestHandoverNeedsServingRegionAndEndsGrants(t *testing.T) {
	l := newRunningLedger(t, serviceChain)
	l.expectControl(l.buildControl(ActionHandover, "region"), false)

	l = newServingChain(t)
	l.submitControl(ActionHandover, "region")
	l.reportPhase("db/0", region.PhaseUnobserved)
	l.raiseGeneration()
	l.expectWave("db/0", ReasonHandedOver)
	l.expectDraw(0, 7)
	l.reportPhase("db/0", region.PhaseObserved)
	l.expectPhase("db/0", region.PhaseObserved)
	l.expectControl(l.buildControl(ActionStop, "region"), false)
}

func TestOneRebootOpensItsGateOnceOtherMachinesAreHeard(t *testing.T) {
	l := newServingChain(t)
	l.submitControl(ActionHandover, "region")
	l.registerAgent(m1, "second")
	l.confirmMachine(m1, l.index)
	l.applyBatch(Batch{ArmsAfterOutage: true})
	l.expectOwner(m1, OwnerUndecided)
	l.hearAllMachines()
	l.expectOwner(m1, OwnerScheduler)
}

// P3: the normal scheduler of a machine that does not wait at the gate may start the same instances.
func TestArmedLedgerGrantsOnlyOnMachinesAtTheGate(t *testing.T) {
	l := newServingChain(t)
	l.submitControl(ActionHandover, "region")
	l.reportPhase("db/0", region.PhaseObserved)
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.registerAgent(m2, "second")
	l.applyBatch(Batch{ArmsAfterOutage: l.IsOutageSuspected()})
	if l.IsStandby() {
		t.Fatal("the ledger is still in standby")
	}
	l.hearAllMachines()
	l.raiseGeneration()
	l.expectWave("api/0", ReasonHandedOver)
	l.expectDraw(0, 7)

	l.applyBatch(Batch{Reports: []Report{{Machine: m2, Registration: l.machines[m2].Registration, Sequence: 1, IsAtGate: true}}})
	l.expectDraw(0, 5)
	l.expectWave("api/0")
	l.expectOwner(m1, OwnerScheduler)
}
