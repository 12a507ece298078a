package plan

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// noInstance stands for a row that the active plan lacks.
const noInstance = ^region.InstanceID(0)

// member is an instance that the next plan declares. A manifest, a rollback and a move each produce members.
type member struct {
	service region.ServiceID
	index   region.InstanceIndex
	// source is any row of the active plan with the instance's UID, or noInstance. It then gets restoredUID, or else a new one.
	source      region.InstanceID
	restoredUID *region.InstanceUID
	placement   manifest.Instance
	// origin is the placement of the manifest. If it differs, the instance has been moved.
	origin manifest.Instance
	id     string
}

// findRow returns the row that the instance of source has or had at a placement, or noInstance.
func (p *Plan) findRow(source region.InstanceID, placement manifest.Instance) region.InstanceID {
	if source == noInstance || p.GetPlacement(source) == placement && !p.identities.isVacated[source] {
		return source
	}
	found := noInstance
	for _, id := range append(p.ListOtherPlacements(source), source) {
		// An earlier release added a row at each move, so there may be several.
		if p.GetPlacement(id) == placement && (found == noInstance || p.IsDeclared(id) || id > found && !p.IsDeclared(found)) {
			found = id
		}
	}
	return found
}

// assignRows writes the row of each member to its Service.Instances, which the caller has allocated, and adds the moves.
func (s *Successor) assignRows(members []member) {
	active, p := s.active, s.next
	origins := make([]region.InstanceID, len(members))
	for i, m := range members {
		p.Services[m.service].Instances[m.index], origins[i] = active.findRow(m.source, m.placement), active.findRow(m.source, m.origin)
	}
	allocator := s.newRowAllocator(origins)
	for i, m := range members {
		row, uid := &p.Services[m.service].Instances[m.index], m.restoredUID
		if *row != noInstance && m.origin == m.placement && m.id == p.identities.ids[*row] {
			continue
		}
		if m.source != noInstance {
			uid = new(active.GetUID(m.source))
		}
		if *row == noInstance {
			*row = allocator.allocateRow(m.service, m.placement, uid)
		}
		if m.origin != m.placement {
			if origins[i] == noInstance {
				origins[i] = allocator.allocateRow(m.service, m.origin, uid)
			}
			p.Moves = append(p.Moves, Move{origins[i], *row})
			p.identities.isVacated[origins[i]] = true
		}
		if delete(p.identities.ids, *row); m.id != "" && (uid == nil || m.id != uid.String()) {
			p.identities.ids[*row] = m.id
		}
	}
	s.dropReusedIDs(members)
}

// dropReusedIDs keeps each id unique in its service. A rollback can give that of a removed instance back to another.
func (s *Successor) dropReusedIDs(members []member) {
	type serviceID struct {
		service region.ServiceID
		id      string
	}
	p, rows := s.next, map[serviceID]region.InstanceID{}
	for _, m := range members {
		if m.id != "" {
			rows[serviceID{m.service, m.id}] = p.Services[m.service].Instances[m.index]
		}
	}
	maps.DeleteFunc(p.identities.ids, func(row region.InstanceID, id string) bool {
		holder, isDeclared := rows[serviceID{p.Instances[row].Service, id}]
		return isDeclared && holder != row
	})
}

// indexMoveOrigins returns the origin of each move by its destination.
func (p *Plan) indexMoveOrigins() map[region.InstanceID]region.InstanceID {
	origins := make(map[region.InstanceID]region.InstanceID, len(p.Moves))
	for _, move := range p.Moves {
		origins[move.Destination] = move.Origin
	}
	return origins
}

// listRows is ListServiceInstances for a service that the plan may lack.
func (p *Plan) listRows(service region.ServiceID) []region.InstanceID {
	if int(service) >= len(p.Services) {
		return nil
	}
	return p.ListServiceInstances(service)
}

// listDeclaredRows is Service.Instances for a service that the plan may lack.
func (p *Plan) listDeclaredRows(service region.ServiceID) []region.InstanceID {
	if int(service) >= len(p.Services) {
		return nil
	}
	return p.Services[service].Instances
}

// indexRowsByUID returns a row for each UID of a service: the declared one, if there is one.
func (p *Plan) indexRowsByUID(service region.ServiceID) map[region.InstanceUID]region.InstanceID {
	rows := make(map[region.InstanceUID]region.InstanceID, len(p.listRows(service)))
	for _, id := range slices.Backward(p.listRows(service)) {
		rows[p.GetUID(id)] = id
	}
	return rows
}
