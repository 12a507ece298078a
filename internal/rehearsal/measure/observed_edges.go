package measure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// maxTrialInterval is how long a service waits for an observed edge before it gets a trial, unless its overdue delay is longer (docs/scheduler.md).
const maxTrialInterval = 5 * time.Minute

// ObservedEdge is a dependency that the ledger has recorded, and that the manifest does not declare as hard.
type ObservedEdge struct {
	Service    string `json:"service"`
	Dependency string `json:"dependency"`
	Evidence   string `json:"evidence"`
}

type servicePair struct{ service, dependency region.ServiceID }

// edgeRecord is the latest event of a pair. Each ledger node records it, and again when it replays its log.
type edgeRecord struct {
	index      region.LedgerIndex
	isObserved bool
	evidence   string
}

func (t *Tracker) observeEdge(event *history.Event) {
	if pair := (servicePair{event.Service, region.ServiceID(event.Digest)}); event.LedgerIndex >= t.edges[pair].index {
		t.edges[pair] = edgeRecord{event.LedgerIndex, event.Kind == history.EdgeObserved, event.Detail}
	}
}

func (t *Tracker) listObservedPairs() []servicePair {
	pairs := slices.DeleteFunc(slices.Collect(maps.Keys(t.edges)), func(pair servicePair) bool {
		return !t.edges[pair].isObserved || len(t.layout.Services[pair.service].Instances) == 0 || len(t.layout.Services[pair.dependency].Instances) == 0 ||
			slices.ContainsFunc(t.declaredGraph.Hard[pair.service], func(edge manifest.Dependency) bool { return edge.Service == pair.dependency })
	})
	slices.SortFunc(pairs, func(a, b servicePair) int {
		return cmp.Or(cmp.Compare(a.service, b.service), cmp.Compare(a.dependency, b.dependency))
	})
	return pairs
}

// listObservations returns the observed edges, and the shortest cycle of hard and observed edges through each.
func (t *Tracker) listObservations() (edges []ObservedEdge, cycles [][]string) {
	edges, cycles = []ObservedEdge{}, [][]string{}
	pairs := t.listObservedPairs()
	if len(pairs) == 0 {
		return edges, cycles
	}
	var arcs []digraph.Arc
	for _, id := range t.declaredGraph.Order {
		for _, edge := range t.declaredGraph.Hard[id] {
			arcs = append(arcs, digraph.Arc{From: digraph.Vertex(id), To: digraph.Vertex(edge.Service)})
		}
	}
	declaredCount := len(arcs)
	for _, pair := range pairs {
		edges = append(edges, ObservedEdge{t.layout.Services[pair.service].Name, t.layout.Services[pair.dependency].Name, t.edges[pair].evidence})
		arcs = append(arcs, digraph.Arc{From: digraph.Vertex(pair.service), To: digraph.Vertex(pair.dependency)})
	}
	for _, cycle := range digraph.New(len(t.services), arcs).ListShortestCycles(digraph.ArcIndex(declaredCount)) {
		cycles = append(cycles, column.Map(cycle, func(id digraph.Vertex) string { return t.layout.Services[id].Name }))
	}
	return edges, cycles
}

// getTrialDelay returns the longest time for which an observed edge may hold a startable instance, if it is wrong.
func (t *Tracker) getTrialDelay() (delay time.Duration) {
	for pair, edge := range t.edges {
		if edge.isObserved && t.services[pair.service].pendingCount > 0 && t.isUnserved(pair.dependency) {
			delay = max(delay, maxTrialInterval, t.layout.Services[pair.service].StartEstimate+stallTimeout)
		}
	}
	return delay
}

// awaitsEvidence reports whether a service that Lumen can start lacks a dependency that it asks for, and that is not yet
// observed. Such a service may be on a cycle, and is then not startable. The stall deadline bounds the wait.
func (t *Tracker) awaitsEvidence() bool {
	isMissing := func(edge manifest.Dependency) bool { return t.isUnserved(edge.Service) }
	return slices.ContainsFunc(t.actual.Dependencies, func(row scenario.Dependency) bool {
		return row.SendsLookups && row.Behavior != scenario.BehaviorNone && t.isUnserved(row.Target) && t.isUnserved(row.Service) &&
			!t.edges[servicePair{row.Service, row.Target}].isObserved && !t.declaredGraph.Excluded[row.Service] &&
			!slices.ContainsFunc(t.declaredGraph.Hard[row.Service], isMissing)
	})
}
