package plan

import (
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
)

// WaitGraph follows causes that keep services below min_ready to the services that wait for them through hard edges.
// A query visits only those services, so many small causes cost little. It is not safe for concurrent use.
type WaitGraph struct {
	positions []uint32 // by service, in Plan.Order
	// These are indexed by position. Between queries the masks and isPending are zero.
	services  []waitingService
	isPending bitset.BitSet
}

type waitingService struct {
	dependents []dependent
	// These have a bit for each cause. A blocked service can start no instance at all.
	unserved, blocked uint64
}

type dependent struct {
	position     uint32
	machineScope bool
}

// NewWaitGraph returns the graph of the admitted services that are not ready. A ready one waits for nothing.
func (p *Plan) NewWaitGraph(isReady func(region.ServiceID) bool) *WaitGraph {
	g := &WaitGraph{positions: make([]uint32, len(p.Services)), services: make([]waitingService, len(p.Order))}
	for position, id := range p.Order {
		g.positions[id] = uint32(position)
		if isReady(id) {
			continue
		}
		for _, edgeID := range p.Services[id].Dependencies {
			if edge := p.Edges[edgeID]; !edge.Soft {
				target := &g.services[g.positions[edge.To]]
				target.dependents = append(target.dependents, dependent{uint32(position), edge.MachineScope})
			}
		}
	}
	return g
}

// Propagate takes up to 64 causes, each as the admitted services that it keeps below min_ready directly. It returns
// a mask for each service that waits, with a bit for each cause that the service waits for.
func (g *WaitGraph) Propagate(causes [][]region.ServiceID) (masks []uint64) {
	for bit, services := range causes {
		for _, id := range services {
			g.services[g.positions[id]].unserved |= 1 << bit
			g.isPending.Set(uint(g.positions[id]))
		}
	}
	for position, exists := g.isPending.NextSet(0); exists; position, exists = g.isPending.NextSet(position + 1) {
		service := &g.services[position]
		for _, next := range service.dependents {
			inherited := service.unserved
			if next.machineScope { // a local instance suffices, so only a closed gate is passed on
				inherited = service.blocked
			}
			if inherited != 0 {
				g.services[next.position].blocked |= inherited
				g.services[next.position].unserved |= inherited
				g.isPending.Set(uint(next.position))
			}
		}
		masks = append(masks, service.unserved)
		service.unserved, service.blocked = 0, 0
	}
	g.isPending.ClearAll()
	return masks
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
