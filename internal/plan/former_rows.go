package plan

import (
	"iter"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// A placement can have several removed rows, each with a data directory. Plan.laterRows says which of them an
// instance returns to.

// assignLaterRows follows assignDirectories.
func (s *Successor) assignLaterRows() {
	active, p := s.active, s.next
	destinations := map[region.InstanceID]region.InstanceID{}
	for _, move := range listContinuations(active, p) {
		destinations[move.Origin] = move.Destination
	}
	p.laterRows = s.carryRowPairs(active.laterRows)
	for id, laterRow := range p.laterRows {
		if destination, hasMoved := destinations[laterRow]; hasMoved && !p.isSuperseded(id) {
			p.laterRows[id] = destination
		}
	}
	maps.Copy(p.laterRows, destinations)
	for _, removed := range ListAddedInstances(p, active) {
		for _, id := range active.listRemovedDuplicates(active.Instances[removed]) {
			if _, exists := p.laterRows[id]; !exists && p.HasSameInstance(active, id) {
				p.laterRows[id] = removed
			}
		}
	}
	maps.DeleteFunc(p.laterRows, func(id, _ region.InstanceID) bool { return p.IsDeclared(id) })
}

// listContinuations pairs the rows that one instance has in two consecutive plans: at another port, after a move, or as the only one of its service.
func listContinuations(active, next *Plan) (moves []Move) {
	for id := range active.Services {
		if former, present := active.Services[id].Instances, next.Services[id].Instances; len(former) == 1 && len(present) == 1 && former[0] != present[0] {
			moves = append(moves, Move{former[0], present[0]})
		}
	}
	return slices.Concat(moves, ListDirectoryTransfers(active, next), ListRelocations(active, next))
}

// NoteEarlierPlans takes the predecessors of the active plan, newest first. They show which instance left a row that an earlier
// release removed. A move reads them only if it finds such a row.
func (s *Successor) NoteEarlierPlans(plans iter.Seq[*Plan]) { s.earlierPlans = plans }

// findEarlierLaterRow is laterRows, as far as the earlier plans reach.
func (s *Successor) findEarlierLaterRow(id region.InstanceID) (laterRow region.InstanceID, exists bool) {
	if s.earlierLaterRows == nil && s.earlierPlans != nil {
		s.earlierLaterRows = traceLaterRows(s.active, s.earlierPlans)
	}
	laterRow, exists = s.earlierLaterRows[id]
	return laterRow, exists
}

func traceLaterRows(active *Plan, earlierPlans iter.Seq[*Plan]) map[region.InstanceID]region.InstanceID {
	laterRows, next := map[region.InstanceID]region.InstanceID{}, active
	presentRows := map[region.InstanceID]region.InstanceID{} // by row of next, where it differs
	isSeen := map[region.InstanceID]bool{}                   // only the last instance of a row has its data there
	for earlier := range earlierPlans {
		if earlier.Revision.ChangeCount+1 != next.Revision.ChangeCount {
			break
		}
		traced := map[region.InstanceID]region.InstanceID{}
		for _, move := range listContinuations(earlier, next) {
			traced[move.Origin] = move.Destination
			if present, hasMovedAgain := presentRows[move.Destination]; hasMovedAgain {
				traced[move.Origin] = present
			}
		}
		for _, id := range ListAddedInstances(next, earlier) {
			present, isContinued := traced[id]
			if !isContinued {
				present = noInstance
			}
			presentRows[id] = present
			if !isSeen[id] && present != noInstance && active.HasSameInstance(earlier, id) {
				laterRows[id] = present
			}
			isSeen[id] = true
		}
		next = earlier
	}
	return laterRows
}

// isSuperseded reports whether a duplicate of a removed row was declared after it.
func (p *Plan) isSuperseded(id region.InstanceID) bool {
	laterRow, exists := p.laterRows[id]
	return exists && p.GetPlacement(laterRow) == p.GetPlacement(id)
}

// listRemovedDuplicates returns the removed rows with the service, machine and port of placement.
func (p *Plan) listRemovedDuplicates(placement Instance) (ids []region.InstanceID) {
	for _, id := range p.ListHostedInstances(placement.Machine)[len(p.Machines[placement.Machine].Instances):] {
		if row := p.Instances[id]; row.Service == placement.Service && row.Port == placement.Port {
			ids = append(ids, id)
		}
	}
	return ids
}

// precedesLaterDuplicate reports whether the reuse of a row that its instance has left would give its outdated
// directory to a duplicate.
func (s *Successor) precedesLaterDuplicate(id region.InstanceID) bool {
	_, hasLaterRow := s.active.laterRows[id]
	row := s.active.Instances[id]
	return hasLaterRow && !s.active.IsRevoked(row.Machine) && slices.Max(s.active.listRemovedDuplicates(row)) > id
}

// guardsDirectory reports whether a row has the data of a declared instance that has moved to another machine. Without the row,
// a sibling that moves there would get that directory.
func (s *Successor) guardsDirectory(id region.InstanceID) bool {
	row, laterRow, service := s.active.Instances[id], s.active.laterRows[id], s.active.GetService(id)
	hasData := service.Replace == manifest.ReplaceNever && service.Type != manifest.TypeGated
	return hasData && len(service.Instances) > 1 && s.active.IsDeclared(laterRow) && s.active.Instances[laterRow].Machine != row.Machine &&
		!s.next.Machines[row.Machine].IsRemoved
}

// findFormerRow returns the removed row that a moved instance left at its destination, or noInstance. Any other row has the data
// of another instance. It takes none that may still run.
func (s *Successor) findFormerRow(placement Placement, isTaken map[region.InstanceID]bool) region.InstanceID {
	active := s.active
	ids := active.listRemovedDuplicates(Instance{Service: active.Instances[placement.ID].Service, Machine: placement.Machine, Port: placement.Port})
	slices.Sort(ids)
	for _, id := range slices.Backward(ids) { // earlier releases added a row at each move
		if isTaken[id] || s.hasProcess(id) {
			continue
		}
		laterRow, exists := active.laterRows[id]
		if !exists {
			laterRow, exists = s.findEarlierLaterRow(id)
		}
		if exists && laterRow == placement.ID {
			return id
		}
	}
	return noInstance
}

func (p *Plan) decodeLaterRows(message *lumenpb.EncodedPlan) (err error) {
	p.laterRows, err = p.decodeRowPairs("former rows", message.GetFormerRows(), message.GetLaterRows())
	return err
}
