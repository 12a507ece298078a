package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

const (
	// sampleSize is the number of a service's first starts that are timed. The first to finish would
	// be a biased sample.
	sampleSize = 64
	// maxStragglerFactor bounds what an unfinished start adds to a sample that has mostly finished.
	maxStragglerFactor = 3
	// recordingTolerance is the relative error of an expected duration that is not worth a ledger record.
	recordingTolerance = 0.1
)

// durationSampler replaces start estimates by the durations that it observes.
type durationSampler struct {
	*trackedState
	samples    []durationSample // by service
	unrecorded bitset.BitSet    // by service: its sample has changed since the last pass
}

// durationSample times starts of one service from grant to ready record. It uses ledger time, which is
// also right on a node that replays its log.
type durationSample struct {
	unfinished    []sampledStart
	finishedTotal time.Duration
	finishedCount int
	isCold        bool          // the service had no ready instance at the first grant, and no sign of an overload
	priorRecord   time.Duration // the ledger's record at that grant, or 0
}

type sampledStart struct {
	instance  region.InstanceID
	grantTime time.Duration
}

// beginSample times a new grant, unless the sample of its service is full.
func (s *durationSampler) beginSample(id region.InstanceID) {
	service := s.plan.Instances[id].Service
	sample := &s.samples[service]
	count := sample.finishedCount + len(sample.unfinished)
	if count >= sampleSize || count >= len(s.plan.Services[service].Instances) {
		return
	}
	if count == 0 {
		sample.isCold, sample.priorRecord = s.state.ReadySet().CountReady(service) == 0 && !s.mayBeSlowed(service), 0
		if s.state.HasRecordedDuration(service) {
			sample.priorRecord = s.state.GetExpectedDuration(service)
		}
	}
	sample.unfinished = append(sample.unfinished, sampledStart{id, s.state.Time()})
	s.instances[id].isSampled = true
}

// endSample counts a sampled start that is ready, and discards any other.
func (s *durationSampler) endSample(id region.InstanceID, isReady bool) {
	service := s.plan.Instances[id].Service
	sample := &s.samples[service]
	index := slices.IndexFunc(sample.unfinished, func(start sampledStart) bool { return start.instance == id })
	if isReady {
		sample.finishedTotal += s.state.Time() - sample.unfinished[index].grantTime
		sample.finishedCount++
		s.unrecorded.Set(uint(service))
	}
	sample.unfinished = slices.Delete(sample.unfinished, index, index+1)
	s.instances[id].isSampled = false
}

// discardSample makes the next starts of a service a new sample.
func (s *durationSampler) discardSample(service region.ServiceID) {
	for _, start := range s.samples[service].unfinished {
		s.instances[start.instance].isSampled = false
	}
	s.samples[service] = durationSample{}
}

// restart makes the next starts a new sample. A service that has lost all instances starts cold again.
func (d *durationSample) restart() { d.finishedTotal, d.finishedCount = 0, 0 }

// predictDuration returns the scenario time that one start of a service is expected to take, given
// what was expected before its sample.
func (s *durationSampler) predictDuration(id region.ServiceID, expected time.Duration) time.Duration {
	sample := &s.samples[id]
	count := sample.finishedCount + len(sample.unfinished)
	if count == 0 {
		return expected
	}
	finishedTotal := s.speed.ToScenario(sample.finishedTotal)
	total := finishedTotal
	for _, start := range sample.unfinished {
		if age := s.speed.ToScenario(s.state.Time() - start.grantTime); 2*sample.finishedCount < count {
			total += max(age, expected)
		} else {
			mean := finishedTotal / time.Duration(sample.finishedCount)
			total += min(max(age, mean), maxStragglerFactor*mean)
		}
	}
	return total / time.Duration(count)
}

// computeEstimateBias returns the mean ratio of the sampled durations to their start_estimate. Estimates that
// are all too short, as the defaults may be, would otherwise rank every untried service too low.
func (s *durationSampler) computeEstimateBias() float64 {
	const priorCount, maxRatio = 10, 10
	total, count := float64(priorCount), float64(priorCount)
	for id := range region.ServiceID(len(s.samples)) {
		if estimate := s.plan.Services[id].StartEstimate; estimate > 0 && s.samples[id].finishedCount+len(s.samples[id].unfinished) > 0 {
			total += min(maxRatio, float64(s.predictDuration(id, estimate))/float64(estimate))
			count++
		}
	}
	return total / count
}

// listNewDurations returns the results of cold samples that are nearly complete, where the ledger
// expects something else. A restart beside running instances may find warm caches, and is not recorded.
func (s *durationSampler) listNewDurations() (durations []ledger.StartDuration) {
	if s.isUntimed {
		return nil
	}
	for index := range s.unrecorded.EachSet() {
		id, sample := region.ServiceID(index), &s.samples[index]
		if !sample.isCold || sample.finishedCount < min(s.plan.Services[id].MinReady, sampleSize/2) || 10*len(sample.unfinished) > sample.finishedCount {
			continue
		}
		expected := s.state.GetExpectedDuration(id)
		if actual := s.predictDuration(id, expected); !s.state.HasRecordedDuration(id) || float64((actual-expected).Abs()) > recordingTolerance*float64(expected) {
			durations = append(durations, ledger.StartDuration{Service: id, Estimate: s.plan.Services[id].StartEstimate, Mean: max(actual, time.Millisecond)})
		}
	}
	s.unrecorded.ClearAll()
	return durations
}
