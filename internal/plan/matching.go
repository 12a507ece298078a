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
	preferDeclared preference = iota
	preferMoveOrigin
	preferMoveDestination
	preferRemoved
)

// placementKey holds a machine above a port.
type placementKey uint64

func newPlacementKey(machine region.MachineID, port uint16) placementKey {
	return placementKey(machine)<<16 | placementKey(port)
}

// sortKey holds a placementKey above a preference and an instance ID or a row number. Integers sort three
// times as fast as structures.
type sortKey uint64

const (
	numberBits     = 26
	preferenceBits = 2
)

// These do not compile if the limits of a manifest outgrow a sortKey.
const (
	_ sortKey = manifest.MaxMachines << (16 + preferenceBits + numberBits)
	_ sortKey = 1<<numberBits - 2*manifest.MaxInstances
)

func newSortKey(key placementKey, rank preference, number region.InstanceID) sortKey {
	return (sortKey(key)<<preferenceBits|sortKey(rank))<<numberBits | sortKey(number)
}

func (k sortKey) getPlacement() placementKey   { return placementKey(k >> (preferenceBits + numberBits)) }
func (k sortKey) getNumber() region.InstanceID { return region.InstanceID(k & (1<<numberBits - 1)) }

// noInstance marks a row that no known instance matches.
const noInstance = ^region.InstanceID(0)

// matcherCount goroutines share the services. More would compete with the leader's grants.
const matcherCount = 4

// matchInstances gives each placement of declared the ID that it had before, or a new one.
func (s *Successor) matchInstances(declared *Plan, ids idMapping, keepsMoves bool) {
	preferences := map[region.InstanceID]preference{}
	hasMoves := map[region.ServiceID]bool{}
	for _, move := range s.active.Moves {
		hasMoves[s.active.Instances[move.Origin].Service] = true
		preferences[move.Origin], preferences[move.Destination] = preferMoveOrigin, preferMoveDestination
	}
	getPreference := func(id region.InstanceID) preference {
		rank, isMoved := preferences[id]
		if !isMoved && s.active.Instances[id].IsRemoved {
			return preferRemoved
		}
		return rank
	}
	matchService := func(i int, service region.ServiceID) {
		keys := make([]placementKey, len(declared.Services[i].Instances))
		for index, id := range declared.Services[i].Instances {
			keys[index] = newPlacementKey(ids.machines[declared.Instances[id].Machine], declared.Instances[id].Port)
		}
		if !hasMoves[service] && s.hasPlacements(service, keys) {
			s.next.Services[service].Instances = s.active.Services[service].Instances
		} else {
			s.next.Services[service].Instances = matchPlacements(keys, s.listKnownInstances(service, getPreference))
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

// hasPlacements reports whether the active plan declares exactly keys for a service, in their order.
func (s *Successor) hasPlacements(service region.ServiceID, keys []placementKey) bool {
	return int(service) < len(s.active.Services) && slices.EqualFunc(s.active.Services[service].Instances, keys, func(id region.InstanceID, key placementKey) bool {
		return newPlacementKey(s.active.Instances[id].Machine, s.active.Instances[id].Port) == key
	})
}

// listKnownInstances returns the rows of a service, sorted by all fields.
func (s *Successor) listKnownInstances(service region.ServiceID, getPreference func(region.InstanceID) preference) []sortKey {
	if int(service) >= len(s.active.Services) {
		return nil
	}
	ids := s.active.ListServiceInstances(service)
	known := make([]sortKey, len(ids))
	for i, id := range ids {
		instance := s.active.Instances[id]
		known[i] = newSortKey(newPlacementKey(instance.Machine, instance.Port), getPreference(id), id)
	}
	slices.Sort(known)
	return known
}

// matchPlacements returns, for each of keys, a known instance or noInstance. Duplicates take the
// preferred instances, in the order of their IDs.
func matchPlacements(keys []placementKey, known []sortKey) []region.InstanceID {
	rows := make([]sortKey, len(keys))
	for i, key := range keys {
		rows[i] = newSortKey(key, preferDeclared, region.InstanceID(i))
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
