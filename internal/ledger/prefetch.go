package ledger

import (
	"iter"
	"slices"

	"lumen/internal/column"
	"lumen/internal/region"
)

// These keep what is prefetched within a core's own cache.
const (
	reportsPerPrefetch   = 32
	instancesPerPrefetch = 128
)

// PrefetchInstances yields ids, each soon after it has prefetched its record, its placement and its
// element of rows, which is the caller's table by instance.
func PrefetchInstances[Row any](s *State, ids []region.InstanceID, rows []Row) iter.Seq[region.InstanceID] {
	return func(yield func(region.InstanceID) bool) {
		for chunk := range slices.Chunk(ids, instancesPerPrefetch) {
			column.Prefetch(s.instances, chunk)
			column.Prefetch(s.plan.Instances, chunk)
			column.Prefetch(rows, chunk)
			for _, id := range chunk {
				if !yield(id) {
					return
				}
			}
		}
	}
}

func (s *State) applyReports(reports []Report) {
	var machines []region.MachineID
	var instances []region.InstanceID
	var services []region.ServiceID
	for chunk := range slices.Chunk(reports, reportsPerPrefetch) {
		machines, instances, services = machines[:0], instances[:0], services[:0]
		for i := range chunk {
			machines = append(machines, chunk[i].Machine)
			for _, item := range chunk[i].Instances {
				if int(item.Instance) < len(s.instances) {
					instances = append(instances, item.Instance)
				}
			}
		}
		column.Prefetch(s.machines, machines)
		column.Prefetch(s.plan.Machines, machines)
		column.Prefetch(s.instances, instances)
		for _, id := range instances {
			services = append(services, s.plan.Instances[id].Service)
		}
		column.Prefetch(s.plan.Services, services)
		for i := range chunk {
			s.applyReport(&chunk[i])
		}
	}
}
