package plan

import (
	"cmp"
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// preference orders the instances that share a service, machine and port, for a manifest that
// declares fewer of them.
type preference uint8

const (
	preferRunningCaller preference = iota // declared and gated: its own scheduler has chosen which duplicate ends
	preferDeclared
	preferMoveOrigin
	preferMoveDestination
	preferOvertakenOrigin // the manifest declares its destination
	preferPortHolder      // removed, and no duplicate could start beside its process
	preferRemoved
	preferVacated    // its instance has moved to another placement
	preferSuperseded // a duplicate was declared after it
)

// placementKey holds a machine above a port.
type placementKey uint64

func newPlacementKey(machine region.MachineID, port uint16) placementKey {
	return placementKey(machine)<<16 | placementKey(port)
}

// sortKey holds a placementKey above an instance ID or a row number. Integers sort three
// times as fast as structures.
type sortKey uint64

const numberBits = 26

// These do not compile if the limits of a manifest outgrow a sortKey.
const (
	_ sortKey = manifest.MaxMachines << (16 + numberBits)
	_ sortKey = 1<<numberBits - 2*manifest.MaxInstances
)

func newSortKey(key placementKey, number region.InstanceID) sortKey {
	return sortKey(key)<<numberBits | sortKey(number)
}

func (k sortKey) getPlacement() placementKey   { return placementKey(k >> numberBits) }
func (k sortKey) getNumber() region.InstanceID { return region.InstanceID(k & (1<<numberBits - 1)) }

// noInstance marks a row that no known instance matches.
const noInstance = ^region.InstanceID(0)

// matcherCount goroutines share the services. More would compete with the leader's grants.
const matcherCount = 4

// matchInstances gives each placement of declared the ID that it had before, or a new one.
func (s *Successor) matchInstances(declared *Plan, ids idMapping, keepsMoves bool) {
	moves := map[region.ServiceID][]Move{}
	for _, move := range s.active.Moves {
		service := s.active.Instances[move.Origin].Service
		moves[service] = append(moves[service], move)
	}
	matchService := func(i int, service region.ServiceID) {
		keys := make([]placementKey, len(declared.Services[i].Instances))
		for index, id := range declared.Services[i].Instances {
			keys[index] = newPlacementKey(ids.machines[declared.Instances[id].Machine], declared.Instances[id].Port)
		}
		if s.hasPlacements(service, keys) {
			s.next.Services[service].Instances = s.active.Services[service].Instances
		} else {
			s.next.Services[service].Instances = s.matchRows(service, keys, moves[service])
		}
	}
	var matchers sync.WaitGroup
	for first := range matcherCount {
		matchers.Go(func() {
			for i := first; i < len(ids.services); i += matcherCount {
				matchService(i, ids.services[i])
			}
		})
	}
	matchers.Wait()
	allocator := s.newRowAllocator()
	for i, service := range ids.services {
		matched := s.next.Services[service].Instances
		for index, id := range declared.Services[i].Instances {
			if matched[index] == noInstance {
				matched[index] = allocator.allocateRow(service, ids.machines[declared.Instances[id].Machine], declared.Instances[id].Port)
			}
		}
	}
	s.next.Moves = slices.DeleteFunc(s.next.Moves, func(move Move) bool { return !keepsMoves || !s.repeatMove(move) })
}

// matchRows returns, for each of keys, a row of service or noInstance. A matched destination ends its move.
// The origin then gives way to another destination at its placement, which may end the next move.
func (s *Successor) matchRows(service region.ServiceID, keys []placementKey, moves []Move) []region.InstanceID {
	preferences, origins := map[region.InstanceID]preference{}, map[region.InstanceID]region.InstanceID{}
	for _, move := range moves {
		preferences[move.Origin], preferences[move.Destination], origins[move.Destination] = preferMoveOrigin, preferMoveDestination, move.Origin
	}
	getPreference := func(id region.InstanceID) preference {
		if rank, isMoved := preferences[id]; isMoved {
			return rank
		}
		return s.getPreference(id)
	}
	for {
		matched, moveCount := matchPlacements(keys, s.listKnownInstances(service, getPreference)), len(origins)
		for _, id := range matched {
			if origin, isDestination := origins[id]; isDestination {
				preferences[origin] = preferOvertakenOrigin
				delete(origins, id)
			}
		}
		if len(origins) == moveCount {
			return matched
		}
	}
}

// getPreference ranks a row of the active plan to which no move refers.
func (s *Successor) getPreference(id region.InstanceID) preference {
	row := s.active.Instances[id]
	switch _, hasLaterRow := s.active.laterRows[id]; {
	case !row.IsRemoved && s.active.Services[row.Service].Type == manifest.TypeGated && s.hasProcess(id):
		return preferRunningCaller
	case !row.IsRemoved:
		return preferDeclared
	case row.Port != 0 && s.hasProcess(id):
		return preferPortHolder
	case !hasLaterRow:
		return preferRemoved
	case s.active.isSuperseded(id):
		return preferSuperseded
	default:
		return preferVacated
	}
}

// hasPlacements reports whether the active plan declares exactly keys for a service, in their order.
func (s *Successor) hasPlacements(service region.ServiceID, keys []placementKey) bool {
	return int(service) < len(s.active.Services) && slices.EqualFunc(s.active.Services[service].Instances, keys, func(id region.InstanceID, key placementKey) bool {
		return newPlacementKey(s.active.Instances[id].Machine, s.active.Instances[id].Port) == key
	})
}

// listKnownInstances returns the rows of a service, sorted by placement, preference and ID.
func (s *Successor) listKnownInstances(service region.ServiceID, getPreference func(region.InstanceID) preference) []sortKey {
	if int(service) >= len(s.active.Services) {
		return nil
	}
	ids := s.active.ListServiceInstances(service)
	known := make([]sortKey, len(ids))
	for i, id := range ids {
		instance := s.active.Instances[id]
		known[i] = newSortKey(newPlacementKey(instance.Machine, instance.Port), id)
	}
	slices.Sort(known)
	for start, end := 0, 0; start < len(known); start = end {
		for end < len(known) && known[end].getPlacement() == known[start].getPlacement() {
			end++
		}
		slices.SortStableFunc(known[start:end], func(a, b sortKey) int { return cmp.Compare(getPreference(a.getNumber()), getPreference(b.getNumber())) })
	}
	return known
}

// matchPlacements returns, for each of keys, a known instance or noInstance. Duplicates take the
// preferred instances, in the order of their IDs.
func matchPlacements(keys []placementKey, known []sortKey) []region.InstanceID {
	rows := make([]sortKey, len(keys))
	for i, key := range keys {
		rows[i] = newSortKey(key, region.InstanceID(i))
	}
	slices.Sort(rows)
	matched := slices.Repeat([]region.InstanceID{noInstance}, len(keys))
	for len(rows) > 0 && len(known) > 0 {
		switch key := rows[0].getPlacement(); {
		case key < known[0].getPlacement():
			rows = rows[1:]
		case key > known[0].getPlacement():
			known = known[1:]
		default:
			count := 1
			for count < min(len(rows), len(known)) && rows[count].getPlacement() == key && known[count].getPlacement() == key {
				count++
			}
			slices.SortFunc(known[:count], func(a, b sortKey) int { return cmp.Compare(a.getNumber(), b.getNumber()) })
			for i, instance := range known[:count] {
				matched[rows[i].getNumber()] = instance.getNumber()
			}
			rows, known = rows[count:], known[count:]
		}
	}
	return matched
}
