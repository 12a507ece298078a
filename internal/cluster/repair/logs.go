package repair

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// replayedLog is the result of replayLog.
type replayedLog struct {
	state   *ledger.State
	budgets []region.Milliwatts
}

// readLogs finds the newest plan and state, and the range of each budget.
func (r *Recovery) readLogs() error {
	initial := r.plan
	var unusableRevision plan.Revision
	var unusableErr error
	for _, path := range r.SourceDirectories {
		logs, err := consensus.ReadStoredLogs(filepath.Join(path, datadir.RaftDirectory))
		if err != nil {
			return err
		}
		r.logs = append(r.logs, logs...)
		// The copy is of a committed activation, so it goes before an uncommitted one of the same version.
		bundle, err := (&datadir.Directory{Path: path}).ReadAppliedPlan()
		if errors.Is(err, diskformat.ErrVersion) {
			return err
		} else if err != nil {
			continue
		}
		if err := r.adoptPlan(ledger.NewStoredPlan(bundle.Revision, bundle.Encode())); err != nil && bundle.Revision.IsNewerThan(unusableRevision) {
			unusableRevision, unusableErr = bundle.Revision, fmt.Errorf("%s: %w", filepath.Join(path, datadir.AppliedPlanFile), err)
		}
	}
	if err := r.replayLogs(initial); err != nil {
		return err
	}
	if unusableRevision.IsNewerThan(r.plan.Revision) {
		return fmt.Errorf("%w; only a ledger node's intact copy holds every command. Remove the file to recover with plan version %d", unusableErr, r.plan.Revision.Version())
	}
	return nil
}

func (r *Recovery) replayLogs(initial *plan.Plan) error {
	var replays []replayedLog
	replayFrom := func(base *plan.Plan, stored consensus.StoredLog) (*ledger.State, error) {
		state, budgets, err := replayLog(base, stored)
		if err != nil {
			return nil, err
		}
		replays = append(replays, replayedLog{state, budgets})
		r.adoptTrust(state.Trust())
		return state, r.adoptPlan(state.AppliedPlan())
	}
	r.lostState = ledger.NewState(initial)
	for _, stored := range r.logs {
		r.lastIndex = max(r.lastIndex, stored.GetLastIndex())
		if hasGap(stored) {
			continue
		}
		state, err := replayFrom(initial, stored)
		if err != nil {
			return err
		}
		if compareStates(state, r.lostState) > 0 {
			r.lostState = state
		}
	}
	for _, stored := range r.logs {
		if !hasGap(stored) || stored.GetLastIndex() <= r.lostState.Index() {
			continue
		}
		stored.Snapshot = consensus.Restored{}
		state, err := replayFrom(r.plan, stored)
		if err != nil {
			return err
		}
		r.partialStates = append(r.partialStates, state)
	}
	r.mergeBudgets(replays)
	return nil
}

// compareStates orders the ends of two logs as Raft does. The longer one may end with entries that a later leader replaced.
func compareStates(a, b *ledger.State) int {
	return cmp.Or(cmp.Compare(a.Index().Epoch(), b.Index().Epoch()), cmp.Compare(a.Term(), b.Term()), cmp.Compare(a.Index(), b.Index()))
}

func (r *Recovery) mergeBudgets(replays []replayedLog) {
	r.budgets = column.Map(r.plan.Domains, func(domain plan.Domain) region.Milliwatts { return domain.Budget })
	r.highestBudgets = slices.Clone(r.budgets)
	for _, replay := range replays {
		for id, budget := range replay.budgets {
			if r.plan.HasDomain(region.DomainID(id), replay.state.Plan().Domains[id].Name) {
				r.budgets[id], r.highestBudgets[id] = min(r.budgets[id], budget), max(r.highestBudgets[id], budget)
			}
		}
	}
}

// adoptPlan ignores a plan that is nil, damaged or not newer. It fails if the launch fields of a newer one are incomplete.
func (r *Recovery) adoptPlan(stored *ledger.StoredPlan) error {
	if stored == nil || !stored.Revision.IsNewerThan(r.plan.Revision) {
		return nil
	}
	if compiled, err := stored.Decode(); err == nil {
		if _, err := datadir.LoadPlanFiles(stored.GetBundle(), stored.Decode); err != nil {
			return err
		}
		r.plan, r.appliedPlan = compiled, stored
	}
	return nil
}

// lacksEntries reports whether lostState precedes the end of the lost ledger, or is only where a damaged log ends.
func (r *Recovery) lacksEntries() bool {
	hasIntactLog := slices.ContainsFunc(r.logs, func(stored consensus.StoredLog) bool {
		return stored.Damage == nil && stored.GetLastIndex() >= r.lostState.Index()
	})
	return !hasIntactLog || r.lostState.Term() == 0 && r.lostState.Index().Epoch() == 0 || len(r.partialStates) > 0 ||
		r.lostState.Plan().Revision != r.plan.Revision || r.survey.PlanVersion > r.plan.Revision.Version()
}
