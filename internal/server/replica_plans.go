package server

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/planchange"
)

func (r *Replica) recordActivation(now clock.Instant, activation *ledger.PlanActivation) {
	if r.config.Recorder == nil {
		return
	}
	state := r.coordinator.State()
	bundle := state.AppliedPlan().GetBundle()
	if activation.Event.Action == planchange.ActionRollback { // the checker judges the activation by it
		r.config.Recorder(history.Event{Time: now, Kind: history.ControlApplied, Node: r.config.Node, LedgerIndex: state.Index(), Detail: planchange.ActionRollback})
	}
	r.config.Recorder(history.Event{
		Time: now, Kind: history.PlanActivated, Node: r.config.Node, LedgerIndex: state.Index(), Generation: state.PlanGeneration(), Detail: string(bundle.Plan),
	})
	if activation.StopsRemoved {
		r.config.Recorder(history.Event{Time: now, Kind: history.ControlApplied, Node: r.config.Node, LedgerIndex: state.Index(), Detail: planchange.ActionApply})
	}
}

// followPlan keeps the change indexes, so that a subscriber gets only what the activation has changed for it.
func (s *ledgerSource) followPlan() {
	added := make([]region.LedgerIndex, len(s.state.Plan().Machines)-len(s.reportIndexes))
	s.assignmentIndexes, s.reportIndexes = append(s.assignmentIndexes, added...), append(s.reportIndexes, added...)
	s.changedRecords.ClearAll()
	s.view.MirrorPlan(s.state.ReadySet(), s.state.Index())
}

func (r *Replica) publishPlanStatus() {
	state := r.coordinator.State()
	status := protocol.PlanStatus{Active: state.Plan().Revision, FirstGeneration: state.PlanGeneration()}
	if staged := state.StagedPlan(); staged != nil {
		status.Staged = staged.Revision
	}
	r.publisher.SetPlan(state.Plan())
	r.publisher.SetPlanStatus(status)
}
