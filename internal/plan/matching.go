package plan

import (
	"cmp"
	"slices"

	"lumen/internal/region"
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

type knownInstance struct {
	key        placementKey
	preference preference
	id         region.InstanceID
}

// noInstance marks a row that no known instance matches.
const noInstance = ^region.InstanceID(0)

// matchInstances gives each placement of declared the ID that it had before, or a new one.
func (s *Successor) matchInstances(declared *Plan, ids idMapping, keepsMoves bool) {
	preferences := map[region.InstanceID]preference{}
	for _, move := range s.active.Moves {
		preferences[move.Origin], preferences[move.Destination] = preferMoveOrigin, preferMoveDestination
	}
	for i, service := range ids.services {
		keys := make([]placementKey, len(declared.Services[i].Instances))
		for index, id := range declared.Services[i].Instances {
			keys[index] = newPlacementKey(ids.machines[declared.Instances[id].Machine], declared.Instances[id].Port)
		}
		matched := matchPlacements(keys, s.listKnownInstances(service, preferences))
		for index, key := range keys {
			if matched[index] == noInstance {
				matched[index] = s.appendInstance(service, region.MachineID(key>>16), uint16(key))
			}
		}
		s.next.Services[service].Instances = matched
	}
	s.next.Moves = slices.DeleteFunc(s.next.Moves, func(move Move) bool { return !keepsMoves || !s.repeatMove(move) })
}

func (s *Successor) appendInstance(service region.ServiceID, machine region.MachineID, port uint16) region.InstanceID {
	s.next.Instances = append(s.next.Instances, Instance{Service: service, Machine: machine, Port: port})
	return region.InstanceID(len(s.next.Instances) - 1)
}

// listKnownInstances returns every instance that a service has had, sorted by all fields.
func (s *Successor) listKnownInstances(service region.ServiceID, preferences map[region.InstanceID]preference) []knownInstance {
	if int(service) >= len(s.active.Services) {
		return nil
	}
	ids := s.active.ListServiceInstances(service)
	known := make([]knownInstance, len(ids))
	for i, id := range ids {
		instance := s.active.Instances[id]
		rank, isMoved := preferences[id]
		if !isMoved && instance.IsRemoved {
			rank = preferRemoved
		}
		known[i] = knownInstance{newPlacementKey(instance.Machine, instance.Port), rank, id}
	}
	slices.SortFunc(known, func(a, b knownInstance) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Or(cmp.Compare(a.preference, b.preference), cmp.Compare(a.id, b.id))
	})
	return known
}

// matchPlacements returns, for each of keys, a known instance or noInstance. Duplicates take the
// preferred instances, in the order of their IDs.
func matchPlacements(keys []placementKey, known []knownInstance) []region.InstanceID {
	rows := make([]int, len(keys))
	for i := range rows {
		rows[i] = i
	}
	slices.SortFunc(rows, func(a, b int) int { return cmp.Or(cmp.Compare(keys[a], keys[b]), a-b) })
	matched := slices.Repeat([]region.InstanceID{noInstance}, len(keys))
	for len(rows) > 0 && len(known) > 0 {
		switch key := keys[rows[0]]; {
		case key < known[0].key:
			rows = rows[1:]
		case key > known[0].key:
			known = known[1:]
		default:
			count := 1
			for count < min(len(rows), len(known)) && keys[rows[count]] == key && known[count].key == key {
				count++
			}
			slices.SortFunc(known[:count], func(a, b knownInstance) int { return cmp.Compare(a.id, b.id) })
			for i, instance := range known[:count] {
				matched[rows[i]] = instance.id
			}
			rows, known = rows[count:], known[count:]
		}
	}
	return matched
}
