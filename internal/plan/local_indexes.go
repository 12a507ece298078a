package plan

import (
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// ListLocalIndexes returns the indexes of the declared instances of service on any machine, also in the plan of DecodeForMachine.
// There the first call for a service sorts its instances, and keeps 4 bytes for each. The caller must not modify the result.
func (p *Plan) ListLocalIndexes(machine region.MachineID, service region.ServiceID) []region.InstanceIndex {
	if p.compact == nil {
		return column.Map(p.ListLocalInstances(machine, service), func(id region.InstanceID) region.InstanceIndex { return p.Instances[id].Index })
	}
	stored, isSorted := p.compact.indexesByMachine.Load(service)
	if !isSorted {
		stored, _ = p.compact.indexesByMachine.LoadOrStore(service, p.sortByMachine(service))
	}
	indexes := stored.([]region.InstanceIndex)
	start := sort.Search(len(indexes), func(i int) bool { return p.GetMachineOfIndex(service, indexes[i]) >= machine })
	end := start
	for end < len(indexes) && p.GetMachineOfIndex(service, indexes[end]) == machine {
		end++
	}
	return indexes[start:end]
}

// GetMachineOfIndex returns the machine of the instance of service that has the given index.
func (p *Plan) GetMachineOfIndex(service region.ServiceID, index region.InstanceIndex) region.MachineID {
	id := p.GetInstanceID(service, index)
	if p.compact == nil {
		return p.Instances[id].Machine
	}
	return region.MachineID(p.compact.machines.Get(int(id)))
}

func (p *Plan) sortByMachine(service region.ServiceID) []region.InstanceIndex {
	keys := make([]uint64, p.CountServiceInstances(service))
	for index := range keys {
		keys[index] = uint64(p.GetMachineOfIndex(service, region.InstanceIndex(index)))<<32 | uint64(index)
	}
	slices.Sort(keys)
	return column.Convert[region.InstanceIndex](keys) // keeps the low half
}
