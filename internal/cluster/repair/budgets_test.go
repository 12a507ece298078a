package repair

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P2
func TestReplayLogAppliesOnlyCommittedRaises(t *testing.T) {
	compiled := regiontest.CompilePlan(t, `domains: [{name: site, budget_watts: 1000}]`)
	stored := consensus.StoredLog{Snapshot: consensus.Restored{Index: 1, Data: ledger.NewRecoverySnapshot(compiled, 0, []region.Milliwatts{500}).Encode()}}
	var entries []consensus.Committed
	for i, budget := range []region.Milliwatts{1, 300, 400} {
		batch := ledger.Batch{Controls: []ledger.Control{ledger.NewBudgetControl(0, budget)}}
		entries = append(entries, consensus.Committed{Index: region.LedgerIndex(i + 1), Data: batch.Encode()})
	}
	for _, test := range []struct {
		lastIndex, commitIndex region.LedgerIndex
		expected               region.Milliwatts
	}{{1, 1, 500}, {2, 1, 300}, {3, 2, 300}, {3, 3, 400}} {
		stored.Entries, stored.CommitIndex = entries[:test.lastIndex], test.commitIndex
		if _, actual, err := replayLog(compiled, stored); err != nil || actual[0] != test.expected {
			t.Errorf("replayLog(last index %d, commit index %d) = %v, %v, expected %v", test.lastIndex, test.commitIndex, actual, err, test.expected)
		}
	}
}

// P2: the sources may be backups from before the raise was undone.
func TestRecoveryEndsARaisedBudget(t *testing.T) {
	const raised = 2000 * region.Watt
	recovery := Recovery{plan: regiontest.CompilePlan(t, "domains: [{name: site, budget_watts: 1000}]")}
	state := ledger.NewState(recovery.plan)
	state.Apply(1, 1, &ledger.Batch{Controls: []ledger.Control{ledger.NewBudgetControl(0, raised)}})
	if actual := state.GetBudget(0); actual != raised {
		t.Fatalf("GetBudget() = %v, expected %v", actual, raised)
	}
	recovery.mergeBudgets([]replayedLog{{state, []region.Milliwatts{raised}}})
	if expected := recovery.plan.Domains[0].Budget; recovery.budgets[0] != expected {
		t.Errorf("the recovered budget is %v, expected the manifest's %v", recovery.budgets[0], expected)
	}
}
