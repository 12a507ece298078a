package plan

import (
	"sort"
	"sync"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// compactInstances holds the instances in 2 to 9 bytes each, where the exported tables take 24. Positions
// ascend by service, then by index. In a plan from Compile they equal the IDs.
type compactInstances struct {
	firstPositions  []region.InstanceID // by service, and then the instance count
	positions, ids  *permutation        // from ID to position, and back
	machines, ports column.Packed
	// services and indexes replace positions in a plan with packed columns.
	services, indexes column.Packed
	indexesByMachine  sync.Map // by service, for ListLocalIndexes
}

func (c *compactInstances) getPosition(id region.InstanceID) region.InstanceID {
	if c.services.Len() == 0 {
		return c.positions.apply(id)
	}
	return c.firstPositions[c.services.Get(int(id))] + region.InstanceID(c.indexes.Get(int(id)))
}

// The methods below work on every plan, including that of DecodeForMachine.

// GetInstance returns the instance with the given ID.
func (p *Plan) GetInstance(id region.InstanceID) Instance {
	if p.compact == nil {
		return p.Instances[id]
	}
	return p.findCompactInstance(id)
}

func (p *Plan) findCompactInstance(id region.InstanceID) Instance {
	c := p.compact
	position := c.getPosition(id)
	service := region.ServiceID(sort.Search(len(c.firstPositions), func(i int) bool { return c.firstPositions[i] > position }) - 1)
	index := region.InstanceIndex(position - c.firstPositions[service])
	placement := c.getPlacement(id)
	return Instance{service, placement.Machine, index, placement.Port, int(index) >= p.CountServiceInstances(service)}
}

// GetPlacement returns the machine and port of an instance. Unlike GetInstance it never searches.
func (p *Plan) GetPlacement(id region.InstanceID) manifest.Instance {
	if p.compact == nil {
		return manifest.Instance{Machine: p.Instances[id].Machine, Port: p.Instances[id].Port}
	}
	return p.compact.getPlacement(id)
}

func (c *compactInstances) getPlacement(id region.InstanceID) manifest.Instance {
	return manifest.Instance{Machine: region.MachineID(c.machines.Get(int(id))), Port: uint16(c.ports.Get(int(id)))}
}

// GetInstanceID returns the ID of the instance of service that has the given index.
func (p *Plan) GetInstanceID(service region.ServiceID, index region.InstanceIndex) region.InstanceID {
	if p.compact == nil {
		if declared := p.Services[service].Instances; int(index) < len(declared) {
			return declared[index]
		}
		return p.ListServiceInstances(service)[index]
	}
	return p.compact.ids.apply(p.compact.firstPositions[service] + region.InstanceID(index))
}

// GetInstanceIndex is the inverse of GetInstanceID. It also takes a replacement.
func (p *Plan) GetInstanceIndex(service region.ServiceID, id region.InstanceID) region.InstanceIndex {
	if id.IsReplacement() {
		return p.LocateInstance(id, 0).Index
	}
	if p.compact == nil {
		return p.Instances[id].Index
	}
	return region.InstanceIndex(p.compact.getPosition(id) - p.compact.firstPositions[service])
}

// CountServiceInstances returns the number of declared instances of service.
func (p *Plan) CountServiceInstances(service region.ServiceID) int {
	if p.compact == nil {
		return len(p.Services[service].Instances)
	}
	return int(p.compact.firstPositions[service+1]-p.compact.firstPositions[service]) - int(p.Services[service].RemovedCount)
}

// CountInstances returns the number of declared instances.
func (p *Plan) CountInstances() int {
	if p.compact == nil {
		return len(p.Instances)
	}
	return p.compact.ports.Len()
}

// IsBulkService reports whether a service has so many instances that its dependents wait for no particular one.
func (p *Plan) IsBulkService(service region.ServiceID) bool {
	const maxSmallServiceSize = 100
	return p.CountServiceInstances(service) > min(maxSmallServiceSize, len(p.Machines))
}
