package topology

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// AddUnbreakableEdges returns a copy whose Soft also has edges on cycles that no minimal set breaks, or t if it finds none.
// An edge that closes a cycle with hard edges alone is in every set, so the other edges of its cycles need not be.
func (t *Topology) AddUnbreakableEdges() *Topology {
	reduced := *t.Manifest
	reduced.Services = slices.Clone(t.Services)
	if t.Orchestrator.BreakCycles != manifest.BreakMinimal || t.removeForcedEdges(reduced.Services) == 0 {
		return t
	}
	extended := *t
	extended.Graph = newGraph(&reduced)
	return &extended
}

// removeForcedEdges removes each soft edge whose target needs its source through hard edges, and returns their count.
func (t *Topology) removeForcedEdges(services []manifest.Service) (removedCount int) {
	// By service: one bit for each source of the batch that it needs.
	masks := make([]uint64, len(services))
	for sources := range slices.Chunk(t.listBackwardSources(), 64) {
		clear(masks)
		for bit, id := range sources {
			masks[id] = 1 << bit
		}
		for _, id := range t.Order {
			for _, edge := range t.Hard[id] {
				masks[id] |= masks[edge.Service]
			}
		}
		for bit, id := range sources {
			edges := services[id].DependsOn
			services[id].DependsOn = slices.DeleteFunc(slices.Clone(edges), func(edge manifest.Dependency) bool {
				return edge.Service != manifest.OrchestratorID && masks[edge.Service]&(1<<bit) != 0
			})
			removedCount += len(edges) - len(services[id].DependsOn)
		}
	}
	return removedCount
}

// listBackwardSources returns the services with a dependency that does not precede them in Order.
func (t *Topology) listBackwardSources() (sources []region.ServiceID) {
	isPassed := make([]bool, len(t.Services))
	for _, id := range t.Order {
		if slices.ContainsFunc(t.Services[id].DependsOn, func(edge manifest.Dependency) bool {
			return edge.Service != manifest.OrchestratorID && !isPassed[edge.Service]
		}) {
			sources = append(sources, id)
		}
		isPassed[id] = true
	}
	return sources
}
