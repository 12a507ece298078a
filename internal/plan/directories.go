package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// SharesDirectory reports whether two rows of one machine have the same data directory. No two declared ones do.
func (p *Plan) SharesDirectory(a, b region.InstanceID) bool {
	if p.lacksUIDs {
		return p.GetDirectoryOwner(a) == p.GetDirectoryOwner(b)
	}
	return a == b || (!p.IsFirstPlacement(a) || !p.IsFirstPlacement(b)) && p.GetServiceID(a) == p.GetServiceID(b) && p.GetUID(a) == p.GetUID(b)
}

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

// IsDeclared reports whether the plan has an instance, and has not removed it. It needs Instances.
func (p *Plan) IsDeclared(id region.InstanceID) bool {
	return int(id) < len(p.Instances) && !p.Instances[id].IsRemoved
}

// ListAddedInstances returns the instances that next declares and active does not, by service and index.
// With the arguments exchanged it returns the removed ones.
func ListAddedInstances(active, next *Plan) (added []region.InstanceID) {
	for service := range next.Services {
		present := next.Services[service].Instances
		if service < len(active.Services) && slices.Equal(active.Services[service].Instances, present) {
			continue
		}
		for _, id := range present {
			if !active.IsDeclared(id) {
				added = append(added, id)
			}
		}
	}
	return added
}

// ListDirectoryTransfers pairs each instance that next removes from active with the added one that has its data directory.
func ListDirectoryTransfers(active, next *Plan) (transfers []Move) {
	if next.HasUIDs() {
		return slices.DeleteFunc(ListContinuations(active, next), func(move Move) bool {
			return next.Instances[move.Origin].Machine != next.Instances[move.Destination].Machine
		})
	}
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

// ListDirectoryUsers returns the rows, removed ones and id included, that have the data directory of id.
func (p *Plan) ListDirectoryUsers(id region.InstanceID) (users []region.InstanceID) {
	for _, other := range p.ListHostedInstances(p.GetPlacement(id).Machine) {
		if p.SharesDirectory(id, other) {
			users = append(users, other)
		}
	}
	return users
}

// listDuplicates returns the rows with the service, machine and port of placement, the declared ones first.
func (p *Plan) listDuplicates(placement Instance) (ids []region.InstanceID) {
	if int(placement.Machine) >= len(p.Machines) || int(placement.Service) >= len(p.Services) {
		return nil
	}
	removed := p.ListHostedInstances(placement.Machine)[len(p.Machines[placement.Machine].Instances):]
	for _, candidates := range [][]region.InstanceID{p.ListLocalInstances(placement.Machine, placement.Service), removed} {
		for _, id := range candidates {
			if row := p.Instances[id]; row.Service == placement.Service && row.Port == placement.Port {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
