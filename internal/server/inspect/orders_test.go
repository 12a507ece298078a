package inspect

import (
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// scriptedLedger takes entries that the simulation's machines never cause.
type scriptedLedger struct{ *ledger.State }

func newScriptedLedger(t *testing.T) scriptedLedger {
	l := scriptedLedger{ledger.NewState(regiontest.CompilePlan(t, fourMachines+"services: [{name: db, start_watts: 50, machines: [m1]}]"))}
	l.applyBatch(ledger.Batch{TermStart: ledger.TermStartCold})
	for machine := range region.MachineID(4) {
		l.registerMachine(machine, "first")
	}
	return l
}

func (l scriptedLedger) applyBatch(batch ledger.Batch) { l.Apply(l.Index()+1, 1, &batch) }

func (l scriptedLedger) applyControl(control ledger.Control) {
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{control}})
}

func (l scriptedLedger) registerMachine(machine region.MachineID, bootID region.BootID, inventory ...region.InstanceState) {
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{
		{Machine: machine, Previous: l.GetMachine(machine).Registration, BootID: bootID, Nonce: region.Nonce(l.Index()), Inventory: inventory},
	}})
	l.applyBatch(ledger.Batch{Watermark: l.Index(), Confirmations: []ledger.Confirmation{{Machine: machine, HeardIndex: l.Index()}}})
}

// expectStatus checks the status an hour after the last entry.
func (l scriptedLedger) expectStatus(t *testing.T, expected ...string) {
	t.Helper()
	leader := observedLeader{coordinator.New(0, l.State, coordinator.NewConfig()), NewProgressTracker(0, l.State, 1), time.Hour}
	expectInOrder(t, formatStatus(t, &client.Status{Progress: leader.diagnoseLedger().GetProgress()}), expected...)
}

func TestStatusSaysWhyGateIsClosed(t *testing.T) {
	l := newScriptedLedger(t)
	l.applyControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.applyControl(ledger.Control{Action: ledger.ActionArm})
	l.expectStatus(t, "STALL", "the normal scheduler owns db/0 on m1")
	l.registerMachine(0, "second")
	l.expectStatus(t, "nothing starts there until lumen gate runs", "STALL: rebooted machines such as m1", "$ lumen gate")
	l.applyBatch(ledger.Batch{Reports: []ledger.Report{{Registration: l.GetMachine(0).Registration, Sequence: 1, IsAtGate: true}}})
	l.expectStatus(t, "the gate of 1 machine, such as m1, stays closed until lumen handover")
}

func TestStatusRaisesAlarms(t *testing.T) {
	l := newScriptedLedger(t)
	l.applyBatch(ledger.Batch{Wave: ledger.Wave{Generation: 1, Instances: []region.InstanceID{0}}})
	l.applyControl(ledger.NewBudgetControl(0, 10*region.Watt))
	l.expectStatus(t, "ALARM", "domain site draws 50 W, above its budget of 10 W")
	l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{0}})
	l.applyControl(ledger.Control{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine}, ObservedIndex: l.Index()})
	l.registerMachine(0, "first", region.InstanceState{Grant: region.Grant{Generation: 1}, Phase: region.PhaseRunning})
	l.expectStatus(t, "ALARM", "machine/m1 was fenced, and returned without a reboot")
}
