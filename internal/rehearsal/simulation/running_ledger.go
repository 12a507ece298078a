package simulation

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/scheduler"
)

// buildRunningLedger returns the ledger of the region before its power was cut: every machine is
// confirmed, and runs the instances that the scheduler can fit into the budgets.
func buildRunningLedger(compiled *plan.Plan) *ledger.State {
	state := ledger.NewState(compiled)
	applyBatch := func(batch ledger.Batch) { state.Apply(state.Index()+1, 1, &batch) }
	applyBatch(ledger.Batch{TermStart: ledger.TermStartCold})
	isRunning := scheduler.FindFeasibleInstances(state)
	var inventory []region.InstanceState
	for machine := range region.MachineID(len(compiled.Machines)) {
		inventory = inventory[:0]
		for _, id := range compiled.Machines[machine].Instances {
			found := region.InstanceState{Grant: region.Grant{Instance: id, Generation: state.Generation()}, Phase: region.PhaseRunning}
			if compiled.GetService(id).Type == manifest.TypeOneshot {
				found.Phase = region.PhaseCompleted
			}
			if isRunning.Test(uint(id)) {
				inventory = append(inventory, found)
			}
		}
		applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: machine, BootID: "before the power cut", Nonce: 1, Inventory: inventory}}})
		applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: machine, HeardIndex: state.Index()}}})
	}
	applyBatch(ledger.Batch{Watermark: state.Index()})
	return state
}

// buildInitialLedger returns the ledger at power-on.
func buildInitialLedger(config *Config) *ledger.State {
	buildLedger := buildRunningLedger
	if config.EmptyLedger {
		buildLedger = ledger.NewState
	}
	state := buildLedger(config.Plan)
	if len(config.RecordedDurations) > 0 {
		state.Apply(state.Index()+1, state.Term(), &ledger.Batch{Durations: config.RecordedDurations})
	}
	return state
}
