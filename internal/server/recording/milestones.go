package recording

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/timeline"
)

// maxMilestones is above the number of samples in the first 4 hours of a recovery.
const maxMilestones = 2048

// milestone is a new maximum of the ready instances, at a time at which every admitted service had min_ready. The
// ledger does not know which instances are startable, so the sampler cannot tell which of them is the serving time.
type milestone struct {
	Elapsed           time.Duration // negative if it was reached in entries that this node did not apply
	InstancesReady    int
	InstancesDeclared int // in the plan of that time; 0 in the file of an earlier release
}

// addMilestone returns the milestones with the present counts, if those are one. It modifies no earlier result.
func (s *sampler) addMilestone(state *ledger.State, counts timeline.Counts) []milestone {
	return s.appendMilestone(state, milestone{state.Time() - s.Recovery.Time, counts.InstancesReady, countDeclaredInstances(state)})
}

// addGap is addMilestone for a state that follows skipped entries.
func (s *sampler) addGap(state *ledger.State) []milestone {
	return s.appendMilestone(state, milestone{-1, countProgress(state).InstancesReady, countDeclaredInstances(state)})
}

func (s *sampler) appendMilestone(state *ledger.State, added milestone) []milestone {
	count := len(s.Milestones)
	if count == maxMilestones || count > 0 && s.Milestones[count-1].InstancesReady >= added.InstancesReady || !areServicesReady(state) {
		return s.Milestones
	}
	return append(slices.Clip(s.Milestones), added)
}

func areServicesReady(state *ledger.State) bool {
	return !slices.ContainsFunc(state.Plan().Order, func(id region.ServiceID) bool { return !state.ReadySet().IsServiceReady(id) })
}

func countDeclaredInstances(state *ledger.State) (count int) {
	for id := range state.Plan().Services {
		count += len(state.Plan().Services[id].Instances)
	}
	return count
}

// FindServingTime returns the first time in the latest recovery at which every admitted service had min_ready, and
// servingRatio of the startable instances of the plan of that time were ready. startableCount is that of the active
// plan. The result may be late by one sample of the timeline.
func (r *Recorder) FindServingTime(state *ledger.State, startableCount int, servingRatio float64) (elapsed time.Duration, isKnown bool) {
	if r.sampler.LastIndex != state.Index() || r.sampler.Recovery != state.RecoveryStart() {
		return 0, false
	}
	milestones, declaredCount := r.sampler.addMilestone(state, countProgress(state)), countDeclaredInstances(state)
	for _, reached := range milestones {
		addedCount := declaredCount - cmp.Or(reached.InstancesDeclared, declaredCount)
		// An instance that has been removed since counts as startable only if it became ready.
		formerCount := min(startableCount-addedCount, max(startableCount, milestones[len(milestones)-1].InstancesReady))
		if float64(reached.InstancesReady) >= servingRatio*float64(formerCount) {
			return reached.Elapsed, reached.Elapsed >= 0
		}
	}
	return 0, false
}
