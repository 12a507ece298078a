package measure

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// queuedStart is the successful attempt of one instance under a start limit.
type queuedStart struct {
	instance          region.InstanceID
	release, duration time.Duration
}

// computeQueueBound bounds serving_seconds by the start limits of all machines, and then by those of
// all services. Either kind partitions the instances, so its limits share one 1% slack.
// With includesPreparations, a start that can be prepared counts whole, from the boot of its machine.
func (s *idealSchedule) computeQueueBound(exposure faultExposure, includesPreparations bool) time.Duration {
	var starts []queuedStart
	addStart := func(id region.InstanceID) {
		if !s.Startable[id] {
			return
		}
		attempt := member{ready: s.instanceReady[id], duration: s.getDuration(id)}
		if includesPreparations {
			attempt.boot, attempt.preparationDuration = s.actual.Boot[s.layout.MachineOf[id]], s.getPreparableDuration(id)
		}
		starts = append(starts, queuedStart{id, attempt.getRelease(), attempt.duration + attempt.preparationDuration})
	}
	readyTimes := slices.Clone(s.instanceReady)
	for machine, hosted := range s.layout.Hosted {
		if limit := s.layout.Machines[machine].MaxStarts; limit > 0 {
			starts = starts[:0]
			for _, id := range hosted {
				addStart(id)
			}
			rankQueuedStarts(starts, limit, s.Bound, readyTimes)
		}
	}
	bound := s.raiseToServingRank(s.Bound, readyTimes)
	copy(readyTimes, s.instanceReady)
	for _, service := range s.layout.Order {
		starts = starts[:0]
		for id, end := s.layout.GetInstanceRange(service); id < end; id++ {
			if !exposure.isSilenced[s.layout.MachineOf[id]] {
				addStart(id)
			}
		}
		rankQueuedStarts(starts, findTightestLimit(s.layout, service), bound, readyTimes)
	}
	return s.raiseToServingRank(bound, readyTimes)
}

// rankQueuedStarts overwrites the readyTimes of starts, in no particular order, with a lower bound of
// the k-th ready time for each k. It does nothing if no such bound can exceed knownBound.
//
// One preemptive server of limit times the speed can imitate any schedule, and on it the rule
// "shortest remaining time first" has finished the most starts at every instant.
func rankQueuedStarts(starts []queuedStart, limit int, knownBound time.Duration, readyTimes []time.Duration) {
	var lastRelease, totalWork time.Duration
	for _, start := range starts {
		lastRelease, totalWork = max(lastRelease, start.release), addTimes(totalWork, start.duration)
	}
	if len(starts) <= limit || addTimes(lastRelease, totalWork/time.Duration(limit)) <= knownBound {
		return
	}
	idealTimes := make([]time.Duration, len(starts))
	for index, start := range starts {
		idealTimes[index] = start.release + start.duration
	}
	slices.Sort(idealTimes)
	slices.SortFunc(starts, func(a, b queuedStart) int { return cmp.Compare(a.release, b.release) })
	var remaining clock.Queue[struct{}] // keyed by remaining time
	var now time.Duration
	rank := 0
	serveUntil := func(end time.Duration) {
		for remaining.GetDeadline() != clock.Never {
			finish := addTimes(now, time.Duration(remaining.GetDeadline()))
			remaining.Pop()
			if finish > end {
				remaining.Push(clock.Instant(finish-end), struct{}{})
				break
			}
			now, readyTimes[starts[rank].instance] = finish, max(finish, idealTimes[rank])
			rank++
		}
		now = end
	}
	for _, start := range starts {
		if start.release > now {
			serveUntil(start.release)
		}
		remaining.Push(clock.Instant(start.duration/time.Duration(limit)), struct{}{})
	}
	serveUntil(never)
}
