package repair

import (
	"errors"
	"fmt"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// firstSnapshotIndex is that of the empty snapshot with which lumen init begins a log.
const firstSnapshotIndex = 1

// hasGap reports whether the snapshot on which the entries of stored build is unreadable.
func hasGap(stored consensus.StoredLog) bool {
	return len(stored.Entries) > 0 && stored.Entries[0].Index > max(stored.Snapshot.Index, firstSnapshotIndex)+1
}

// replayLog returns the state at the end of stored and, by domain, the lowest budget that may be in force there.
func replayLog(initial *plan.Plan, stored consensus.StoredLog) (_ *ledger.State, budgets []region.Milliwatts, _ error) {
	state, err := ledger.RestoreState(initial, stored.Snapshot.Data)
	if err != nil {
		return nil, nil, fmt.Errorf("decode the snapshot in %s: %w", stored.Path, err)
	}
	// An entry may have been acknowledged although this node never learned so.
	previous := state.Plan()
	updateBudgets := func(isCommitted bool) {
		for domain, row := range state.Plan().Domains {
			if budget := state.GetBudget(region.DomainID(domain)); domain == len(budgets) {
				budgets = append(budgets, budget)
			} else if isCommitted || budget < budgets[domain] || !previous.HasDomain(region.DomainID(domain), row.Name) {
				budgets[domain] = budget
			}
		}
		previous = state.Plan()
	}
	updateBudgets(true)
	for _, entry := range stored.Entries {
		if entry.Index <= stored.Snapshot.Index {
			continue
		}
		batch, err := ledger.DecodeBatch(state.Plan(), entry.Data)
		if err != nil && hasGap(stored) && !errors.Is(err, diskformat.ErrVersion) {
			continue // It was written for a plan that the gap hides.
		} else if err != nil {
			return nil, nil, fmt.Errorf("decode entry %d in %s: %w", entry.Index, stored.Path, err)
		}
		if changes := state.Apply(entry.Index, entry.Term, batch); changes.BudgetChanged || changes.PlanChanged {
			updateBudgets(entry.Index <= stored.CommitIndex)
		}
	}
	return state, budgets, nil
}
