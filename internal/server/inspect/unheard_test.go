package inspect

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestUnheardMachineIsNamedAsCause(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+
		`services: [{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db]}, {name: local, machines: [m1]}]`))
	ready := region.InstanceState{Grant: region.Grant{Generation: 2}, Phase: region.PhaseRunning}
	for _, batch := range []ledger.Batch{
		{TermStart: ledger.TermStartCold},
		{Registrations: []ledger.Registration{{BootID: "first", Nonce: 1}, {Machine: 1, BootID: "first", Nonce: 2}}},
		{Confirmations: []ledger.Confirmation{{HeardIndex: 2}, {Machine: 1, HeardIndex: 2}}, Watermark: 2},
		{Generation: 2, Wave: ledger.Wave{Generation: 2, Instances: []region.InstanceID{0}}},
		{Reports: []ledger.Report{{Registration: 2, Sequence: 1, Instances: []region.InstanceState{ready}}}},
		{Demotions: []region.MachineID{0}},
	} {
		state.Apply(state.Index()+1, 1, &batch)
	}
	leader := &observedLeader{coordinator.New(0, state, coordinator.NewConfig()), NewProgressTracker(0, state, 1), time.Hour}
	diagnosis := leader.diagnoseLedger()
	expectInOrder(t, formatExplanation(t, diagnosis, "app"), "of app is ready on machine m1", "cannot fetch the plan")
	expectInOrder(t, formatExplanation(t, diagnosis, "local"), "such as m1")
}
