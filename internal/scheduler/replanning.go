package scheduler

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// rebuildDelayPerInstance delays the rebuild after a fenced machine has returned. A rebuild visits
// every instance, and a fenced domain returns one machine at a time.
const rebuildDelayPerInstance = 10 * time.Microsecond

func (s *Scheduler) getRebuildDelay() time.Duration {
	return rebuildDelayPerInstance * time.Duration(len(s.instances))
}

func listBudgets(state *ledger.State) []region.Milliwatts {
	budgets := make([]region.Milliwatts, len(state.Plan().Domains))
	for id := range budgets {
		budgets[id] = state.GetBudget(region.DomainID(id))
	}
	return budgets
}

// observeCapacity renews what depends on the budgets and on the fences.
func (s *Scheduler) observeCapacity(now clock.Instant, changes *ledger.Changes) {
	for _, machine := range changes.Fences {
		if s.state.GetMachine(machine).IsFenced {
			s.rebuildTime = now
		} else {
			s.rebuildTime = min(s.rebuildTime, now.Add(s.getRebuildDelay()))
		}
	}
	if len(changes.MinReadies) > 0 {
		s.rebuildTime = now
	}
	if !changes.BudgetChanged {
		return
	}
	if budgets := listBudgets(s.state); !slices.Equal(budgets, s.budgets) {
		s.budgets, s.rebuildTime = budgets, now
		s.updateBottleneck()
	}
}

func (s *Scheduler) rebuildDueReservations(now clock.Instant) {
	if now < s.rebuildTime {
		return
	}
	previous := s.reservations
	s.reservations, s.rebuildTime, s.needsPass = previous.rebuild(), clock.Never, true
	if !previous.isBinding() && !s.reservations.isBinding() {
		return
	}
	for service := range s.plan.Services {
		for _, id := range s.plan.Services[service].Instances {
			s.reservations.move(id, stageUnconfirmed, s.instances[id].getStage())
			s.reservations.refreshSilence(id)
			s.refreshCandidate(id)
		}
	}
}
