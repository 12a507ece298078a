package repair

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// replayLog returns the state at the end of stored and, by domain, the lowest budget that may be in force there.
func replayLog(initial *plan.Plan, stored consensus.StoredLog) (_ *ledger.State, budgets []region.Milliwatts, _ error) {
	state, err := ledger.RestoreState(initial, stored.Snapshot.Data)
	if err != nil {
		return nil, nil, fmt.Errorf("decode the snapshot in %s: %w", stored.Path, err)
	}
	// An entry may have been acknowledged although this node never learned so.
	updateBudgets := func(isCommitted bool) {
		for domain := range state.Plan().Domains {
			if budget := state.GetBudget(region.DomainID(domain)); domain == len(budgets) {
				budgets = append(budgets, budget)
			} else if isCommitted || budget < budgets[domain] {
				budgets[domain] = budget
			}
		}
	}
	updateBudgets(true)
	for _, entry := range stored.Entries {
		if entry.Index <= stored.Snapshot.Index {
			continue
		}
		batch, err := ledger.DecodeBatch(state.Plan(), entry.Data)
		if err != nil {
			return nil, nil, fmt.Errorf("decode entry %d in %s: %w", entry.Index, stored.Path, err)
		}
		if changes := state.Apply(entry.Index, entry.Term, batch); changes.BudgetChanged || changes.PlanChanged {
			updateBudgets(entry.Index <= stored.CommitIndex)
		}
	}
	return state, budgets, nil
}
