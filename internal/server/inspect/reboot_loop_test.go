package inspect

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestRebootLoopIsAStall(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, fourMachines+"services: [{name: db, machines: [m1]}, {name: web, machines: [m2], depends_on: [db]}]"))
	applyBatch := func(batch ledger.Batch) { state.Apply(state.Index()+1, 1, &batch) }
	applyBatch(ledger.Batch{TermStart: ledger.TermStartCold})
	for _, machine := range []region.MachineID{3, 2, 1, 0, 0, 0, 0} {
		applyBatch(ledger.Batch{Registrations: []ledger.Registration{{
			Machine: machine, Previous: state.GetMachine(machine).Registration, BootID: region.BootID(fmt.Sprint(state.Index())), Nonce: region.Nonce(state.Index()),
		}}})
		applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: machine, HeardIndex: state.Index()}}})
	}
	for _, suspensions := range [][]region.MachineID{nil, {0}} {
		applyBatch(ledger.Batch{Suspensions: suspensions})
		leader := observedLeader{Coordinator: coordinator.New(0, state, coordinator.NewConfig()), tracker: NewProgressTracker(0, state, 1)}
		for _, subject := range []string{"web", "m1", "region"} {
			explanation, err := leader.diagnoseLedger().Explain(subject)
			if err != nil {
				t.Fatal(err)
			}
			root := explanation.Chain[len(explanation.Chain)-1]
			if !explanation.IsStall || root.Kind != client.CauseRebootLoop {
				t.Fatalf("explanation of %v with the suspensions %v = %+v, expected a stall by a reboot loop", subject, suspensions, explanation)
			}
			expectInOrder(t, root.Summary, "machine m1 has rebooted 3 times", "db/0")
		}
	}
}
