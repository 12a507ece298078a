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

// assignDirectories needs the derived fields of the next plan.
func (s *Successor) assignDirectories() {
	active, p := s.active, s.next
	p.directoryOwners = maps.Clone(active.directoryOwners)
	for _, id := range s.addedRows {
		delete(p.directoryOwners, id)
	}
	// A reused row is on another machine.
	maps.DeleteFunc(p.directoryOwners, func(heir, owner region.InstanceID) bool {
		return p.Instances[heir].Machine != p.Instances[owner].Machine
	})
	hasInherited := map[region.InstanceID]bool{}
	for _, change := range ListPortChanges(active, p) {
		if p.GetService(change.Destination).Type == manifest.TypeGated { // its supervisor has the data, and an owner would keep its row
			continue
		}
		p.setDirectoryOwner(change.Destination, active.GetDirectoryOwner(change.Origin))
		hasInherited[change.Destination] = true
	}
	// An instance that is declared again may find that its directory has passed to another.
	for id := range region.InstanceID(len(active.Instances)) {
		if !active.Instances[id].IsRemoved || p.Instances[id].IsRemoved || hasInherited[id] {
			continue
		}
		placement := p.Instances[id]
		isFree := func(owner region.InstanceID) bool {
			return p.Instances[owner].Service == placement.Service && !slices.ContainsFunc(p.ListLocalInstances(placement.Machine, placement.Service),
				func(other region.InstanceID) bool { return other != id && p.GetDirectoryOwner(other) == owner })
		}
		if hosted := p.ListHostedInstances(placement.Machine); !isFree(p.GetDirectoryOwner(id)) {
			p.setDirectoryOwner(id, hosted[slices.IndexFunc(hosted, isFree)]) // there are as many directories as rows
		}
	}
}

func (p *Plan) setDirectoryOwner(id, owner region.InstanceID) {
	if p.directoryOwners == nil {
		p.directoryOwners = map[region.InstanceID]region.InstanceID{}
	}
	p.directoryOwners[id] = owner
}

func (p *Plan) encodeDirectoryOwners(message *lumenpb.EncodedPlan) {
	for _, id := range slices.Sorted(maps.Keys(p.directoryOwners)) {
		message.DirectoryHeirs = append(message.DirectoryHeirs, uint32(id))
		message.DirectoryOwners = append(message.DirectoryOwners, uint32(p.directoryOwners[id]))
	}
}

func (p *Plan) decodeDirectoryOwners(message *lumenpb.EncodedPlan) error {
	heirs, owners := message.GetDirectoryHeirs(), message.GetDirectoryOwners()
	if len(heirs) != len(owners) || !column.AreBelow(slices.Concat(heirs, owners), p.CountInstances()) {
		return fmt.Errorf("the %d inherited directories are not pairs among the %d instances", len(heirs), p.CountInstances())
	}
	for i, id := range heirs {
		p.setDirectoryOwner(region.InstanceID(id), region.InstanceID(owners[i]))
	}
	return nil
}
