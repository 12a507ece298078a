package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// SharesDirectory reports whether two rows of one machine have the same data directory. No two declared ones do.
func (p *Plan) SharesDirectory(a, b region.InstanceID) bool {
	if p.lacksUIDs {
		return p.GetDirectoryOwner(a) == p.GetDirectoryOwner(b)
	}
	return a == b || (!p.IsFirstPlacement(a) || !p.IsFirstPlacement(b)) && p.GetServiceID(a) == p.GetServiceID(b) && p.GetUID(a) == p.GetUID(b)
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
func ListDirectoryTransfers(active, next *Plan) []Move {
	if !next.HasUIDs() {
		return listLegacyTransfers(active, next)
	}
	return slices.DeleteFunc(ListContinuations(active, next), func(move Move) bool {
		return next.Instances[move.Origin].Machine != next.Instances[move.Destination].Machine
	})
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
