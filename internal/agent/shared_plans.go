package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/plan"
)

const (
	maxSharedPlans = 3 // besides the plan of lumen init
	// sharedStagingInterval paces a plan change. Real machines each have a processor and a disk for
	// it, and these agents share one of each (journal/plan-changes.md).
	sharedStagingInterval = 12 * time.Millisecond
)

// SharedPlans lets the agents of one process, as in a large drill, hold one copy of each plan. One of
// them fetches a new plan for all, and their directories store only their launch fields.
type SharedPlans struct {
	turns, fetches *semaphore.Weighted

	mutex sync.Mutex
	plans []datadir.PlanFiles // without launches
}

// NewSharedPlans takes the complete plan of lumen init.
func NewSharedPlans(initial *plan.Plan) *SharedPlans {
	return &SharedPlans{
		turns: semaphore.NewWeighted(1), fetches: semaphore.NewWeighted(1),
		plans: []datadir.PlanFiles{{Plan: initial}},
	}
}

// awaitTurn accepts a nil receiver.
func (s *SharedPlans) awaitTurn(ctx context.Context) error {
	if s == nil {
		return nil
	}
	if err := s.turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.turns.Release(1)
	clock.Sleep(ctx, sharedStagingInterval)
	return ctx.Err()
}

// find accepts a nil receiver.
func (s *SharedPlans) find(revision plan.Revision) (_ datadir.PlanFiles, isFound bool) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if i := slices.IndexFunc(s.plans, func(files datadir.PlanFiles) bool { return files.Plan.Revision == revision }); i >= 0 {
			return s.plans[i], true
		}
	}
	return datadir.PlanFiles{}, false
}

func (s *SharedPlans) findOrFetch(ctx context.Context, revision plan.Revision, fetch func() (datadir.PlanFiles, error)) (datadir.PlanFiles, error) {
	if err := s.fetches.Acquire(ctx, 1); err != nil {
		return datadir.PlanFiles{}, err
	}
	defer s.fetches.Release(1)
	if files, isFound := s.find(revision); isFound {
		return files, nil
	}
	files, err := fetch()
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.plans = append(s.plans, files)
		if len(s.plans) > 1+maxSharedPlans {
			s.plans = slices.Delete(s.plans, 1, 2)
		}
	}
	return files, err
}
