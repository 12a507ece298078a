package measure

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// CarriedInstance is what an instance of a new plan version brings along.
type CarriedInstance struct {
	IsLive, IsStarting, IsReady bool
	WasDeclared                 bool
	FormerIndex                 region.InstanceIndex
}

// Succeed returns the tracker that continues the run under another manifest. The measures then refer
// to that manifest, and still count from power-on.
func (t *Tracker) Succeed(
	now clock.Instant, layout *topology.Topology, actual *scenario.Scenario, carry func(region.ServiceID, region.InstanceIndex) CarriedInstance,
) *Tracker {
	next := NewTracker(layout, actual, t.origin, t.speed)
	next.now, next.lostNodes, next.expectedProgress = max(t.now, t.toScenarioTime(now)), t.lostNodes, t.expectedProgress
	next.progress.MachinesBooted = t.progress.MachinesBooted
	for id, machine := range t.machines {
		next.machines[id].powered, next.machines[id].lossTime = machine.powered, machine.lossTime
	}
	for id, budget := range t.budgets {
		if layout.Domains[id].Budget == t.layout.Domains[id].Budget {
			next.budgets[id] = budget
		}
	}
	for service := range region.ServiceID(len(layout.Services)) {
		for index := range region.InstanceIndex(len(layout.Services[service].Instances)) {
			var state instanceState
			carried, id := carry(service, index), layout.GetInstanceID(service, index)
			if carried.WasDeclared {
				state = t.instances[t.layout.GetInstanceID(service, carried.FormerIndex)]
			}
			state.live, state.starting, state.ready = carried.IsLive, carried.IsStarting, carried.IsReady
			next.setState(id, service, layout.MachineOf[id], state)
		}
	}
	next.totals, next.resetTime, next.collapsedCount, next.edges = t.totals, t.resetTime, t.collapsedCount, t.edges
	for id := range region.ServiceID(len(t.services)) {
		counts := &next.services[id]
		counts.isCollapsed, counts.collapseCount = t.services[id].isCollapsed, t.services[id].collapseCount
		next.setServiceCounts(id, counts.readyCount, counts.minReady)
	}
	next.serving, next.settled, next.priority0, next.complete = t.serving, t.settled, t.priority0, t.complete
	next.updateConditions()
	next.expectProgress(0)
	return next
}
