package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// This file infers which rows of two consecutive plans without UIDs are one instance. Stored entries replay with these pairs.

// ListPortChanges pairs, in the order of their indexes, the instances of one service and machine that next
// removes from active with those that it adds. A stateless service has no data to pass on.
// Stored entries replay with these pairs. ListDirectoryTransfers says which directories a plan has passed on.
func ListPortChanges(active, next *Plan) (changes []Move) {
	for service := range active.Services {
		former, present := active.Services[service].Instances, next.Services[service].Instances
		if next.Services[service].Replace == manifest.ReplaceAlways || slices.Equal(former, present) {
			continue
		}
		removed := map[region.MachineID][]region.InstanceID{}
		for _, id := range former {
			if placement := &next.Instances[id]; placement.IsRemoved {
				removed[placement.Machine] = append(removed[placement.Machine], id)
			}
		}
		for _, id := range present {
			if machine := next.Instances[id].Machine; !active.IsDeclared(id) && len(removed[machine]) > 0 {
				changes, removed[machine] = append(changes, Move{removed[machine][0], id}), removed[machine][1:]
			}
		}
	}
	return changes
}

// listLegacyTransfers is ListDirectoryTransfers by the records of the directories' owners.
func listLegacyTransfers(active, next *Plan) (transfers []Move) {
	origins := map[region.InstanceID]region.InstanceID{} // by owner
	for _, id := range ListAddedInstances(next, active) {
		origins[active.GetDirectoryOwner(id)] = id
	}
	for _, id := range ListAddedInstances(active, next) {
		if origin, exists := origins[next.GetDirectoryOwner(id)]; exists {
			transfers = append(transfers, Move{origin, id})
		}
	}
	return transfers
}

// ListDirectoryChanges returns the rows of active to which next gives another owner, in ascending order.
func ListDirectoryChanges(active, next *Plan) (ids []region.InstanceID) {
	for _, owners := range []map[region.InstanceID]region.InstanceID{active.legacy.directoryOwners, next.legacy.directoryOwners} {
		for id := range owners {
			if int(id) < len(active.Instances) && active.GetDirectoryOwner(id) != next.GetDirectoryOwner(id) {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// listLegacyIndirectRelocations pairs the rows that are not isPaired by the service and the machine of their declaration.
func listLegacyIndirectRelocations(active, next *Plan, isPaired map[region.InstanceID]bool) (relocations []Move) {
	getActiveKey, getNextKey := active.buildDeclarationLookup(), next.buildDeclarationLookup()
	addedByKey := map[Instance][]region.InstanceID{}
	for _, id := range ListAddedInstances(active, next) {
		if service := next.GetService(id); !isPaired[id] && service.MayHaveData() && len(service.Instances) > 1 {
			key, _ := getNextKey(id)
			addedByKey[key] = append(addedByKey[key], id)
		}
	}
	for _, removed := range ListAddedInstances(next, active) {
		key, wasMoved := getActiveKey(removed)
		index := slices.IndexFunc(addedByKey[key], func(added region.InstanceID) bool {
			_, isMoved := getNextKey(added)
			return wasMoved || isMoved
		})
		if index >= 0 && !isPaired[removed] {
			relocations = append(relocations, Move{removed, addedByKey[key][index]})
		}
	}
	return relocations
}

// buildDeclarationLookup returns a function that gives the service and the machine with which the manifest declares an instance.
func (p *Plan) buildDeclarationLookup() func(region.InstanceID) (key Instance, isMoved bool) {
	origins := p.indexMoveOrigins()
	return func(id region.InstanceID) (Instance, bool) {
		origin, isMoved := origins[id]
		if !isMoved {
			origin = id
		}
		return Instance{Service: p.Instances[origin].Service, Machine: p.Instances[origin].Machine}, isMoved
	}
}
