package server

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

func (r *Replica) recordEntry(now clock.Instant, entry consensus.Committed, changes *ledger.Changes) {
	if r.config.Recorder == nil {
		return
	}
	if r.config.RecordsReports {
		for _, id := range slices.Concat(changes.Assignments, changes.Reports) {
			machine := r.coordinator.State().GetMachine(id)
			r.config.Recorder(history.Event{Time: now, Kind: history.ReportApplied, Machine: id, Nonce: machine.Nonce, Sequence: machine.Sequence})
		}
	}
	r.config.Recorder(history.Event{
		Time: now, Kind: history.EntryApplied, Node: r.config.Node, LedgerIndex: entry.Index, Digest: xxhash.Sum64(entry.Data),
		Sequence: region.Sequence(entry.Term),
	})
	for _, machine := range changes.Confirmations {
		kind := history.MachineSuspended
		if r.coordinator.State().ReadySet().IsConfirmed(machine) {
			kind = history.MachineConfirmed
		}
		r.config.Recorder(history.Event{Time: now, Kind: kind, Node: r.config.Node, LedgerIndex: entry.Index, Machine: machine})
	}
}

// logBatch logs the leader's decisions that an operator may need to know of.
func (r *Replica) logBatch(batch *ledger.Batch) {
	state, compiled, logger := r.coordinator.State(), r.coordinator.State().Plan(), r.config.Logger
	if batch.TermStart != ledger.TermContinued {
		logger.Info("leading", "term", r.term, "all_machines_suspended", batch.TermStart == ledger.TermStartCold, "ledger_index", state.Index())
	}
	if count := len(batch.Suspensions); count > 0 {
		logger.Warn("machines suspended", "machine_count", count, "first_machine", compiled.Machines[batch.Suspensions[0]].Name,
			"ledger_index", state.Index())
	}
	waived := slices.Concat(column.Map(batch.Waivers, func(waiver ledger.Waiver) plan.EdgeID { return waiver.Edge }),
		column.Map(batch.LocalWaivers, func(waiver ledger.LocalWaiver) plan.EdgeID { return waiver.Edge }))
	if len(waived) > 0 {
		edge := compiled.Edges[waived[0]]
		logger.Warn("soft edges waived", "edge_count", len(waived), "first_from", compiled.Services[edge.From].Name,
			"first_to", compiled.Services[edge.To].Name, "ledger_index", state.Index())
	}
}
