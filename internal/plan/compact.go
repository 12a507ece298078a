package plan

import (
	"sort"

	"lumen/internal/lumenpb"
	"lumen/internal/manifest"
	"lumen/internal/region"
)

// compactInstances holds the instances in 6 bytes each, where the exported tables take 24. It
// requires IDs that ascend by service, then by index, as Compile assigns them.
type compactInstances struct {
	firstIDs []region.InstanceID // by service, and then the instance count
	machines []int32
	ports    []uint16
}

// listFirstIDs returns compactInstances.firstIDs, or nil if the IDs are in another order.
func listFirstIDs(columns *lumenpb.PlanInstances, serviceCount int) []region.InstanceID {
	firstIDs := make([]region.InstanceID, serviceCount+1)
	for run, service := range columns.GetRunServices() {
		if columns.RunFirstIndexes[run] != 0 || run > 0 && service <= columns.RunServices[run-1] {
			return nil
		}
		firstIDs[service+1] = region.InstanceID(columns.RunLengths[run])
	}
	for service := range serviceCount {
		firstIDs[service+1] += firstIDs[service]
	}
	return firstIDs
}

// The methods below work on every plan, including that of DecodeForMachine.

// GetInstance returns the instance with the given ID.
func (p *Plan) GetInstance(id region.InstanceID) Instance {
	if p.compact == nil {
		return p.Instances[id]
	}
	return p.compact.findInstance(id)
}

func (c *compactInstances) findInstance(id region.InstanceID) Instance {
	service := sort.Search(len(c.firstIDs), func(i int) bool { return c.firstIDs[i] > id }) - 1
	return Instance{region.ServiceID(service), region.MachineID(c.machines[id]), region.InstanceIndex(id - c.firstIDs[service]), c.ports[id]}
}

// GetPlacement returns the machine and port of an instance. Unlike GetInstance it never searches.
func (p *Plan) GetPlacement(id region.InstanceID) manifest.Instance {
	if p.compact == nil {
		return manifest.Instance{Machine: p.Instances[id].Machine, Port: p.Instances[id].Port}
	}
	return manifest.Instance{Machine: region.MachineID(p.compact.machines[id]), Port: p.compact.ports[id]}
}

// GetInstanceID returns the ID of the instance of service that has the given index.
func (p *Plan) GetInstanceID(service region.ServiceID, index region.InstanceIndex) region.InstanceID {
	if p.compact == nil {
		return p.Services[service].Instances[index]
	}
	return p.compact.firstIDs[service] + region.InstanceID(index)
}

// GetInstanceIndex is the inverse of GetInstanceID.
func (p *Plan) GetInstanceIndex(service region.ServiceID, id region.InstanceID) region.InstanceIndex {
	if p.compact == nil {
		return p.Instances[id].Index
	}
	return region.InstanceIndex(id - p.compact.firstIDs[service])
}

// CountServiceInstances returns the number of declared instances of service.
func (p *Plan) CountServiceInstances(service region.ServiceID) int {
	if p.compact == nil {
		return len(p.Services[service].Instances)
	}
	return int(p.compact.firstIDs[service+1] - p.compact.firstIDs[service])
}

// CountInstances returns the number of declared instances.
func (p *Plan) CountInstances() int {
	if p.compact == nil {
		return len(p.Instances)
	}
	return len(p.compact.ports)
}
