package scheduler

import (
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// sampledMachineCount bounds the cost of predicting the serving time.
	sampledMachineCount = 1000
	// plannedTimeRatio is the fraction of its time until serving that a machine counts on. The rest is for its open starts and its stragglers.
	plannedTimeRatio = 0.6
	unlimitedSeconds = math.MaxFloat32
)

// machineOrder orders the queue of each machine where max_starts of machines are the bottleneck. A machine leaves
// its longest starts until after serving only if it has no time for them. It takes the others longest first, which
// fills its slots evenly, and keeps their stragglers from deciding complete_seconds (journal/start-order.md).
type machineOrder struct {
	*trackedState
	startSeconds []float32 // by service
	// Ranks from firstRank on have slack. It is unranked under any other bottleneck or policy.
	firstRank      uint32
	updateTime     clock.Instant
	servingSeconds float64 // from updateTime
	durations      []float32
}

// update predicts when all but surplusRatio of the instances are ready, if each machine finishes as many as it can.
func (o *machineOrder) update(now clock.Instant, predicted *forecast, firstRank int) {
	if o.bottleneck.kind != machineResource || !o.isLargeRegion() {
		o.firstRank = unranked
		return
	}
	o.firstRank, o.startSeconds = uint32(firstRank), o.startSeconds[:0]
	for id := range predicted.services {
		o.startSeconds = append(o.startSeconds, float32(predicted.services[id].startSeconds))
	}
	var readySeconds []float64
	instanceCount := 0
	for id := 0; id < len(o.plan.Machines); id += 1 + len(o.plan.Machines)/sampledMachineCount {
		machine, seconds := &o.plan.Machines[id], 0.0
		if o.state.ReadySet().IsConfirmed(region.MachineID(id)) {
			instanceCount += len(machine.Instances)
		}
		if machine.MaxStarts == 0 {
			continue
		}
		durations, _ := o.listIdleDurations(region.MachineID(id))
		slices.Sort(durations)
		for _, duration := range durations {
			seconds += float64(duration) / float64(machine.MaxStarts)
			readySeconds = append(readySeconds, seconds)
		}
	}
	slices.Sort(readySeconds)
	o.updateTime, o.servingSeconds = now, 0
	if index := len(readySeconds) - 1 - int(surplusRatio*float64(instanceCount)); index >= 0 {
		o.servingSeconds = readySeconds[index]
	}
}

// listIdleDurations returns the predicted seconds of a machine's idle instances, and their sum. The next call reuses the slice.
func (o *machineOrder) listIdleDurations(machine region.MachineID) (durations []float32, totalSeconds float64) {
	o.durations = o.durations[:0]
	for _, id := range o.plan.Machines[machine].Instances {
		if o.instances[id].isIdle() {
			seconds := o.startSeconds[o.plan.Instances[id].Service]
			o.durations, totalSeconds = append(o.durations, seconds), totalSeconds+float64(seconds)
		}
	}
	return o.durations, totalSeconds
}

// findLongestTimelySeconds returns the duration of the longest start that a machine has time for, beside all shorter ones.
// Once it has time for none, that is its longest start.
func (o *machineOrder) findLongestTimelySeconds(now clock.Instant, machine region.MachineID) float32 {
	durations, totalSeconds := o.listIdleDurations(machine)
	remainingSeconds := o.servingSeconds - o.speed.ToScenario(now.Sub(o.updateTime)).Seconds()
	slotSeconds := plannedTimeRatio * remainingSeconds * float64(o.plan.Machines[machine].MaxStarts)
	if totalSeconds <= slotSeconds || remainingSeconds <= 0 {
		return unlimitedSeconds
	}
	slices.Sort(durations)
	for _, duration := range slices.Backward(durations) {
		if totalSeconds <= slotSeconds {
			return duration
		}
		totalSeconds -= float64(duration)
	}
	return 0
}

// decidesQueue reports whether the order applies to a machine whose best queued start has rank.
func (o *machineOrder) decidesQueue(machine region.MachineID, rank uint32) bool {
	return rank != unranked && rank >= o.firstRank && len(o.plan.Machines[machine].Instances) <= maxScanLength
}

// findBestFitting returns the index of the longest queued start that machine has time for, or else of the shortest.
func (s *rankedStarts) findBestFitting(now clock.Instant, machine region.MachineID, queued []queuedInstance) (bestIndex int) {
	maxSeconds, bestValue := s.machineOrder.findLongestTimelySeconds(now, machine), float32(-unlimitedSeconds)
	for index, candidate := range queued {
		value := s.machineOrder.startSeconds[candidate.service]
		if value > maxSeconds {
			value = -value
		}
		if value > bestValue && s.getNextRank(candidate.service) != unranked {
			bestIndex, bestValue = index, value
		}
	}
	return bestIndex
}
