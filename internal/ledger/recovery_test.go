package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P2
func TestUnaccountedMachineIsChargedItsWorstCase(t *testing.T) {
	compiled := regiontest.CompilePlan(t, `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services: [{name: db, machines: [m1, m1, m2, m2], start_watts: 40, run_watts: 5}]`)
	l := testLedger{t: t}
	restoreSnapshot := func(snapshot *Snapshot) {
		var err error
		if l.State, err = RestoreState(compiled, snapshot.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	restoreSnapshot(NewRecoverySnapshot(compiled, 1, []region.Milliwatts{100 * region.Watt}))
	l.applyBatch(Batch{TermStart: TermStartCold})
	l.expectDraw(0, 160)

	running := l.buildState("db/0", region.PhaseRunning)
	running.Generation = region.Epoch(1).GetBaseGeneration() - 1
	l.registerAgent(m1, "first", running)
	l.hearAllMachines()
	restoreSnapshot(l.CaptureSnapshot())
	l.expectDraw(0, 85)
	l.expectWave("db/0 db/1", ReasonNotIdle, ReasonBudget)

	l.submitControl(ActionFence, "m2")
	l.submitControl(ActionFence, "m2")
	l.expectDraw(0, 5)
	l.registerAgent(m2, "first")
	l.expectDraw(0, 5)
	l.expectWave("db/1")
}

// P5
func TestInstanceOfUnaccountedMachineCountsAsSuspended(t *testing.T) {
	compiled := regiontest.CompilePlan(t, `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services: [{name: db, machines: [m1, m2]}]`)
	state, err := RestoreState(compiled, NewRecoverySnapshot(compiled, 1, []region.Milliwatts{region.Watt}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	view := readyset.NewMirror(state.ReadySet(), state.Index())
	for index, step := range []struct {
		batch      Batch
		hasRecords bool
	}{
		{Batch{}, true},
		{Batch{TermStart: TermStartCold}, true},
		{Batch{Registrations: []Registration{{Machine: m1, BootID: "first", Nonce: 1}}}, true},
		{Batch{Controls: []Control{{Action: ActionFence, Target: target.Target{Kind: target.Machine, ID: 1}, ObservedIndex: state.Index() + 3}}}, false},
	} {
		changes := state.Apply(state.Index()+1, 1, &step.batch)
		view.Mirror(state.ReadySet(), state.Index(), changes.Records, changes.Confirmations)
		if service, _ := view.GetService(0); service.ReadyCount != 0 || service.HasRecords != step.hasRecords {
			t.Fatalf("after batch %d: %+v, expected ReadyCount 0 and HasRecords %t", index, service, step.hasRecords)
		}
	}
}
