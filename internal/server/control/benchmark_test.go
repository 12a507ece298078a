package control

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/server/coordinator"
)

func buildRunningState(b *testing.B) *ledger.State {
	declared, _, err := workload.Generate(workload.Options{Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	state, batch := ledger.NewState(plan.Compile(declared)), &ledger.Batch{}
	for id, machine := range state.Plan().Machines {
		inventory := column.Map(machine.Instances, func(id region.InstanceID) region.InstanceState {
			return region.InstanceState{Grant: region.Grant{Instance: id, Generation: 1}, Phase: region.PhaseRunning}
		})
		batch.Registrations = append(batch.Registrations, ledger.Registration{Machine: region.MachineID(id), Nonce: 1, Inventory: inventory})
		batch.Confirmations = append(batch.Confirmations, ledger.Confirmation{Machine: region.MachineID(id), HeardIndex: 1})
	}
	state.Apply(1, 1, batch)
	return state
}

// BenchmarkRegionWideControls measures how long each control holds the leader's lock in a running region of full size.
func BenchmarkRegionWideControls(b *testing.B) {
	state := buildRunningState(b)
	leader := coordinator.New(0, state, coordinator.NewConfig())
	for b.Loop() {
		for _, action := range []ledger.Action{ledger.ActionPause, ledger.ActionResume, ledger.ActionStop, ledger.ActionStart, ledger.ActionHandover, ledger.ActionArm} {
			command, start := ledger.Control{Action: action, IsForced: action == ledger.ActionHandover}, time.Now()
			DescribeEffect(state, &command)
			leader.Apply(0, state.Index()+1, 1, &ledger.Batch{Controls: []ledger.Control{command}})
			b.ReportMetric(float64(time.Since(start).Milliseconds()), action.String()+"-ms")
		}
	}
	b.ReportMetric(float64(len(state.Plan().Instances)), "instances")
}
