package kubernetes

import (
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// serviceKey is equal for the name of a workload and that of its service in a plan.
type serviceKey string

func newServiceKey(name string) serviceKey {
	return serviceKey(strings.ToLower(input.ConvertName(name)))
}

// formerService is what the last plan with a service declared of it. It outlasts that plan, because an import may fall
// between the deletion of a pod and the creation of its successor, and because no pod names the edges of the base file.
type formerService struct {
	placements   []manifest.Placement
	dependencies []serviceKey
	hardTargets  []string
}

// keepUnplacedWorkloads gives a workload whose pods are all between two nodes its former placement, if dependents would
// otherwise lose their edges. It drops the others, which would keep a recovery from serving. It needs Import.Previous.
func (c *Cluster) keepUnplacedWorkloads(imported *manifest.Import, workloads []*workload) []*workload {
	hasPod, isPlaced := map[serviceKey]bool{}, map[serviceKey]bool{}
	for _, found := range workloads {
		key := newServiceKey(found.serviceName)
		hasPod[key], isPlaced[key] = true, len(found.placements) > 0
	}
	hasDependent := c.saveFormerServices(imported, isPlaced)
	for _, found := range workloads { // an unplaced one needs its edges once it has a node
		former := c.formerServices[newServiceKey(found.serviceName)]
		found.formerHardTargets = former.hardTargets
		for _, key := range former.dependencies {
			hasDependent[key] = true
		}
		for _, name := range splitNames(found.annotations.DependsOn + "," + found.annotations.SoftDependsOn) {
			key := newServiceKey(found.qualifyName(name))
			if _, isFormer := c.formerServices[key]; !isFormer && !hasPod[key] {
				key = newServiceKey(strings.TrimSuffix(name, defaultSuffix))
			}
			hasDependent[key] = true
		}
	}
	maps.DeleteFunc(c.formerServices, func(key serviceKey, _ formerService) bool {
		return isPlaced[key] || !hasPod[key] && !hasDependent[key]
	})
	for _, found := range workloads {
		if found.pendingCount > 0 {
			imported.NoteUnplaced(found.position, found.pendingCount)
		}
		key := newServiceKey(found.serviceName)
		if former, isFormer := c.formerServices[key]; isFormer && hasDependent[key] && len(found.placements) == 0 {
			imported.SetAsidef(found.position, "no pod of %s runs; it keeps its former placement, because others depend on it", found.serviceName)
			found.placements = slices.Clone(former.placements)
			for index := range found.placements {
				found.placements[index].PortMappings = found.portMappings
			}
		}
	}
	return slices.DeleteFunc(workloads, func(found *workload) bool { return len(found.placements) == 0 })
}

// saveFormerServices saves the services of Import.Previous that are not placed, and returns the targets of all its edges.
func (c *Cluster) saveFormerServices(imported *manifest.Import, isPlaced map[serviceKey]bool) map[serviceKey]bool {
	previous, hasDependent := imported.Previous, map[serviceKey]bool{}
	keys := column.Map(previous.Services, func(service manifest.Service) serviceKey { return newServiceKey(service.Name) })
	for id, key := range keys {
		service, former := &previous.Services[id], formerService{}
		for _, edge := range service.DependsOn {
			if edge.Service != manifest.OrchestratorID {
				hasDependent[keys[edge.Service]] = true
				former.dependencies = append(former.dependencies, keys[edge.Service])
				if !edge.Soft {
					former.hardTargets = append(former.hardTargets, string(keys[edge.Service]))
				}
			}
		}
		if service.Name != "" && !isPlaced[key] {
			former.placements = imported.ListPreviousPlacements(service)
			c.formerServices[key] = former
		}
	}
	return hasDependent
}
