package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// Restore replaces all declarations by those of a predecessor of the active plan, and returns the new ID of each
// service that it declares. What has lost its row since then gets another.
func (s *Successor) Restore(earlier *Plan) []region.ServiceID {
	mapping := s.matchNames(earlier)
	s.replaceDeclarations(earlier, mapping)
	ids := s.matchEarlierRows(earlier, mapping)
	convertIDs := func() {
		for i := range earlier.Services {
			if service := &earlier.Services[i]; service.Admission != Removed {
				s.next.Services[mapping.services[i]].Instances = column.Map(service.Instances, func(id region.InstanceID) region.InstanceID { return ids[id] })
			}
		}
		s.next.Moves = nil
		for _, move := range earlier.Moves {
			s.next.Moves = append(s.next.Moves, Move{ids[move.Origin], ids[move.Destination]})
		}
	}
	convertIDs()
	isNeeded := map[region.InstanceID]bool{}
	var lostHeirs []region.InstanceID // origins of moves that had inherited a directory, and whose rows have been reused
	for _, move := range earlier.Moves {
		isNeeded[move.Origin] = true
		if owner := earlier.GetDirectoryOwner(move.Origin); owner != move.Origin && ids[move.Origin] == noInstance {
			isNeeded[owner], lostHeirs = true, append(lostHeirs, move.Origin)
		}
	}
	for heir, owner := range earlier.directoryOwners { // the row of the owner names the directory
		isNeeded[owner] = isNeeded[owner] || earlier.IsDeclared(heir) && !s.active.IsDeclared(ids[heir])
	}
	var keptRows []region.InstanceID
	for service := range region.ServiceID(len(earlier.Services)) {
		isRestored := func(id region.InstanceID) bool { return isNeeded[id] || earlier.IsDeclared(id) }
		for _, id := range earlier.listRemovedInstances(service) {
			if earlier.findLastDuplicate(earlier.Instances[id], isRestored) >= int(id) { // the lower duplicates determine the number of a directory
				isNeeded[id], keptRows = true, append(keptRows, ids[id])
			}
		}
	}
	allocator := s.newRowAllocator(keptRows...)
	for id, row := range earlier.Instances {
		if ids[id] == noInstance && (!row.IsRemoved || isNeeded[region.InstanceID(id)]) {
			ids[id] = allocator.allocateRow(mapping.services[row.Service], mapping.machines[row.Machine], row.Port)
		}
	}
	convertIDs()
	s.restoredOwners = map[region.InstanceID]region.InstanceID{}
	for id, row := range earlier.Instances {
		if row.IsRemoved || s.active.IsDeclared(ids[id]) {
			continue
		}
		if owner := ids[earlier.GetDirectoryOwner(region.InstanceID(id))]; owner != noInstance {
			s.restoredOwners[ids[id]] = owner
		}
	}
	for _, heir := range lostHeirs {
		s.restoredOwners[ids[heir]] = ids[earlier.GetDirectoryOwner(heir)]
	}
	return mapping.services
}

// matchEarlierRows returns, by ID of earlier, the active row with the same data directory, or noInstance:
// the duplicates of a placement are paired in the order of their IDs.
func (s *Successor) matchEarlierRows(earlier *Plan, mapping idMapping) []region.InstanceID {
	ids := slices.Repeat([]region.InstanceID{noInstance}, len(earlier.Instances))
	for service := range region.ServiceID(len(earlier.Services)) {
		if earlier.Services[service].Admission == Removed {
			continue
		}
		rows := slices.DeleteFunc(slices.Sorted(slices.Values(earlier.ListServiceInstances(service))),
			func(id region.InstanceID) bool { return earlier.Machines[earlier.Instances[id].Machine].IsRemoved })
		keys := make([]placementKey, len(rows))
		for i, id := range rows {
			keys[i] = newPlacementKey(mapping.machines[earlier.Instances[id].Machine], earlier.Instances[id].Port)
		}
		known := s.listKnownInstances(mapping.services[service], func(region.InstanceID) preference { return preferDeclared })
		for i, id := range matchPlacements(keys, known) {
			ids[rows[i]] = id
		}
	}
	return ids
}
