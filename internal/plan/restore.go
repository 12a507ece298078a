package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// Restore replaces all declarations by those of a predecessor of the active plan. An instance whose row has
// been reclaimed since gets another.
func (s *Successor) Restore(earlier *Plan) {
	s.replaceDeclarations(earlier, idMapping{
		listIDs[region.DomainID](len(earlier.Domains)), listIDs[region.MachineID](len(earlier.Machines)), listIDs[region.ServiceID](len(earlier.Services)),
	})
	ids := s.matchEarlierRows(earlier)
	convertIDs := func() {
		for service := range earlier.Services {
			s.next.Services[service].Instances = slices.Clone(earlier.Services[service].Instances)
			for index, id := range earlier.Services[service].Instances {
				s.next.Services[service].Instances[index] = ids[id]
			}
		}
		s.next.Moves = nil
		for _, move := range earlier.Moves {
			s.next.Moves = append(s.next.Moves, Move{ids[move.Origin], ids[move.Destination]})
		}
	}
	convertIDs()
	allocator, isOrigin := s.newRowAllocator(), map[region.InstanceID]bool{}
	for _, move := range earlier.Moves {
		isOrigin[move.Origin] = true
	}
	for id, row := range earlier.Instances {
		if ids[id] == noInstance && (!row.IsRemoved || isOrigin[region.InstanceID(id)]) {
			ids[id] = allocator.allocateRow(row.Service, row.Machine, row.Port)
		}
	}
	convertIDs()
}

// matchEarlierRows returns, by ID of earlier, the active row with the same data directory, or noInstance:
// the duplicates of a placement are paired in the order of their IDs.
func (s *Successor) matchEarlierRows(earlier *Plan) []region.InstanceID {
	ids := make([]region.InstanceID, len(earlier.Instances))
	for service := range region.ServiceID(len(earlier.Services)) {
		rows := slices.Sorted(slices.Values(earlier.ListServiceInstances(service)))
		keys := make([]placementKey, len(rows))
		for i, id := range rows {
			keys[i] = newPlacementKey(earlier.Instances[id].Machine, earlier.Instances[id].Port)
		}
		known := s.listKnownInstances(service, func(region.InstanceID) preference { return preferDeclared })
		for i, id := range matchPlacements(keys, known) {
			ids[rows[i]] = id
		}
	}
	return ids
}
