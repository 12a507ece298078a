// Package measure computes the measures of a rehearsal: what can start and how early, from the inputs
// alone, and when it did, from what the machines observed.
package measure

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

const (
	never = scenario.Never

	initialBackoff = time.Second // these are the lower ends of the jitter
	maximumBackoff = 40 * time.Second
	// failedAttemptCount failed attempts in a row make an instance count toward a failed service.
	failedAttemptCount = 3
)

// Analysis is what follows from a manifest and a scenario alone.
type Analysis struct {
	Startable      []bool // by instance
	StartableCount int
	Reachable      []bool        // by service: it can reach min_ready, with replacements if it permits them
	Bound          time.Duration // bound_seconds
}

// idealSchedule holds the earliest possible times, with unlimited power and no latency.
type idealSchedule struct {
	Analysis
	layout        *topology.Topology
	actual        *scenario.Scenario // without the part of each start that can be prepared
	unprepared    *scenario.Scenario
	firstReboot   []time.Duration // by machine
	instanceReady []time.Duration
	serviceReady  []time.Duration
	serviceFailed []time.Duration
	// softClocks has, by target, a time before which no dependent waits for it. nextSoftClocks is that of the next pass.
	softClocks, nextSoftClocks []time.Duration
	// sharesSoftClock is set if a target's clock ended a wait in this pass.
	sharesSoftClock bool
	replacements    idealReplacements
	// limitsPreparations is set for the tight bounds, in which preparations count toward service-level start limits.
	limitsPreparations bool
	hasUndeclaredEdges bool // layout has them as hard edges
}

// Analyze finds the startable instances and the lower bound of settled_seconds.
func Analyze(layout *topology.Topology, actual *scenario.Scenario) Analysis {
	return newIdealSchedule(layout, actual).Analysis
}

// cancelPreventedBoots returns a scenario in which a machine never boots if its power is permanently cut before it does.
func cancelPreventedBoots(layout *topology.Topology, actual *scenario.Scenario) *scenario.Scenario {
	corrected := *actual
	corrected.Boot = slices.Clone(actual.Boot)
	for _, fault := range actual.Faults {
		if fault.Action != scenario.PowerCut || fault.For != never {
			continue
		}
		for _, machine := range actual.ListMachines(&fault, layout.Manifest) {
			if fault.At <= actual.Boot[machine] {
				corrected.Boot[machine] = never
			}
		}
	}
	return &corrected
}

func newIdealSchedule(layout *topology.Topology, actual *scenario.Scenario) *idealSchedule {
	actual = cancelPreventedBoots(layout, actual)
	declaredLayout := layout
	layout = addUndeclaredEdges(layout, actual)
	s := &idealSchedule{
		Analysis: Analysis{Startable: make([]bool, len(layout.ServiceOf)), Reachable: make([]bool, len(layout.Services))},
		layout:   layout, actual: actual, hasUndeclaredEdges: layout != declaredLayout,
		firstReboot: slices.Repeat([]time.Duration{never}, len(layout.Machines)),
	}
	for _, fault := range actual.Faults {
		if fault.Action == scenario.PowerCut {
			for _, machine := range actual.ListMachines(&fault, layout.Manifest) {
				s.firstReboot[machine] = min(s.firstReboot[machine], addTimes(addTimes(fault.At, fault.For), actual.Boot[machine]))
			}
		}
	}
	s.prepareReplacements()
	for _, service := range layout.Order {
		s.markStartable(service)
	}
	s.subtractPreparations()
	s.computeEarliestTimes()
	return s
}

// computeEarliestTimes sets the times and raises Bound. It writes to no slice that a copy of s shares.
func (s *idealSchedule) computeEarliestTimes() {
	serviceCount := len(s.layout.Services)
	s.instanceReady, s.replacements.counts = make([]time.Duration, len(s.layout.ServiceOf)), make([]int, serviceCount)
	s.serviceReady, s.serviceFailed = make([]time.Duration, serviceCount), make([]time.Duration, serviceCount)
	s.scheduleServices()
	for _, service := range s.layout.Order {
		if s.Reachable[service] {
			s.Bound = max(s.Bound, s.serviceReady[service])
		}
	}
	s.Bound = s.raiseToServingRank(s.Bound, s.instanceReady)
}

// raiseToServingRank returns the time at which 99% of the startable instances are ready according to
// readyTimes, or bound if that is later.
func (s *idealSchedule) raiseToServingRank(bound time.Duration, readyTimes []time.Duration) time.Duration {
	var late []time.Duration
	for id, ready := range readyTimes {
		if ready > bound && s.Startable[id] {
			late = append(late, ready)
		}
	}
	if missing := len(late) - s.countSlack(); missing > 0 {
		return selectSmallest(late, missing)
	}
	return bound
}

// countSlack returns the number of startable instances that settled_seconds does not wait for.
func (s *idealSchedule) countSlack() int {
	return s.StartableCount - countServingInstances(s.StartableCount)
}

// countServingInstances returns 99% of startableCount, rounded up.
func countServingInstances(startableCount int) int { return (99*startableCount + 99) / 100 }

func (s *idealSchedule) markStartable(id region.ServiceID) {
	service := &s.layout.Services[id]
	hasLocalEdges := false
	for _, edge := range s.layout.Hard[id] {
		if edge.MachineScope {
			hasLocalEdges = true
		} else if !s.Reachable[edge.Service] {
			return
		}
	}
	first, end := s.layout.GetInstanceRange(id)
	startable := s.Startable[first:end]
	launchableCount, startableCount := 0, 0
	for index, instance := range service.Instances {
		if s.actual.Boot[instance.Machine] == never || hasLocalEdges && !s.hasLocalDependencies(id, instance.Machine) {
			continue
		}
		launchableCount++
		if !isLostByFailure(service, s.actual.Starts[id][index]) {
			startable[index] = true
			startableCount++
		}
	}
	if service.StartTogether != manifest.TogetherNone && launchableCount < service.MinReady {
		clear(startable)
		return
	}
	s.StartableCount += startableCount
	s.Reachable[id] = startableCount >= service.MinReady || s.canRestoreMinReady(id, startableCount)
}

// canSucceed reports whether some attempt succeeds, given enough of them.
func canSucceed(service *manifest.Service, start scenario.Start) bool {
	return start.Duration != never && start.Failures != scenario.Always && getAttemptDuration(service, start) == start.Duration
}

func exceedsAttempts(service *manifest.Service, failureCount int) bool {
	return service.MaxAttempts > 0 && failureCount >= service.MaxAttempts
}

func getAttemptDuration(service *manifest.Service, start scenario.Start) time.Duration {
	if service.StartTimeout > 0 {
		return min(start.Duration, service.StartTimeout)
	}
	return start.Duration
}
