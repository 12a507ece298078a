package inspect

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestUnaccountedMachineIsNamedAsCause(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: db, replace: after_fence, machines: [m1]}]`)
	state, err := ledger.RestoreState(compiled, ledger.NewRecoverySnapshot(compiled, 1, []region.Milliwatts{compiled.Domains[0].Budget}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	registrationIndex := state.Index() + 2
	for _, batch := range []ledger.Batch{
		{TermStart: ledger.TermStartCold},
		{Registrations: []ledger.Registration{{BootID: "first", Nonce: 1}}},
		{Confirmations: []ledger.Confirmation{{HeardIndex: registrationIndex}}, Watermark: registrationIndex},
	} {
		state.Apply(state.Index()+1, 1, &batch)
	}
	leader := &observedLeader{coordinator.New(0, state, coordinator.NewConfig()), NewProgressTracker(0, state, 1), time.Hour}
	expectInOrder(t, formatExplanation(t, leader.diagnoseLedger(), "db/0"), "m2 has not registered", "lumen fence machine/m2")
}
