package plan

import (
	"iter"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// TraceLaterRows returns the plan with the laterRows that its predecessors show, newest first. It reads them only if the first or the
// second release has built the plan, which recorded none.
func (p *Plan) TraceLaterRows(earlierPlans iter.Seq[*Plan]) *Plan {
	if p.HasUIDs() || p.legacy.laterRows != nil || !slices.ContainsFunc(p.Services, func(service Service) bool { return service.RemovedCount > 0 && service.MayHaveData() }) {
		return p
	}
	traced, next := *p, p
	traced.legacy.laterRows, traced.legacy.isTraced = map[region.InstanceID]region.InstanceID{}, true
	presentRows := map[region.InstanceID]region.InstanceID{} // by row of next, where it differs
	isTraced := map[region.InstanceID]bool{}                 // has each row's last instance, which alone has its data there
	for earlier := range earlierPlans {
		if !next.Revision.Follows(earlier.Revision) {
			break
		}
		continued := map[region.InstanceID]region.InstanceID{}
		for _, move := range listLegacyContinuations(earlier, next) {
			continued[move.Origin] = move.Destination
			if present, hasMovedAgain := presentRows[move.Destination]; hasMovedAgain {
				continued[move.Origin] = present
			}
		}
		hasRestoredRow := map[region.ServiceID]bool{} // to which a removed instance may have returned
		for _, id := range ListAddedInstances(earlier, next) {
			service := next.Instances[id].Service
			hasRestoredRow[service] = hasRestoredRow[service] || next.HasSameInstance(earlier, id)
		}
		for _, id := range ListAddedInstances(next, earlier) {
			present, isContinued := continued[id]
			if !isContinued {
				present = noInstance
			}
			presentRows[id] = present
			if _, isSeen := isTraced[id]; isSeen {
				continue
			}
			if isTraced[id] = isContinued || !hasRestoredRow[earlier.Instances[id].Service]; present != noInstance && !p.IsDeclared(id) && p.HasSameInstance(earlier, id) {
				traced.legacy.laterRows[id] = present
			}
		}
		next = earlier
	}
	traced.legacy.hasAllLaterRows = true
	for id := range region.InstanceID(len(p.Instances)) {
		traced.legacy.hasAllLaterRows = traced.legacy.hasAllLaterRows && (p.IsDeclared(id) || isTraced[id] || !p.GetService(id).MayHaveData())
	}
	return &traced
}

// NoteEarlierPlans takes the predecessors of the active plan, newest first. Only a rollback to a version without UIDs reads them.
func (s *Successor) NoteEarlierPlans(plans iter.Seq[*Plan]) { s.earlierPlans = plans }

// traceUIDs returns, by row of a version without UIDs, the UID that each declared instance has got in the versions after it.
// One that they remove has that of its last row. The result is nil unless all of them are retained.
func (s *Successor) traceUIDs(restored *Plan) []region.InstanceUID {
	if s.earlierPlans == nil {
		return nil
	}
	next, getUID := s.active, s.active.GetUID
	for earlier := range s.earlierPlans {
		if !next.Revision.Follows(earlier.Revision) {
			break
		}
		if earlier.HasUIDs() {
			next, getUID = earlier, earlier.GetUID
			continue
		}
		uids := make([]region.InstanceUID, len(earlier.Instances))
		for id := range region.InstanceID(len(uids)) {
			if earlier.IsDeclared(id) {
				uids[id] = getUID(id) // next still has that row
			}
		}
		if next != s.active && !next.HasUIDs() {
			for _, id := range ListAddedInstances(next, earlier) {
				uids[id] = s.active.resolveAlias(earlier.Instances[id].Service, earlier.GetUID(id))
			}
			for _, move := range slices.Concat(listLegacyContinuations(earlier, next), ListContinuations(earlier, next.deriveUIDs())) {
				uids[move.Origin] = getUID(move.Destination)
			}
		}
		if earlier.Revision == restored.Revision {
			return uids
		}
		next, getUID = earlier, func(id region.InstanceID) region.InstanceUID { return uids[id] }
	}
	return nil
}

// resolveAlias takes the UID that a row of a version without UIDs would have had.
func (p *Plan) resolveAlias(service region.ServiceID, uid region.InstanceUID) region.InstanceUID {
	if ordinal, isAlias := p.identities.aliases[service][uid.Ordinal]; isAlias {
		uid.Ordinal = ordinal
	}
	return uid
}

// listLegacyContinuations pairs the rows that one instance has in two consecutive plans without UIDs: as the only one of its
// service, at another port, or after a move.
func listLegacyContinuations(active, next *Plan) (moves []Move) {
	for id := range active.Services {
		if former, present := active.Services[id].Instances, next.Services[id].Instances; len(former) == 1 && len(present) == 1 && former[0] != present[0] {
			moves = append(moves, Move{former[0], present[0]})
		}
	}
	return slices.Concat(moves, ListDirectoryTransfers(active, next), ListRelocations(active, next))
}
