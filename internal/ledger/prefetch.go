package ledger

import (
	"iter"
	"runtime"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// instancesPerPrefetch keeps what is prefetched within a core's own cache.
const instancesPerPrefetch = 128

// PrefetchInstances yields ids, each soon after it has prefetched its record, its placement and its
// element of rows, which is the caller's table by instance.
func PrefetchInstances[Row any](s *State, ids []region.InstanceID, rows []Row) iter.Seq[region.InstanceID] {
	return func(yield func(region.InstanceID) bool) {
		for chunk := range slices.Chunk(ids, instancesPerPrefetch) {
			column.Prefetch(s.instances, chunk)
			column.Prefetch(s.plan.Instances, chunk)
			column.Prefetch(rows, chunk)
			var machines [instancesPerPrefetch]region.MachineID
			for i, id := range chunk {
				machines[i] = s.plan.Instances[id].Machine
			}
			s.plan.PrefetchDomains(machines[:len(chunk)])
			for _, id := range chunk {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// prefetchReported prefetches the records and placements of at most instancesPerPrefetch items.
func (s *State) prefetchReported(items []reportedState) {
	var instances [instancesPerPrefetch]region.InstanceID
	var machines [instancesPerPrefetch]region.MachineID
	for i, item := range items {
		instances[i], machines[i] = item.Instance, item.machine
	}
	column.Prefetch(s.instances, instances[:len(items)])
	column.Prefetch(s.plan.Instances, instances[:len(items)])
	column.Prefetch(s.machines, machines[:len(items)])
	s.plan.PrefetchDomains(machines[:len(items)])
}

// prefetchOwners prefetches what account reads of the machines of instancesPerPrefetch consecutive instances.
func (s *State) prefetchOwners(firstID int) {
	var owner Owner
	for id := firstID; id < min(firstID+instancesPerPrefetch, len(s.instances)); id++ {
		owner = s.machines[s.plan.Instances[id].Machine].Owner
		runtime.KeepAlive(&owner)
	}
}
