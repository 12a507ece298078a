package scheduler

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// IsInferenceEnabled reports whether both Config and the ledger allow any member of kinds.
func (s *trackedState) IsInferenceEnabled(kinds ledger.Inferences) bool {
	return s.state.IsInferenceEnabled(kinds &^ s.disabledInferences)
}

// GetPreemptionTime returns when PreemptStarts begins to accept the present start of an instance or a replacement, or clock.Never.
func (s *Scheduler) GetPreemptionTime(id region.InstanceID, reason ledger.PreemptionReason) clock.Instant {
	spareTime, isPreemptible := s.state.GetSpareTime(id, reason)
	if !isPreemptible || !s.IsInferenceEnabled(reason.Inference()) {
		return clock.Never
	}
	return s.getStartTime(id).Add(s.speed.ToClock(spareTime))
}

// PreemptStarts adds a ledger.AdvisoryPreemption to batch, of the instances whose GetPreemptionTime has come.
// A preempted instance has no backoff, so the caller must keep it from starting again too early.
func (s *Scheduler) PreemptStarts(now clock.Instant, batch *ledger.Batch, reason ledger.PreemptionReason, instances []region.InstanceID, evidence string) (preemptedCount int) {
	preemption := ledger.AdvisoryPreemption{Reason: reason, Evidence: evidence}
	for _, id := range instances {
		if preemptionTime := s.GetPreemptionTime(id, reason); preemptionTime <= now {
			spareTime, _ := s.state.GetSpareTime(id, reason) // as a base, it keeps the rounding of the speed from shortening the age
			preemption.Victims = append(preemption.Victims, ledger.AdvisoryVictim{Grant: s.getLatestGrant(id), Age: spareTime + s.speed.ToScenario(now.Sub(preemptionTime))})
		}
	}
	if len(preemption.Victims) > 0 {
		batch.AdvisoryPreemptions = append(batch.AdvisoryPreemptions, preemption)
	}
	return len(preemption.Victims)
}

// ExcuseAttempts adds a ledger.Excuse to batch, for up to count of the failed attempts in a row of an instance or a replacement.
// Its backoff becomes that of the remaining ones.
func (s *trackedState) ExcuseAttempts(batch *ledger.Batch, id region.InstanceID, count int) (excusedCount int) {
	excusedCount = min(count, s.state.CountExcusableAttempts(id))
	if excusedCount <= 0 || !s.IsInferenceEnabled(ledger.AllInferences) {
		return 0
	}
	batch.Excuses = append(batch.Excuses, ledger.Excuse{Grant: s.getLatestGrant(id), RemainingFailures: s.state.GetInstance(id).Failures - uint16(excusedCount)})
	return excusedCount
}
