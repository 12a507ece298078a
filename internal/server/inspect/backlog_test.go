package inspect

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestLaunchBacklogIsNamedAsCause(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: bulk, machines: [m1, m1, m1]}]`))
	for _, batch := range []ledger.Batch{
		{TermStart: ledger.TermStartCold},
		{Registrations: []ledger.Registration{{BootID: "first", Nonce: 1}}},
		{Confirmations: []ledger.Confirmation{{HeardIndex: 2}}, Watermark: 2},
	} {
		state.Apply(state.Index()+1, 1, &batch)
	}
	leader := &observedLeader{coordinator.New(0, state, coordinator.NewConfig()), NewProgressTracker(0, state, 1), time.Second}
	leader.Scheduler().SetLaunchBacklog(0, true)
	expectInOrder(t, formatExplanation(t, leader.diagnoseLedger(), "bulk"), "agents lack CPU time")
}
