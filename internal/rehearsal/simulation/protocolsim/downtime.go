package protocolsim

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// holdDelay is short enough for holds to begin and end within the faults of a seed.
const holdDelay = 6 * time.Second

func newCoordinatorConfig() coordinator.Config {
	config := coordinator.NewConfig()
	config.HoldDelay = holdDelay
	return config
}

// checkDowntimeHolds checks the holds of a new entry against the earlier entries, which end at position.
func (s *simulation) checkDowntimeHolds(position int, state *ledger.State) {
	previous := s.invariants.entries[position-1].state
	if s.settings.hasPlanChanges { // those seeds have no handover
		return
	}
	for index := range state.Plan().Instances {
		id := region.InstanceID(index)
		name, before, after := state.Plan().FormatInstance(id), previous.GetInstance(id), state.GetInstance(id)
		switch {
		case before.IsHeldAfterDowntime() && after.IsHeldAfterDowntime() && after.Generation > before.Generation:
			s.reportFailure("held start: %s is granted at index %d", name, state.Index())
		case !before.IsHeldAfterDowntime() && after.IsHeldAfterDowntime():
			s.result.Counts["downtime hold"]++
			if s.measureDowntime(position, state, id, false) < holdDelay {
				s.reportFailure("early hold: %s is held at index %d, and was ready less than %v before", name, state.Index(), holdDelay)
			}
		case before.IsHeldAfterDowntime() && !after.IsHeldAfterDowntime():
			if !previous.IsStandby() && !state.ReadySet().IsReady(id) && !hasControlAfter(state, previous.Index(), ledger.ActionStart) {
				s.reportFailure("lost hold: that of %s ends at index %d without a probe or a start", name, state.Index())
			}
		case !after.IsHeldAfterDowntime() && isAlwaysHeld(state, id) && s.measureDowntime(position, previous, id, true) > 2*holdDelay:
			s.reportFailure("missed hold: %s has been down in standby for over %v at index %d", name, 2*holdDelay, state.Index())
		}
	}
}

// isAlwaysHeld reports whether no exemption can apply to an instance.
func isAlwaysHeld(state *ledger.State, id region.InstanceID) bool {
	const minDrainCount = 10
	compiled, service := state.Plan(), state.Plan().GetService(id)
	return len(compiled.Instances) < minDrainCount && service.Type == manifest.TypeDaemon && service.Replace != manifest.ReplaceAlways &&
		!hasControlAfter(state, 0, ledger.ActionStart) &&
		!slices.ContainsFunc(service.Dependencies, func(edge plan.EdgeID) bool { return !compiled.Edges[edge].Soft })
}

// measureDowntime returns the ledger time before last for which no entry has shown an instance ready. With
// isStrict, those entries must also be of one leader in standby, who hears that the instance has no process.
func (s *simulation) measureDowntime(position int, last *ledger.State, id region.InstanceID, isStrict bool) (downtime time.Duration) {
	for _, entry := range slices.Backward(s.invariants.entries[:position]) {
		state, machine := entry.state, entry.state.GetMachine(s.plan.Instances[id].Machine)
		isSeenDown := state.IsStandby() && state.Term() == last.Term() && machine.Status.IsConfirmed() && machine.Owner == ledger.OwnerScheduler &&
			state.GetInstance(id).Phase == region.PhaseIdle
		if state.ReadySet().IsReady(id) || isStrict && !isSeenDown {
			break
		}
		downtime = last.Time() - state.Time()
	}
	return downtime
}

func hasControlAfter(state *ledger.State, index region.LedgerIndex, action ledger.Action) bool {
	return slices.ContainsFunc(state.Events(), func(event ledger.Event) bool { return event.Index > index && event.Action == action.String() })
}

// releaseDowntimeHolds is the operator who finds that nothing was retired. It returns "" once nothing is held.
func (s *simulation) releaseDowntimeHolds(state *ledger.State) string {
	held := state.ListDowntimeHolds()
	for _, id := range held {
		s.queueControl(ledger.Control{Action: ledger.ActionStart, Target: target.Target{Kind: target.Instance, ID: uint32(id)}})
	}
	if len(held) > 0 {
		return state.Plan().FormatInstance(held[0]) + " is held after its downtime"
	}
	return ""
}
