package measure

import (
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// maxSchedulePasses limits the time that the bound takes. The result of every pass is a lower bound.
const maxSchedulePasses = 4

// scheduleServices needs several passes, because the first dependent to wait for a soft target may come late in the
// order. Each pass starts the targets' clocks when the previous one found them to start.
func (s *idealSchedule) scheduleServices() {
	s.softClocks = make([]time.Duration, len(s.layout.Services))
	for range maxSchedulePasses {
		s.nextSoftClocks, s.sharesSoftClock = slices.Repeat([]time.Duration{never}, len(s.softClocks)), false
		for _, service := range s.layout.Order {
			s.scheduleService(service)
		}
		if !s.sharesSoftClock || slices.Equal(s.softClocks, s.nextSoftClocks) {
			return
		}
		s.softClocks = s.nextSoftClocks
	}
}

// scheduleService computes the earliest times of a service whose dependencies have theirs.
func (s *idealSchedule) scheduleService(id region.ServiceID) {
	service := &s.layout.Services[id]
	launches := s.computeLaunchTimes(id)
	first, end := s.layout.GetInstanceRange(id)
	ready := s.instanceReady[first:end]
	durations := make([]time.Duration, 0, len(launches))
	var failed []time.Duration
	for index, launch := range launches {
		start := s.actual.Starts[id][index]
		attempt := getAttemptDuration(service, start)
		succeeds := canSucceed(service, start)
		// A reboot cuts an attempt and its backoff short, and resets the count of attempts.
		relaunch := max(launch, s.firstReboot[service.Instances[index].Machine])
		if !succeeds || start.Failures >= failedAttemptCount || exceedsAttempts(service, int(start.Failures)) {
			retryCount := failedAttemptCount - 1
			if service.MaxAttempts > 0 {
				retryCount = min(retryCount, service.MaxAttempts-1)
			}
			failed = append(failed, addTimes(min(relaunch, addTimes(launch, sumRetries(attempt, retryCount))), attempt))
		}
		ready[index] = never
		if !succeeds {
			continue
		}
		lastLaunch := relaunch
		if !exceedsAttempts(service, int(start.Failures)) {
			lastLaunch = min(relaunch, addTimes(launch, sumRetries(attempt, int(start.Failures))))
		}
		if ready[index] = addTimes(lastLaunch, attempt); ready[index] != never {
			durations = append(durations, attempt)
		}
	}
	s.serviceFailed[id] = selectSmallest(failed, max(1, len(launches)-service.MinReady+1))
	s.serviceReady[id] = selectSmallest(slices.Clone(ready), service.MinReady)
	if limit := findTightestLimit(s.layout, id); limit < service.MinReady && s.serviceReady[id] != never {
		slices.Sort(durations)
		var total time.Duration
		for _, duration := range durations[:service.MinReady] {
			total = addTimes(total, duration)
		}
		s.serviceReady[id] = max(s.serviceReady[id], addTimes(slices.Min(launches), total/time.Duration(limit)))
	}
}

// computeLaunchTimes returns the earliest first launch of each instance of a service.
func (s *idealSchedule) computeLaunchTimes(id region.ServiceID) []time.Duration {
	service := &s.layout.Services[id]
	if len(service.Instances) == 0 {
		return nil
	}
	launches := make([]time.Duration, len(service.Instances))
	for index, instance := range service.Instances {
		launches[index] = s.actual.Boot[instance.Machine]
	}
	gate := slices.Min(launches)
	waitForEdge := func(edge manifest.Dependency, deadline time.Duration) {
		if !edge.MachineScope {
			gate = max(gate, min(deadline, s.serviceReady[edge.Service]))
			return
		}
		for index, instance := range service.Instances {
			for _, local := range s.layout.ListLocalInstances(edge.Service, instance.Machine) {
				launches[index] = max(launches[index], min(deadline, s.instanceReady[local]))
			}
		}
	}
	for _, edge := range s.layout.Hard[id] {
		waitForEdge(edge, never)
	}
	for _, edge := range service.DependsOn {
		if edge.Soft && edge.Service != manifest.OrchestratorID {
			s.nextSoftClocks[edge.Service] = min(s.nextSoftClocks[edge.Service], gate)
		}
	}
	softDeadline := addTimes(gate, service.SoftTimeout)
	for _, edge := range s.layout.Soft[id] {
		if s.Reachable[edge.Service] {
			deadline := min(softDeadline, addTimes(s.softClocks[edge.Service], service.SoftTimeout))
			s.sharesSoftClock = s.sharesSoftClock || deadline < softDeadline && (edge.MachineScope || deadline < s.serviceReady[edge.Service])
			waitForEdge(edge, min(deadline, s.serviceFailed[edge.Service]))
		}
	}
	if service.StartTogether != manifest.TogetherNone {
		gate = max(gate, selectSmallest(slices.Clone(launches), service.MinReady))
	}
	for index := range launches {
		launches[index] = max(launches[index], gate)
	}
	return launches
}

// findTightestLimit returns the lowest service-level start limit, or math.MaxInt if there is none.
func findTightestLimit(layout *topology.Topology, id region.ServiceID) int {
	limit := math.MaxInt
	if own := layout.Services[id].MaxStarts; own > 0 {
		limit = own
	}
	for _, limiter := range layout.Limiters[id] {
		limit = min(limit, layout.Services[limiter].MaxDependentStarts)
	}
	return limit
}

// sumRetries returns the time of failureCount failed attempts and the backoff after each.
func sumRetries(attempt time.Duration, failureCount int) time.Duration {
	var total time.Duration
	for backoff := initialBackoff; failureCount > 0 && backoff < maximumBackoff; backoff *= 2 {
		total = addTimes(total, addTimes(attempt, backoff))
		failureCount--
	}
	period := addTimes(attempt, maximumBackoff)
	return addTimes(total, min(time.Duration(failureCount), never/period)*period)
}

// addTimes adds non-negative durations. The sum is never only if an operand is.
func addTimes(left, right time.Duration) time.Duration {
	if left == never || right == never {
		return never
	}
	return left + min(right, never-1-left)
}

// selectSmallest sorts times and returns the one of the given rank, counted from 1, or never.
func selectSmallest(times []time.Duration, rank int) time.Duration {
	if rank > len(times) {
		return never
	}
	slices.Sort(times)
	return times[rank-1]
}
