package scheduler

import (
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// A port or a local dependency has a stored set if at least one in denseShare machines has it. That bounds the
// sets to 4 bytes for each instance, and a rarer port rules out few machines.
const denseShare = 32

// hostIndex holds what a plan alone says about the machines that may take a replacement, so that a search skips
// 64 unsuitable machines in one step. A set never excludes a machine for which ledger.State.CanHost holds.
//
// The sets are indexed by position. The machines below a domain have consecutive positions.
type hostIndex struct {
	plan       *plan.Plan
	machines   []region.MachineID // by position
	positions  []uint             // by machine
	domainEnds []uint             // by domain: the position after its last machine
	ownEnds    []uint             // likewise, without the machines of its subdomains, which follow its own

	outsidePool       map[string]*bitset.BitSet
	withPort          map[uint16]*bitset.BitSet
	withoutDependency map[region.ServiceID]*bitset.BitSet
}

func newHostIndex(compiled *plan.Plan) *hostIndex {
	h := &hostIndex{
		plan: compiled, positions: make([]uint, len(compiled.Machines)), domainEnds: make([]uint, len(compiled.Domains)), ownEnds: make([]uint, len(compiled.Domains)),
		outsidePool: map[string]*bitset.BitSet{}, withPort: map[uint16]*bitset.BitSet{}, withoutDependency: map[region.ServiceID]*bitset.BitSet{},
	}
	rootFirstPaths := make([][]region.DomainID, len(compiled.Domains))
	for id := range rootFirstPaths {
		rootFirstPaths[id] = slices.Clone(compiled.Domains[id].Path)
		slices.Reverse(rootFirstPaths[id])
	}
	for id := range region.MachineID(len(compiled.Machines)) {
		h.machines = append(h.machines, id)
	}
	slices.SortStableFunc(h.machines, func(a, b region.MachineID) int {
		return slices.Compare(rootFirstPaths[compiled.GetDomain(a)], rootFirstPaths[compiled.GetDomain(b)])
	})
	for position, id := range h.machines {
		h.positions[id], h.ownEnds[compiled.GetDomain(id)] = uint(position), uint(position)+1
		for _, domain := range compiled.GetDomainPath(id) {
			h.domainEnds[domain] = uint(position) + 1
		}
		pool := compiled.Machines[id].Pool
		if h.outsidePool[pool] == nil {
			h.outsidePool[pool] = h.newSet().SetAll()
		}
		h.outsidePool[pool].Clear(uint(position))
	}
	h.indexPorts()
	return h
}

func (h *hostIndex) newSet() *bitset.BitSet { return bitset.New(uint(len(h.machines))) }

func (h *hostIndex) isDense(count int) bool { return count*denseShare >= len(h.machines) }

func (h *hostIndex) indexPorts() {
	visitPorts := func(visit func(port uint16, machine region.MachineID)) {
		for _, placement := range h.plan.Instances {
			for _, port := range h.plan.GetPorts(placement) {
				if port != 0 && !placement.IsRemoved {
					visit(port, placement.Machine)
				}
			}
		}
	}
	var counts []int
	visitPorts(func(port uint16, _ region.MachineID) {
		if int(port) >= len(counts) {
			counts = append(counts, make([]int, int(port)+1-len(counts))...)
		}
		counts[port]++
	})
	sets := make([]*bitset.BitSet, len(counts))
	for port, count := range counts {
		if count > 0 && h.isDense(count) {
			sets[port] = h.newSet()
			h.withPort[uint16(port)] = sets[port]
		}
	}
	visitPorts(func(port uint16, machine region.MachineID) {
		if sets[port] != nil {
			sets[port].Set(h.positions[machine])
		}
	})
}

// listExclusions returns the sets of machines that the pool, the ports and the hard local dependencies of original rule out.
func (h *hostIndex) listExclusions(original region.InstanceID, localEdges []plan.EdgeID) []*bitset.BitSet {
	placement := h.plan.Instances[original]
	sets := []*bitset.BitSet{h.outsidePool[h.plan.Machines[placement.Machine].Pool]}
	for _, port := range h.plan.GetPorts(placement) {
		if set := h.withPort[port]; set != nil {
			sets = append(sets, set)
		}
	}
	return append(sets, h.listDependencyExclusions(original, localEdges, false)...)
}

// listDependencyExclusions returns, for each hard or else each soft dependency beside original, the machines without it.
func (h *hostIndex) listDependencyExclusions(original region.InstanceID, localEdges []plan.EdgeID, isSoft bool) (sets []*bitset.BitSet) {
	for _, id := range localEdges {
		edge := h.plan.Edges[id]
		if edge.Soft != isSoft || len(h.plan.ListLocalInstances(h.plan.Instances[original].Machine, edge.To)) == 0 {
			continue
		}
		set, instances := h.withoutDependency[edge.To], h.plan.Services[edge.To].Instances
		if set == nil {
			set = h.newSet().SetAll()
			for _, instance := range instances {
				set.Clear(h.positions[h.plan.Instances[instance].Machine])
			}
			if h.isDense(len(instances)) {
				h.withoutDependency[edge.To] = set
			}
		}
		sets = append(sets, set)
	}
	return sets
}

// findPosition returns the first position from start that is in none of the exclusions, or end if none precedes it.
func findPosition(exclusions []*bitset.BitSet, start, end uint) uint {
	for wordIndex, excluded := start/64, uint64(1)<<(start%64)-1; 64*wordIndex < end; wordIndex, excluded = wordIndex+1, 0 {
		for _, set := range exclusions {
			excluded |= set.Words()[wordIndex]
		}
		if ^excluded != 0 {
			return min(end, 64*wordIndex+uint(bits.TrailingZeros64(^excluded)))
		}
	}
	return end
}
