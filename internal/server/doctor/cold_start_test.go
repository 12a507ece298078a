package doctor

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestHandedOverMachineWithoutGateIsNamed(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}, {name: web, type: gated, machines: [m2]}]"))
	expectFindings := func(batch ledger.Batch, expected ...string) {
		t.Helper()
		state.Apply(state.Index()+1, 1, &batch)
		if actual := checkMissingGates(state).Findings; !slices.Equal(actual, expected) {
			t.Fatalf("findings = %q, expected %q", actual, expected)
		}
	}
	for id := range region.MachineID(2) {
		expectFindings(ledger.Batch{Registrations: []ledger.Registration{{Machine: id, BootID: "first", Nonce: 1}}})
		expectFindings(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: id, HeardIndex: state.Index()}}})
	}
	expectFindings(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionHandover, IsForced: true}}}, "m1")
	expectFindings(ledger.Batch{Reports: []ledger.Report{{Registration: state.GetMachine(0).Registration, Sequence: 1, IsAtGate: true}}})
}

func TestBudgetThatNoOrderFitsIsInfeasible(t *testing.T) {
	for startWatts, expectedCount := range map[string]int{"400": 0, "500": 1} {
		compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+
			"services: [{name: db, start_watts: 600, run_watts: 600, machines: [m1]}, {name: api, depends_on: [db], run_watts: 10, machines: [m2], start_watts: "+startWatts+"}]")
		if actual := CheckFeasibility(compiled).Findings; len(actual) != expectedCount {
			t.Errorf("with start_watts %s, findings = %q, expected %d", startWatts, actual, expectedCount)
		}
	}
}

func TestPlacementJudgesEachInstanceByItsOwnMachine(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, port: 9000, machines: [m1, m2], min_ready: 2}]"))
	applyBatch := func(batch ledger.Batch) { state.Apply(state.Index()+1, 1, &batch) }
	applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 0, BootID: "first", Nonce: 1}, {Machine: 1, BootID: "first", Nonce: 1}}})
	applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionHandover, IsForced: true}}})
	applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionArm}}})
	applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 0, Previous: state.GetMachine(0).Registration, BootID: "second", Nonce: 2}}})
	if findings := checkPlacement(state).Findings; len(findings) != 1 || state.IsStandby() || state.GetMachine(0).Owner == ledger.OwnerScheduler {
		t.Errorf("findings = %q, expected db, with only m2 handed over", findings)
	}
}
