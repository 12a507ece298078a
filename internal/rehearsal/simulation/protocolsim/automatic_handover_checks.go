package protocolsim

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// checkAutomaticHandover checks a new entry against the earlier entries, which end at position.
func (s *simulation) checkAutomaticHandover(position int, state *ledger.State) {
	earlier := s.invariants.entries[:position]
	previous := earlier[position-1].state
	if !s.settings.hasAutomaticHandover || state.Index() != previous.Index()+1 {
		return
	}
	for _, event := range state.Events()[len(previous.Events()):] {
		if event.Action == ledger.ActionHandover.String() && event.Actor == ledger.SystemActor {
			s.result.Counts["automatic handover"]++
			s.checkHandoverConditions(earlier)
		}
	}
	for _, m := range s.machines {
		for _, id := range state.ListHosted(m.id) {
			isGranted := state.GetInstance(id).Generation > previous.GetInstance(id).Generation && state.GetInstance(id).Phase == region.PhaseStarting
			if !isGranted || !state.IsStandby() {
				continue
			}
			s.result.Counts["grant in standby"]++
			if !state.IsGated(id) {
				s.reportFailure("start in standby: %s is granted at index %d", s.plan.FormatInstance(id), state.Index())
			}
		}
		before, after := previous.GetMachine(m.id), state.GetMachine(m.id)
		s.result.Counts["lowered gate surge"] += countIf(after.GateSurge < before.GateSurge && after.BootID == before.BootID)
		if before.Owner != ledger.OwnerScheduler && after.Owner == ledger.OwnerScheduler && !hasOperatorHandover(previous, state) {
			s.checkAutomaticOpening(earlier, state, m)
		}
	}
}

func hasOperatorHandover(previous, state *ledger.State) bool {
	return slices.ContainsFunc(state.Events()[len(previous.Events()):], func(event ledger.Event) bool {
		return event.Action == ledger.ActionHandover.String() && event.Actor != ledger.SystemActor
	})
}

// isOlderThanHandoverAfter allows for the drift of the leader's clock.
func (s *simulation) isOlderThanHandoverAfter(entry appliedEntry) bool {
	return s.now.Sub(entry.time) >= time.Duration(float64(s.plan.HandoverAfter)*(1-2*maxDrift))
}

// checkHandoverConditions takes the entries on which the leader has proposed a handover.
func (s *simulation) checkHandoverConditions(earlier []appliedEntry) {
	state, hasServed := earlier[len(earlier)-1].state, false
	for _, entry := range earlier {
		hasServed = !entry.state.IsStandby() && (hasServed || isServing(entry.state) && s.isOlderThanHandoverAfter(entry))
	}
	closed := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
		return !state.ReadySet().IsConfirmed(m.id) || state.GetMachine(m.id).Owner == ledger.OwnerScheduler
	})
	canRunAll := s.fitsBudgets(state, closed, func(m *machine) (watts region.Milliwatts) {
		for _, id := range s.plan.Machines[m.id].Instances {
			watts += max(0, s.plan.GetService(id).GetSteadyWatts()-state.GetInstanceDraw(id))
		}
		return watts
	})
	switch {
	case !hasServed || !isServing(state):
		s.reportFailure("early handover: the region has not served for %v at index %d", s.plan.HandoverAfter, state.Index())
	case hasUnreadyExcludedService(state):
		s.reportFailure("handover of a refused service: it would start without its dependencies at index %d", state.Index())
	case state.HasPauseOrStop() || len(closed) == 0:
		s.reportFailure("overruled operator: the handover after index %d ends a pause, a stop or an arming", state.Index())
	case !canRunAll:
		s.reportFailure("handover on a short supply: the declared instances exceed a budget at index %d", state.Index())
	}
}

// hasUnreadyExcludedService reports whether an open gate would start a refused or blocked service (P1, P4).
func hasUnreadyExcludedService(state *ledger.State) bool {
	for id, service := range state.Plan().Services {
		if service.Admission != plan.Admitted && len(service.Instances) > 0 && !state.ReadySet().IsServiceReady(region.ServiceID(id)) {
			return true
		}
	}
	return false
}

// checkAutomaticOpening leaves the budgets to verify.
func (s *simulation) checkAutomaticOpening(earlier []appliedEntry, state *ledger.State, m *machine) {
	previous, record := earlier[len(earlier)-1].state, state.GetMachine(m.id)
	missing := slices.DeleteFunc(slices.Clone(s.plan.Machines[m.id].Instances), func(id region.InstanceID) bool {
		return state.GetInstance(id).Phase.IsReady() || previous.GetInstance(id).Phase.IsReady()
	})
	s.result.Counts["gate opened after a reboot"] += countIf(previous.GetMachine(m.id).Owner == ledger.OwnerUndecided)
	switch {
	case state.IsPaused():
		s.reportFailure("gate in a pause: that of %s opens at index %d", m.name, state.Index())
	case slices.ContainsFunc(missing, state.IsPreparing):
		s.reportFailure("gate beside a preparation: that of %s opens at index %d", m.name, state.Index())
	case len(missing) > 0 && record.GateSurge == 0:
		s.reportFailure("uncharged gate: that of %s opens at index %d", m.name, state.Index())
	case slices.ContainsFunc(missing, state.IsGated) && isNewlyRebooted(previous, m.id) && s.isInRecentDomainOutage(earlier, m, record.BootIndex):
		s.reportFailure("skipped recovery: the gate of %s opens at index %d, before its gated instances had %v", m.name, state.Index(), s.plan.HandoverAfter)
	}
}

// isInRecentDomainOutage reports whether m has rebooted within handover_after, and since then no
// machine of its domain has been confirmed with an open gate.
func (s *simulation) isInRecentDomainOutage(earlier []appliedEntry, m *machine, bootIndex region.LedgerIndex) bool {
	position, isFound := s.invariants.findEntry(bootIndex)
	return isFound && !slices.ContainsFunc(earlier[position:], func(entry appliedEntry) bool {
		return s.isOlderThanHandoverAfter(entry) || slices.ContainsFunc(s.machines, func(other *machine) bool {
			record := entry.state.GetMachine(other.id)
			return other.domain == m.domain && record.Status.IsConfirmed() && record.Owner != ledger.OwnerUndecided
		})
	})
}
