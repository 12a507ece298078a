package measure

import (
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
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
	gate, launches := s.computeLaunchTimes(id)
	first, end := s.layout.GetInstanceRange(id)
	ready := s.instanceReady[first:end]
	durations := make([]time.Duration, 0, len(launches))
	var failed []time.Duration
	for index, launch := range launches {
		launch = s.delayForPreparation(id, index, launch)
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
			failed = append(failed, addTimes(min(relaunch, addTimes(launch, s.sumRetries(id, attempt, retryCount))), attempt))
		}
		ready[index] = never
		if !succeeds {
			continue
		}
		lastLaunch := relaunch
		if !exceedsAttempts(service, int(start.Failures)) {
			lastLaunch = min(relaunch, addTimes(launch, s.sumRetries(id, attempt, int(start.Failures))))
		}
		ready[index] = addTimes(lastLaunch, attempt)
		if ready[index] != never {
			durations = append(durations, attempt)
		}
	}
	s.serviceFailed[id] = selectSmallest(failed, max(1, len(launches)-service.MinReady+1))
	replaced := s.listReplacementTimes(id, gate, launches, ready)
	s.serviceReady[id], s.replacements.counts[id] = selectSmallest(slices.Concat(ready, replaced), service.MinReady), len(replaced)
	durations = append(durations, slices.Repeat([]time.Duration{s.replacements.starts[id].Duration}, len(replaced))...)
	if limit := findTightestLimit(s.layout, id); limit < service.MinReady && s.serviceReady[id] != never {
		firstLaunch := slices.Min(launches)
		if len(replaced) > 0 {
			firstLaunch = gate
		}
		s.serviceReady[id] = max(s.serviceReady[id], addTimes(firstLaunch, sumShortest(durations, service.MinReady)/time.Duration(limit)))
		if s.limitsPreparations && service.Prepare.IsDeclared && len(replaced) == 0 {
			s.serviceReady[id] = max(s.serviceReady[id], s.computeLimitedPreparationTime(id, limit))
		}
	}
}

// sumShortest sorts durations, and returns the sum of the first count.
func sumShortest(durations []time.Duration, count int) (total time.Duration) {
	slices.Sort(durations)
	for _, duration := range durations[:count] {
		total = addTimes(total, duration)
	}
	return total
}

// computeLaunchTimes returns the earliest opening of the gate of a service, and the earliest first launch of each instance.
func (s *idealSchedule) computeLaunchTimes(id region.ServiceID) (gate time.Duration, launches []time.Duration) {
	service := &s.layout.Services[id]
	if len(service.Instances) == 0 {
		return never, nil
	}
	launches = make([]time.Duration, len(service.Instances))
	for index, instance := range service.Instances {
		launches[index] = s.actual.Boot[instance.Machine]
	}
	gate = slices.Min(launches)
	if service.GetLossPolicy() != manifest.ReplaceNever && isReplacedUnattended(s.layout, id) {
		gate = min(gate, s.replacements.silenceEnd)
	}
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
	return gate, launches
}

// findTightestLimit returns the lowest service-level start limit, or math.MaxInt if there is none.
func findTightestLimit(layout *topology.Topology, id region.ServiceID) int {
	limit := math.MaxInt
	if own := layout.Services[id].MaxStarts; own > 0 {
		limit = own
	}
	for _, limiter := range layout.Limiters[id] {
		limit = min(limit, layout.GetDependentLimit(limiter))
	}
	return limit
}

// sumRetries returns the time of failureCount failed attempts and the backoff after each.
// An excused attempt has none, and a lookup or an overload may excuse any.
func (s *idealSchedule) sumRetries(id region.ServiceID, attempt time.Duration, failureCount int) time.Duration {
	sendsLookups := func(row scenario.Dependency) bool { return row.Service == id && row.SendsLookups }
	if failureCount > 0 && (len(s.unprepared.Capacities) > 0 || slices.ContainsFunc(s.unprepared.Dependencies, sendsLookups)) {
		return min(time.Duration(failureCount), never/max(attempt, 1)) * attempt
	}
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
