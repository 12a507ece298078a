package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const shortStore = `domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: store, min_ready: 2, machines: [m1, m2]}
  - {name: quorum, start_together: true, machines: [m1, m2]}
  - {name: web, depends_on: [store], machines: [m1]}`

func newMinReadyControl(service uint32, count int) Control {
	return Control{Action: ActionSetMinReady, Target: target.Target{Kind: target.Service, ID: service}, MinReady: count}
}

func TestMinReadyIsRefusedOutsideItsRangeAndForAQuorum(t *testing.T) {
	state := NewState(regiontest.CompilePlan(t, shortStore))
	for _, control := range []Control{newMinReadyControl(0, 0), newMinReadyControl(0, 3), newMinReadyControl(1, 1)} {
		if state.CheckControl(&control) == nil {
			t.Errorf("min_ready %d of service %d is accepted, expected a refusal", control.MinReady, control.Target.ID)
		}
	}
}

func TestLoweredMinReadyEndsWithItsRecovery(t *testing.T) {
	compiled := regiontest.CompilePlan(t, shortStore)
	bootMachine := func(state *State, bootID region.BootID) Batch {
		return Batch{Registrations: []Registration{{Machine: 0, BootID: bootID, Nonce: region.Nonce(state.Index()), Previous: state.GetMachine(0).Registration}}}
	}
	for name, test := range map[string]struct {
		getBatch func(*State) Batch
		expected int
	}{
		"same boot":      {func(state *State) Batch { return bootMachine(state, "first") }, 1},
		"next recovery":  {func(state *State) Batch { return bootMachine(state, "second") }, 2},
		"handover":       {func(*State) Batch { return Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}} }, 2},
		"declared value": {func(*State) Batch { return Batch{Controls: []Control{newMinReadyControl(0, 2)}} }, 2},
	} {
		state := NewState(compiled)
		applyBatch := func(batch Batch) { state.Apply(state.Index()+1, 1, &batch) }
		applyBatch(Batch{TermStart: TermStartCold})
		applyBatch(bootMachine(state, "first"))
		applyBatch(Batch{Controls: []Control{newMinReadyControl(0, 1)}})
		applyBatch(Batch{TermStart: TermStartCold})
		state, err := RestoreState(compiled, state.CaptureSnapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		batch := test.getBatch(state)
		state.Apply(state.Index()+1, 1, &batch)
		if actual := state.GetMinReady(0); actual != test.expected {
			t.Errorf("%s: min_ready %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestLoweredMinReadyLastsUntilThePlanChangesIt(t *testing.T) {
	state := NewState(regiontest.CompilePlan(t, shortStore))
	state.Apply(1, 1, &Batch{Controls: []Control{newMinReadyControl(0, 1)}})
	for declared, expected := range map[int]int{2: 1, 3: 3} {
		next, err := plan.NewSuccessor(state.Plan(), 1).Build()
		if err != nil {
			t.Fatal(err)
		}
		next.Services[0].MinReady = declared
		if actual := deriveState(next, state.carryRecords(next)).GetMinReady(0); actual != expected {
			t.Errorf("min_ready %d under a plan that declares %d, expected %d", actual, declared, expected)
		}
	}
}
