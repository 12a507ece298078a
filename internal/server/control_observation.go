package server

import (
	"context"
	"encoding/json"
	"log/slog"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/control"
	"lumen.example/lumen.git/internal/server/coordinator"
)

func (r *Replica) recordControls(now clock.Instant, changes *ledger.Changes) {
	state := r.coordinator.State()
	for _, event := range changes.Events {
		encoded, _ := json.Marshal(control.ConvertEvent(event)) // only a wall clock past the year 9999 has no encoding
		r.config.Recorder.Record(history.Event{Time: now, Kind: history.OperatorEvent, Node: r.config.Node, LedgerIndex: event.Index, Detail: string(encoded)})
	}
	recordGrant := func(grant region.Grant, detail string, count int) {
		placement := state.GetPlacement(grant.Instance)
		r.config.Recorder.Record(history.Event{
			Time: now, Kind: history.ControlApplied, Node: r.config.Node, LedgerIndex: state.Index(), Detail: detail, Digest: uint64(count),
			Machine: placement.Machine, Service: placement.Service, Index: state.Plan().GetOrdinal(grant.Instance), Generation: grant.Generation,
		})
	}
	for _, victim := range changes.Preempted {
		recordGrant(victim, history.PreemptionDetail, 0)
	}
	for _, victim := range changes.Evicted {
		recordGrant(victim, history.DetailEviction, 0)
	}
	for _, preemption := range changes.AdvisoryPreemptions {
		for _, victim := range preemption.Victims {
			recordGrant(victim.Grant, history.PreemptionDetail+"_"+preemption.Reason.String(), 0)
		}
	}
	for _, excuse := range changes.Excuses {
		recordGrant(excuse.Grant, history.DetailExcuse, excuse.AttemptCount)
	}
	coordinator.RecordInferences(state, changes, func(event history.Event) {
		event.Time, event.Node = now, r.config.Node
		r.config.Recorder.Record(event)
	})
	for _, id := range changes.DowntimeHolds {
		placement, detail := state.Plan().Instances[id], history.DetailRelease
		if state.GetInstance(id).IsHeldAfterDowntime() {
			detail = history.DetailHold
		}
		r.config.Recorder.Record(history.Event{
			Time: now, Kind: history.ControlApplied, Node: r.config.Node, LedgerIndex: state.Index(), Detail: detail,
			Machine: placement.Machine, Service: placement.Service, Index: state.Plan().GetOrdinal(id),
		})
	}
	for _, machine := range changes.StayOffs {
		detail := history.DetailAllowOn
		if state.GetMachine(machine).StaysOff {
			detail = history.DetailStayOff
		}
		r.config.Recorder.Record(history.Event{Time: now, Kind: history.ControlApplied, Node: r.config.Node, LedgerIndex: state.Index(), Detail: detail, Machine: machine})
	}
	for _, control := range changes.Controls {
		event := history.Event{Time: now, Kind: history.ControlApplied, Node: r.config.Node, LedgerIndex: state.Index(), Detail: control.Action.String()}
		switch control.Action {
		case ledger.ActionSetBudget:
			event.Domain, event.Budget = region.DomainID(control.Target.ID), control.Budget
		case ledger.ActionDisableInference, ledger.ActionEnableInference:
			event.Digest = uint64(control.Inferences)
		case ledger.ActionAllowOn, ledger.ActionWarn:
			continue
		case ledger.ActionWaive:
			for _, edge := range state.ListWaivedEdges(&control) {
				event.Service, event.Digest = state.Plan().Edges[edge].From, uint64(control.Dependency)
				r.config.Recorder.Record(event)
			}
			continue
		case ledger.ActionFence, ledger.ActionStayOff:
			event.Detail = ledger.ActionFence.String()
			if control.Actor == ledger.SystemActor {
				event.Detail = history.DetailAutomaticFence
			}
			for event.Machine = range control.Target.ListMachines(state.Plan()) {
				r.config.Recorder.Record(event)
			}
			continue
		}
		r.config.Recorder.Record(event)
	}
	for _, opened := range changes.OpenedGates {
		r.config.Recorder.Record(history.Event{
			Time: now, Kind: history.ControlApplied, Node: r.config.Node, LedgerIndex: state.Index(), Detail: history.DetailOpenGate, Machine: opened.Machine,
		})
	}
	// These are the values after the entry, so they follow a handover in it.
	for _, id := range changes.MinReadies {
		r.config.Recorder.Record(history.Event{
			Time: now, Kind: history.ControlApplied, Node: r.config.Node, LedgerIndex: state.Index(), Detail: history.DetailMinReady,
			Service: id, Digest: uint64(state.GetMinReady(id)),
		})
	}
}

func (r *Replica) logControls(changes *ledger.Changes) {
	state, logger := r.coordinator.State(), r.config.Logger
	for _, event := range changes.Events {
		level := slog.LevelInfo
		if event.IsAlarm() {
			level = slog.LevelError
		}
		logger.Log(context.Background(), level, "event recorded", "action", event.Action, "target", event.Target, "actor", event.Actor,
			"reason", event.Reason, "effect", event.Detail, "ledger_index", event.Index)
	}
	if len(changes.DowntimeHolds) > 0 {
		logger.Warn("holds changed for instances that went down in standby; lumen status names them",
			"changed_count", len(changes.DowntimeHolds), "first_instance", state.Plan().FormatInstance(changes.DowntimeHolds[0]))
	}
	for _, control := range changes.Controls {
		if domain := region.DomainID(control.Target.ID); control.Action == ledger.ActionSetBudget && state.GetDraw(domain) > control.Budget {
			logger.Error("draw exceeds the lowered budget; shed load", "domain", state.Plan().Domains[domain].Name,
				"draw_watts", state.GetDraw(domain).Watts(), "budget_watts", control.Budget.Watts())
		}
	}
}
