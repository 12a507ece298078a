package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
)

// AdoptState makes a scheduler that was built for a ledger.Successor follow state, which has taken over that
// successor. missed is its Missed. No pass must have run.
func (s *Scheduler) AdoptState(now clock.Instant, state *ledger.State, missed *ledger.Changes) {
	s.state, s.shares.state, s.softEdges.state, s.wave.trial = state, state, state, state.NewTrial()
	s.replacer.trial = state.NewTrial()
	// A soft_timeout counts from the activation at the earliest. ModeChanged has every gate and soft timer checked again.
	s.softEdges.stopTimers()
	changes := &ledger.Changes{Fences: missed.Fences, Unpowered: missed.Unpowered, MinReadies: missed.MinReadies, BudgetChanged: missed.BudgetChanged, ModeChanged: true}
	for _, id := range missed.Instances {
		if !s.plan.Instances[id].IsRemoved {
			s.instances[id].hasOverdueTimer = false // it may be that of an earlier grant
			s.observeInstance(now, id)
			s.preemption.suspectMachines.Set(uint(s.plan.Instances[id].Machine)) // the plan may give its start a dependency that is missing
			changes.Records = append(changes.Records, id)
		}
	}
	if slices.ContainsFunc(missed.Instances, state.MayHaveFormerDraw) { // the former plan may have opened or closed its grant since the copy
		s.extra.refreshFormerDraws(state)
		s.requestUpdate(now, true)
	}
	s.observeAllReplacements(now)
	s.loadWindows(now)
	s.Observe(now, changes)
}
