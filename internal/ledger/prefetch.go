package ledger

import (
	"slices"

	"lumen/internal/column"
	"lumen/internal/region"
)

// reportsPerPrefetch keeps what is prefetched within a core's own cache.
const reportsPerPrefetch = 64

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
