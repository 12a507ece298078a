package ledger

import (
	"iter"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// PrefetchMachines is PrefetchInstances for a table of the caller that is indexed by machine.
func PrefetchMachines[Row any](s *State, ids []region.InstanceID, machineRows []Row) iter.Seq[region.InstanceID] {
	return func(yield func(region.InstanceID) bool) {
		var machines [instancesPerPrefetch]region.MachineID
		for chunk := range slices.Chunk(ids, instancesPerPrefetch) {
			column.Prefetch(s.instances, chunk)
			for index, id := range chunk {
				machines[index] = s.plan.Instances[id].Machine
			}
			column.Prefetch(machineRows, machines[:len(chunk)])
			for _, id := range chunk {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// DrawReader serves a scan of all instances, in which State.GetInstanceDraw would miss the CPU cache twice for each, in the
// rows of its machine. It is valid until the state applies an entry.
type DrawReader struct {
	state *State
	// These mark the machines and services for which the phase and the plan do not determine the draw.
	isSpecialMachine, hasFormerWatts bitset.BitSet
}

// NewDrawReader visits every machine.
func (s *State) NewDrawReader() *DrawReader {
	r := &DrawReader{state: s}
	for id := range s.machines {
		if s.machines[id].IsUnpowered || s.machines[id].Owner != OwnerLumen {
			r.isSpecialMachine.Set(uint(id))
		}
	}
	for _, former := range s.plans.formerWatts {
		r.hasFormerWatts.Set(uint(former.id))
	}
	return r
}

// GetInstanceDraw returns what State.GetInstanceDraw does.
func (r *DrawReader) GetInstanceDraw(id region.InstanceID) region.Milliwatts {
	s := r.state
	if !id.IsReplacement() {
		if placement := &s.plan.Instances[id]; !r.isSpecialMachine.Test(uint(placement.Machine)) && !r.hasFormerWatts.Test(uint(placement.Service)) {
			return getGrantWatts(&s.plan.Services[placement.Service], s.instances[id].Phase)
		}
	}
	return s.GetInstanceDraw(id)
}
