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

// maxHoldDelay allows for the rounding of a downtime to seconds, and for the delay of a review.
const maxHoldDelay = holdDelay + 2*time.Second

func newCoordinatorConfig() coordinator.Config {
	config := coordinator.NewConfig()
	config.HoldDelay = holdDelay
	return config
}

// checkDowntimeHolds checks the holds of a new entry against the earlier entries, which end at position.
func (s *simulation) checkDowntimeHolds(position int, state *ledger.State) {
	previous := s.invariants.entries[position-1].state
	if s.settings.hasPlanChanges && !s.settings.hasAutomaticHandover { // those seeds have no handover
		return
	}
	isReviewable := state.Term() == previous.Term() && state.Time() > previous.Time() // else it is no ordinary batch
	// A handover may follow the arming in the same entry.
	isArming := previous.IsStandby() && (!state.IsStandby() || hasControlAfter(state, previous.Index(), ledger.ActionArm))
	for index := range state.Plan().Instances {
		id := region.InstanceID(index)
		name, before, after := state.Plan().FormatInstance(id), previous.GetInstance(id), state.GetInstance(id)
		switch {
		case before.IsHeldAfterDowntime() && after.IsHeldAfterDowntime() && after.Generation > before.Generation:
			s.reportFailure("held start: %s is granted at index %d", name, state.Index())
		case !before.IsHeldAfterDowntime() && after.IsHeldAfterDowntime() && isArming && s.wasOutlived(position, state, id):
			s.result.Counts["downtime hold at the arming"]++
		case !before.IsHeldAfterDowntime() && after.IsHeldAfterDowntime():
			s.result.Counts["downtime hold"]++
			if s.measureDowntime(position, state, id, false) < holdDelay {
				s.reportFailure("early hold: %s is held at index %d, and was ready less than %v before", name, state.Index(), holdDelay)
			}
		case before.IsHeldAfterDowntime() && !after.IsHeldAfterDowntime():
			if !previous.IsStandby() && !state.ReadySet().IsReady(id) && !hasControlAfter(state, previous.Index(), ledger.ActionStart) && !s.endsProvisionalHold(position, state, id) {
				s.reportFailure("lost hold: that of %s ends at index %d without a probe or a start", name, state.Index())
			}
		case !after.IsHeldAfterDowntime() && isReviewable && isSeenDown(state, id) && hasNoExemption(state, id) && s.measureDowntime(position, previous, id, true) > maxHoldDelay:
			s.reportFailure("missed hold: %s has been down in standby for over %v at index %d", name, maxHoldDelay, state.Index())
		}
	}
}

// wasOutlived reports whether the machine of an instance was confirmed in a later entry than the one in which it went down.
func (s *simulation) wasOutlived(position int, last *ledger.State, id region.InstanceID) bool {
	machine, confirmedCount := last.Plan().Instances[id].Machine, 0
	for _, entry := range slices.Backward(s.invariants.entries[:position]) {
		if entry.state.ReadySet().IsReady(id) {
			break
		}
		confirmedCount += countIf(entry.state.ReadySet().IsConfirmed(machine))
	}
	return confirmedCount >= 2
}

// endsProvisionalHold reports whether state has the first registration of a machine that was shut down, and was silent
// since the arming held the instance.
func (s *simulation) endsProvisionalHold(position int, state *ledger.State, id region.InstanceID) bool {
	machine := state.Plan().Instances[id].Machine
	if !isShutDownInOrder(machine) || state.GetMachine(machine).BootIndex != state.Index() {
		return false
	}
	for _, entry := range slices.Backward(s.invariants.entries[:position]) {
		if entry.state.IsStandby() || entry.state.ReadySet().IsConfirmed(machine) {
			return entry.state.IsStandby() && !entry.state.GetInstance(id).IsHeldAfterDowntime()
		}
	}
	return false
}

// isShutDownInOrder selects the machines whose agents report each earlier boot as ledger.Registration.StoppedBootID.
func isShutDownInOrder(machine region.MachineID) bool { return machine%2 == 1 }

// isSeenDown reports whether, in standby and with no sign of a drain or an outage, an agent is heard to find no process.
func isSeenDown(state *ledger.State, id region.InstanceID) bool {
	const minDrainCount = 10
	compiled, downCount, probingCount := state.Plan(), 0, 0
	isProbing := func(machine region.MachineID) bool {
		return state.GetMachine(machine).Status.IsConfirmed() && state.GetMachine(machine).Owner == ledger.OwnerScheduler
	}
	if !state.IsStandby() || !isProbing(compiled.Instances[id].Machine) || state.GetInstance(id).Phase != region.PhaseIdle {
		return false
	}
	for other := range region.InstanceID(len(compiled.Instances)) {
		downCount += countIf(!state.ReadySet().IsReady(other))
	}
	for machine := range region.MachineID(len(compiled.Machines)) {
		probingCount += countIf(isProbing(machine))
	}
	return downCount < minDrainCount && 2*probingCount > len(compiled.Machines)
}

func hasNoExemption(state *ledger.State, id region.InstanceID) bool {
	compiled, service := state.Plan(), state.Plan().GetService(id)
	return service.Replace != manifest.ReplaceAlways && service.Type != manifest.TypeGated &&
		!hasControlAfter(state, 0, ledger.ActionStart) &&
		!slices.ContainsFunc(service.Dependencies, func(edge plan.EdgeID) bool { return !compiled.Edges[edge].Soft })
}

// measureDowntime returns the ledger time before last for which no entry has shown an instance ready. With
// isStrict, those entries must also be of one leader and one standby, and satisfy isSeenDown. The first of them then does not
// count, because the review that follows it waits for its commit.
func (s *simulation) measureDowntime(position int, last *ledger.State, id region.InstanceID, isStrict bool) (downtime time.Duration) {
	later := last
	for _, entry := range slices.Backward(s.invariants.entries[:position]) {
		state := entry.state
		if state.ReadySet().IsReady(id) || isStrict && (state.Term() != last.Term() || !isSeenDown(state, id) || hasControlAfter(last, state.Index(), ledger.ActionArm)) {
			break
		}
		if !isStrict {
			later = state
		}
		downtime, later = last.Time()-later.Time(), state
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
