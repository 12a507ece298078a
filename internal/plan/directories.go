package plan

import (
	"fmt"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// GetDirectoryOwner returns the instance after which the data directory of id is named: itself, unless it
// has taken over from one of its service and machine with another port. No two declared instances share an owner.
func (p *Plan) GetDirectoryOwner(id region.InstanceID) region.InstanceID {
	if owner, isInherited := p.directoryOwners[id]; isInherited {
		return owner
	}
	return id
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
	for _, owners := range []map[region.InstanceID]region.InstanceID{active.directoryOwners, next.directoryOwners} {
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
	owner := p.GetDirectoryOwner(id)
	for _, other := range p.ListHostedInstances(p.GetPlacement(id).Machine) {
		if p.GetDirectoryOwner(other) == owner {
			users = append(users, other)
		}
	}
	return users
}

func (p *Plan) decodeDirectoryOwners(message *lumenpb.EncodedPlan) (err error) {
	p.directoryOwners, err = p.decodeRowPairs("inherited directories", message.GetDirectoryHeirs(), message.GetDirectoryOwners())
	return err
}

func encodeRowPairs(pairs map[region.InstanceID]region.InstanceID) (keys, values []uint32) {
	for _, id := range slices.Sorted(maps.Keys(pairs)) {
		keys, values = append(keys, uint32(id)), append(values, uint32(pairs[id]))
	}
	return keys, values
}

func (p *Plan) decodeRowPairs(description string, keys, values []uint32) (pairs map[region.InstanceID]region.InstanceID, _ error) {
	if len(keys) != len(values) || !column.AreBelow(slices.Concat(keys, values), p.CountInstances()) {
		return nil, fmt.Errorf("the %d %s are not pairs among the %d instances", len(keys), description, p.CountInstances())
	}
	if len(keys) > 0 {
		pairs = make(map[region.InstanceID]region.InstanceID, len(keys))
	}
	for i, id := range keys {
		pairs[region.InstanceID(id)] = region.InstanceID(values[i])
	}
	return pairs, nil
}
