package measure

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// addUndeclaredEdges returns layout itself unless a start of actual needs a service that is no hard dependency of it.
func addUndeclaredEdges(layout *topology.Topology, actual *scenario.Scenario) *topology.Topology {
	edges := map[region.ServiceID][]manifest.Dependency{}
	for _, row := range actual.ListUndeclaredDependencies(layout.Manifest) {
		if row.Behavior != scenario.BehaviorNone {
			edges[row.Service] = append(edges[row.Service], manifest.Dependency{Service: row.Target})
		}
	}
	if len(edges) == 0 {
		return layout
	}
	return layout.AddUndeclaredEdges(edges)
}

func (t *Tracker) listUndeclaredEdges(id region.ServiceID) []manifest.Dependency {
	return t.layout.Hard[id][len(t.declaredGraph.Hard[id]):]
}

// getYieldDelay returns the age at which Lumen first preempts a start that hangs without evidence, or 0 if it never does.
func getYieldDelay(service *manifest.Service) time.Duration {
	if service.Type != manifest.TypeDaemon || service.StartTogether != manifest.TogetherNone {
		return 0
	}
	return 2 * (service.StartEstimate + stallTimeout)
}

// getPrematureStartDelay returns the longest time for which a start may hang after its undeclared dependency is ready.
func (t *Tracker) getPrematureStartDelay() (delay time.Duration) {
	for id := range region.ServiceID(len(t.services)) {
		if t.services[id].pendingCount > 0 && len(t.listUndeclaredEdges(id)) > 0 {
			delay = max(delay, t.layout.Services[id].StartTimeout, getYieldDelay(&t.layout.Services[id]))
		}
	}
	return delay
}

// getHungStartDelay returns the longest getYieldDelay of the starts that never end.
func (t *Tracker) getHungStartDelay() (delay time.Duration) {
	for id := range t.services {
		if t.services[id].hungCount > 0 {
			delay = max(delay, getYieldDelay(&t.layout.Services[id]))
		}
	}
	return delay
}

// mayYield reports whether a preemption of starts that never end may remove a blocker.
func (t *Tracker) mayYield(found blocker) bool {
	return found.kind >= blockerBudget && found.kind <= blockerGroup && t.yieldingCount > 0
}

func (t *Tracker) lacksUndeclaredDependency(id region.ServiceID) bool {
	return slices.ContainsFunc(t.listUndeclaredEdges(id), func(edge manifest.Dependency) bool {
		return t.services[edge.Service].readyCount < t.services[edge.Service].minReady
	})
}

// NoteProgress moves the stall deadline for a start that was still doing work at progressTime. A start that waits
// for an undeclared dependency, or shares an overloaded one, takes longer than the scenario's duration.
func (t *Tracker) NoteProgress(progressTime clock.Instant) {
	t.expectedProgress = max(t.expectedProgress, t.toScenarioTime(max(progressTime, t.origin)))
}
