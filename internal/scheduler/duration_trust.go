package scheduler

import (
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// recordTrustMargin is the sum of logarithmic errors by which the records may lose, so that one odd service does not discard them.
const recordTrustMargin = 5

// AreRecordsTrusted reports whether the recorded durations have predicted this recovery's samples about as well as the estimates.
// A cold start with empty databases records durations that are far too short, and would misorder the next one (journal/full-fleet.md).
func (s *durationSampler) AreRecordsTrusted() bool {
	// An unfinished start is evidence only against a prediction that it has exceeded.
	computeError := func(id region.ServiceID, predicted time.Duration) float64 {
		actual := s.predictDuration(id, predicted)
		return math.Abs(math.Log(float64(max(predicted, time.Millisecond)) / float64(max(actual, time.Millisecond))))
	}
	excessError := 0.0
	for id := range region.ServiceID(len(s.samples)) {
		if sample := &s.samples[id]; sample.isCold && sample.priorRecord > 0 && sample.finishedCount+len(sample.unfinished) > 0 {
			excessError += computeError(id, sample.priorRecord) - computeError(id, s.plan.Services[id].StartEstimate)
		}
	}
	return excessError <= recordTrustMargin
}
