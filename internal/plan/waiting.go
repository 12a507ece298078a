package plan

import (
	"math/bits"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// WaitGraph follows causes that keep services below min_ready to the services that wait for them through hard edges.
type WaitGraph struct {
	serviceCount int
	edges        []Edge // those of a service follow those of its dependencies
}

// NewWaitGraph returns the graph of the admitted services that are not ready. A ready one waits for nothing.
func (p *Plan) NewWaitGraph(isReady func(region.ServiceID) bool) *WaitGraph {
	g := &WaitGraph{serviceCount: len(p.Services)}
	for _, id := range p.Order {
		if isReady(id) {
			continue
		}
		for _, edgeID := range p.Services[id].Dependencies {
			if edge := p.Edges[edgeID]; !edge.Soft {
				g.edges = append(g.edges, edge)
			}
		}
	}
	return g
}

// Propagate takes up to 64 causes, each as the services that it keeps below min_ready directly. It returns, by
// service, a bit for each cause that the service waits for.
func (g *WaitGraph) Propagate(causes [][]region.ServiceID) []uint64 {
	unserved, blocked := make([]uint64, g.serviceCount), make([]uint64, g.serviceCount)
	for bit, services := range causes {
		for _, id := range services {
			unserved[id] |= 1 << bit
		}
	}
	for _, edge := range g.edges {
		inherited := unserved[edge.To]
		if edge.MachineScope { // a local instance suffices, so only a closed gate is passed on
			inherited = blocked[edge.To]
		}
		blocked[edge.From] |= inherited
		unserved[edge.From] |= inherited
	}
	return unserved
}

// CountWaiting returns, for any number of causes, the services that wait for each, its own included.
func (g *WaitGraph) CountWaiting(causes [][]region.ServiceID) (counts []int) {
	for batch := range slices.Chunk(causes, 64) {
		var batchCounts [64]int
		for _, mask := range g.Propagate(batch) {
			for ; mask != 0; mask &= mask - 1 {
				batchCounts[bits.TrailingZeros64(mask)]++
			}
		}
		counts = append(counts, batchCounts[:len(batch)]...)
	}
	return counts
}
