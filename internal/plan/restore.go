package plan

import (
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Restore replaces all declarations by those of a predecessor of the active plan, and returns the new ID of each
// service that it declares. Instances are matched by UID. What has lost its row since then gets another.
func (s *Successor) Restore(earlier *Plan) []region.ServiceID {
	mapping, origins := s.matchNames(earlier), earlier.indexMoveOrigins()
	s.replaceDeclarations(earlier, mapping)
	getPlacement := func(id region.InstanceID) manifest.Instance {
		return manifest.Instance{Machine: mapping.machines[earlier.Instances[id].Machine], Port: earlier.Instances[id].Port}
	}
	var members []member
	traceUIDs := sync.OnceValue(func() []region.InstanceUID { return s.traceUIDs(earlier) })
	for i, service := range mapping.services {
		if earlier.Services[i].Admission == Removed {
			continue
		}
		rows, restored := earlier.Services[i].Instances, make([]member, len(earlier.Services[i].Instances))
		for index, id := range rows {
			m := member{service: service, index: region.InstanceIndex(index), placement: getPlacement(id), origin: getPlacement(id), id: earlier.GetManifestID(id)}
			if origin, isMoved := origins[id]; isMoved && !earlier.Machines[earlier.Instances[origin].Machine].IsRemoved {
				m.origin = getPlacement(origin)
				if s.keepsLegacyFormat && earlier.Services[i].MayHaveData() && !s.active.HasSameInstance(earlier, origin) {
					s.unlabeledDirectories = append(s.unlabeledDirectories, unlabeledDirectory{service, m.index, earlier.FormatDirectoryName(origin), true})
				}
			}
			restored[index] = m
			s.checkRestoredDirectory(earlier, id)
		}
		s.findRestoredSources(earlier, rows, restored, traceUIDs)
		s.next.Services[service].Instances = make([]region.InstanceID, len(rows))
		for _, m := range restored {
			if m.source != noInstance && s.active.IsDeclared(m.source) && s.active.GetPlacement(m.source) == m.placement && m.origin == m.placement &&
				m.id == s.active.GetManifestID(m.source) {
				s.next.Services[service].Instances[m.index] = m.source
			} else {
				members = append(members, m)
			}
		}
	}
	s.assignRows(members)
	return mapping.services
}

// findRestoredSources sets the source or the restoredUID of the members of one service, which have rows in earlier.
func (s *Successor) findRestoredSources(earlier *Plan, rows []region.InstanceID, members []member, traceUIDs func() []region.InstanceUID) {
	active := s.active
	var rowsByUID map[region.InstanceUID]region.InstanceID
	var unknown []int
	for i, uid := range s.listRestoredUIDs(earlier, rows, members) {
		m, id, isKnown := &members[i], rows[i], true
		if m.source = id; !active.HasSameInstance(earlier, id) || active.GetUID(id) != uid {
			if rowsByUID == nil {
				rowsByUID = active.indexRowsByUID(m.service)
			}
			m.source, isKnown = rowsByUID[uid]
		}
		if !isKnown {
			m.source, m.restoredUID, unknown = noInstance, new(uid), append(unknown, i)
		}
	}
	hasData := len(members) > 0 && s.next.Services[members[0].service].MayHaveData()
	if len(unknown) == 0 || hasData && earlier.HasUIDs() {
		return
	}
	// Without a UID or without data, the instance is the one that has had its directory or its placement.
	isTaken := map[region.InstanceUID]bool{}
	for _, m := range members {
		if m.source != noInstance {
			isTaken[active.GetUID(m.source)] = true
		}
	}
	var unplaced []int
	for _, i := range unknown {
		m := &members[i]
		candidates := active.listDuplicates(Instance{Service: m.service, Machine: m.placement.Machine, Port: m.placement.Port})
		if hasData {
			candidates = active.listDirectoryRows(m.placement.Machine, earlier.FormatDirectoryName(rows[i]))
		}
		if index := slices.IndexFunc(candidates, func(row region.InstanceID) bool { return !isTaken[active.GetUID(row)] }); index >= 0 {
			m.source, isTaken[active.GetUID(candidates[index])] = candidates[index], true
		} else if hasData {
			unplaced, isTaken[*m.restoredUID] = append(unplaced, i), true
		}
	}
	for _, i := range unplaced {
		s.restoreReusedRow(earlier, rows[i], &members[i], traceUIDs(), rowsByUID, isTaken)
	}
}
