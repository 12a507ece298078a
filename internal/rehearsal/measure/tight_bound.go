package measure

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// maxProvenPools limits the pools per goal whose estimate is checked against all instances.
const maxProvenPools = 2

// Bounds are lower bounds in scenario seconds. journal/tight-bound.md has their arguments. The last two are
// nil if the budgets cannot hold the steady draw that their measure requires.
type Bounds struct {
	BoundSeconds          *float64 `json:"bound_seconds"`
	TightBoundSeconds     *float64 `json:"tight_bound_seconds"`
	Priority0BoundSeconds *float64 `json:"priority0_bound_seconds"`
}

// ComputeBounds returns the lower bounds of settled_seconds and priority0_seconds.
func ComputeBounds(layout *topology.Topology, actual *scenario.Scenario) Bounds {
	return newIdealSchedule(layout, actual).computeBounds()
}

// notRequired is the tail of a service that a goal does not need.
const notRequired time.Duration = -1

// goal is the condition of one measure.
type goal struct {
	// tails has, by service, the least time from its first reaching min_ready to the goal.
	tails []time.Duration
	// needsInstances is set if 99% of the startable instances must be ready as well.
	needsInstances bool
	// lateTimes are the sorted ideal ready times after the initial bound. They use up slackCount.
	lateTimes  []time.Duration
	slackCount int
	bound      time.Duration
}

// countOmissions returns how many of the instances that can be ready at deadline need not be.
func (g *goal) countOmissions(deadline time.Duration) int {
	timelyCount, _ := slices.BinarySearch(g.lateTimes, deadline+1)
	return max(0, g.slackCount-(len(g.lateTimes)-timelyCount))
}

func (s *idealSchedule) computeBounds() Bounds {
	extended := *s
	if !s.hasUndeclaredEdges {
		extended.layout = s.layout.AddUnbreakableEdges()
	}
	extended.limitsPreparations = slices.ContainsFunc(s.layout.Order, func(id region.ServiceID) bool { return s.layout.Services[id].Prepare.IsDeclared })
	if extended.layout != s.layout || extended.limitsPreparations {
		extended.computeEarliestTimes()
	}
	serving, priority0 := extended.computeTightBounds()
	return Bounds{new(ToSeconds(s.Bound)), serving, priority0}
}

func (s *idealSchedule) computeTightBounds() (servingSeconds, priority0Seconds *float64) {
	spans, exposure := s.computeSpans(), s.findFaultExposure()
	serving := s.newGoal(spans, func(region.ServiceID) bool { return true })
	serving.needsInstances, serving.slackCount = true, s.countSlack()
	serving.bound = s.computeQueueBound(exposure, false)
	if s.limitsPreparations {
		serving.bound = max(serving.bound, s.computeQueueBound(exposure, true))
	}
	for id, ready := range s.instanceReady {
		if ready > serving.bound && s.Startable[id] {
			serving.lateTimes = append(serving.lateTimes, ready)
		}
	}
	slices.Sort(serving.lateTimes)
	priority0 := s.newGoal(spans, func(id region.ServiceID) bool { return s.layout.Services[id].Priority == 0 })
	pools := s.listPools(exposure)
	return tightenBound(serving, pools), tightenBound(priority0, pools)
}

// computeSpans returns, by reachable service, the least time from its first launch to min_ready.
func (s *idealSchedule) computeSpans() []time.Duration {
	spans := make([]time.Duration, len(s.layout.Services))
	var durations []time.Duration
	for _, id := range s.layout.Order {
		durations = durations[:0]
		for _, start := range s.actual.Starts[id] {
			durations = append(durations, start.Duration)
		}
		durations = append(durations, slices.Repeat([]time.Duration{s.replacements.starts[id].Duration}, s.replacements.counts[id])...)
		spans[id] = selectSmallest(durations, s.layout.Services[id].MinReady)
	}
	return spans
}

// newGoal returns the goal that every reachable service that isTarget selects has reached min_ready.
func (s *idealSchedule) newGoal(spans []time.Duration, isTarget func(region.ServiceID) bool) *goal {
	result := &goal{tails: slices.Repeat([]time.Duration{notRequired}, len(spans))}
	for _, id := range slices.Backward(s.layout.Order) {
		if s.Reachable[id] && isTarget(id) {
			result.tails[id] = max(result.tails[id], 0)
		}
		if result.tails[id] == notRequired {
			continue
		}
		result.bound = max(result.bound, addTimes(s.serviceReady[id], result.tails[id]))
		for _, edge := range s.layout.Hard[id] {
			if !edge.MachineScope {
				result.tails[edge.Service] = max(result.tails[edge.Service], addTimes(result.tails[id], spans[id]))
			}
		}
	}
	return result
}

// tightenBound returns the latest deadline that one of pools is proven to miss, at least target.bound.
func tightenBound(target *goal, pools []*pool) *float64 {
	var searches []*priceSearch
	bestEstimate := target.bound
	for _, shared := range pools {
		if !shared.holdsSteadyDraw(target) {
			return nil
		}
		if search := newPriceSearch(shared, target); search.raiseEstimate(bestEstimate) {
			searches, bestEstimate = append(searches, search), search.estimate
		}
	}
	slices.SortStableFunc(searches, func(a, b *priceSearch) int { return cmp.Compare(b.estimate, a.estimate) })
	bound := target.bound
	for _, search := range searches[:min(len(searches), maxProvenPools)] {
		if search.estimate > bound {
			bound = max(bound, search.proveBound())
		}
	}
	return new(ToSeconds(bound))
}

// faultExposure marks, by machine, the faults that void an assumption of the bounds.
type faultExposure struct {
	losesPower []bool // an instance that opened a gate may have to start again
	isSilenced []bool // its starts may stop counting toward service-level start limits
}

func (s *idealSchedule) findFaultExposure() faultExposure {
	exposure := faultExposure{make([]bool, len(s.layout.Machines)), make([]bool, len(s.layout.Machines))}
	for _, fault := range s.actual.Faults {
		if fault.Action.ChangesWatts() {
			continue
		}
		for _, machine := range s.actual.ListMachines(&fault, s.layout.Manifest) {
			if fault.Action == scenario.PowerCut {
				exposure.losesPower[machine] = true
			} else {
				exposure.isSilenced[machine] = true
			}
		}
	}
	return exposure
}

// getDuration returns the duration of an instance's successful attempt.
func (s *idealSchedule) getDuration(id region.InstanceID) time.Duration {
	return getStart(s.layout, s.actual, id).Duration
}

func getStart(layout *topology.Topology, actual *scenario.Scenario, id region.InstanceID) scenario.Start {
	service := layout.ServiceOf[id]
	first, _ := layout.GetInstanceRange(service)
	return actual.Starts[service][id-first]
}
