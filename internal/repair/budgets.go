package repair

import (
	"fmt"

	"lumen/internal/consensus"
	"lumen/internal/ledger"
	"lumen/internal/plan"
	"lumen/internal/region"
)

// readBudgets returns, by domain, the lowest budget that may be in force at the end of stored.
func readBudgets(compiled *plan.Plan, stored consensus.StoredLog) ([]region.Milliwatts, error) {
	state, err := ledger.RestoreState(compiled, stored.Snapshot.Data)
	if err != nil {
		return nil, fmt.Errorf("decode the snapshot in %s: %w", stored.Path, err)
	}
	budgets := make([]region.Milliwatts, len(compiled.Domains))
	for domain := range budgets {
		budgets[domain] = state.GetBudget(region.DomainID(domain))
	}
	for _, entry := range stored.Entries {
		if entry.Index <= stored.Snapshot.Index {
			continue
		}
		batch, err := ledger.DecodeBatch(compiled, entry.Data)
		if err != nil {
			return nil, fmt.Errorf("decode entry %d in %s: %w", entry.Index, stored.Path, err)
		}
		for _, change := range batch.Controls {
			// A later entry may have been acknowledged although this node never learned so.
			if change.Action == ledger.ActionSetBudget && (entry.Index <= stored.CommitIndex || change.Budget < budgets[change.Target.ID]) {
				budgets[change.Target.ID] = change.Budget
			}
		}
	}
	return budgets, nil
}
