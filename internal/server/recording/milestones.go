package recording

import (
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
	Elapsed        time.Duration // negative if it was reached in entries that this node did not apply
	InstancesReady int
}

// addMilestone returns the milestones with the present counts, if those are one. It modifies no earlier result.
func (s *sampler) addMilestone(state *ledger.State, counts timeline.Counts) []milestone {
	return s.appendMilestone(state, milestone{state.Time() - s.Recovery.Time, counts.InstancesReady})
}

// addGap is addMilestone for a state that follows skipped entries.
func (s *sampler) addGap(state *ledger.State) []milestone {
	return s.appendMilestone(state, milestone{-1, countProgress(state).InstancesReady})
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

// FindServingTime returns the first time in the latest recovery at which every admitted service had min_ready, and
// instanceCount instances were ready. It may be late by one sample of the timeline.
func (r *Recorder) FindServingTime(state *ledger.State, instanceCount int) (elapsed time.Duration, isKnown bool) {
	if r.sampler.LastIndex != state.Index() || r.sampler.Recovery != state.RecoveryStart() {
		return 0, false
	}
	for _, reached := range r.sampler.addMilestone(state, countProgress(state)) {
		if reached.InstancesReady >= instanceCount {
			return reached.Elapsed, reached.Elapsed >= 0
		}
	}
	return 0, false
}
