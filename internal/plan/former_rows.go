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

// assignLaterRows follows assignDirectories. It returns the next row of each instance whose row changes.
func (s *Successor) assignLaterRows() map[region.InstanceID]region.InstanceID {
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
	return destinations
}

// listContinuations pairs the rows that one instance has in two consecutive plans: at another port, after a move, as the only one
// of its service, or back in a row that it had left.
func listContinuations(active, next *Plan) (moves []Move) {
	for id := range active.Services {
		if former, present := active.Services[id].Instances, next.Services[id].Instances; len(former) == 1 && len(present) == 1 && former[0] != present[0] {
			moves = append(moves, Move{former[0], present[0]})
		}
	}
	moves = slices.Concat(moves, ListDirectoryTransfers(active, next), ListRelocations(active, next))
	isPaired := map[region.InstanceID]bool{}
	for _, move := range moves {
		isPaired[move.Origin], isPaired[move.Destination] = true, true
	}
	for _, id := range ListAddedInstances(active, next) {
		origin := active.findPresentRow(id)
		if active.IsDeclared(origin) && !next.IsDeclared(origin) && next.HasSameInstance(active, id) && !isPaired[origin] && !isPaired[id] {
			moves, isPaired[origin] = append(moves, Move{origin, id}), true
		}
	}
	return moves
}

// NoteEarlierPlans takes the predecessors of the active plan, newest first, and must precede the change. They show which instance
// left a row that an earlier release removed. Only the first change after the upgrade reads them, and it stores the result.
func (s *Successor) NoteEarlierPlans(plans iter.Seq[*Plan]) {
	hasRemovedRows := func(service Service) bool { return service.RemovedCount > 0 && service.Type != manifest.TypeGated }
	if s.active.hasLaterRows || !slices.ContainsFunc(s.active.Services, hasRemovedRows) {
		return
	}
	traced := *s.active
	laterRows, isTraced := traceLaterRows(s.active, plans)
	maps.Copy(laterRows, s.active.laterRows)
	traced.laterRows, s.active = laterRows, &traced
	for id, row := range traced.Instances {
		if row.IsRemoved && traced.Services[row.Service].MayHaveData() && !isTraced[region.InstanceID(id)] {
			s.next.hasUntracedRows = true
			break
		}
	}
}

// traceLaterRows also returns the rows of which the plans show whether their instance has moved or was removed.
func traceLaterRows(active *Plan, earlierPlans iter.Seq[*Plan]) (map[region.InstanceID]region.InstanceID, map[region.InstanceID]bool) {
	laterRows, isTraced, next := map[region.InstanceID]region.InstanceID{}, map[region.InstanceID]bool{}, active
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
		hasRestoredRow := map[region.ServiceID]bool{} // to which a removed instance may have returned
		for _, id := range ListAddedInstances(earlier, next) {
			if next.HasSameInstance(earlier, id) {
				hasRestoredRow[next.Instances[id].Service] = true
			}
		}
		for _, id := range ListAddedInstances(next, earlier) {
			present, isContinued := traced[id]
			if !isContinued {
				present = noInstance
			}
			presentRows[id] = present
			if !isSeen[id] && present != noInstance && !active.IsDeclared(id) && active.HasSameInstance(earlier, id) {
				laterRows[id] = present
			}
			if !isSeen[id] {
				isSeen[id], isTraced[id] = true, isContinued || !hasRestoredRow[earlier.Instances[id].Service]
			}
		}
		next = earlier
	}
	return laterRows, isTraced
}

// findPresentRow returns the row of the instance that had id last. It returns noInstance if that was removed there, or is unknown.
func (p *Plan) findPresentRow(id region.InstanceID) region.InstanceID {
	if p.IsDeclared(id) {
		return id
	}
	if laterRow, exists := p.laterRows[id]; exists && !p.isSuperseded(id) {
		return laterRow
	}
	return noInstance
}

// isSuperseded reports whether a duplicate of a removed row was declared after it.
func (p *Plan) isSuperseded(id region.InstanceID) bool {
	laterRow, exists := p.laterRows[id]
	return exists && p.GetPlacement(laterRow) == p.GetPlacement(id)
}

// listDuplicates returns the rows with the service, machine and port of placement.
func (p *Plan) listDuplicates(placement Instance) (ids []region.InstanceID) {
	if int(placement.Machine) >= len(p.Machines) || int(placement.Service) >= len(p.Services) {
		return nil
	}
	removed := p.ListHostedInstances(placement.Machine)[len(p.Machines[placement.Machine].Instances):]
	for _, candidates := range [][]region.InstanceID{p.ListLocalInstances(placement.Machine, placement.Service), removed} {
		for _, id := range candidates {
			if row := p.Instances[id]; row.Service == placement.Service && row.Port == placement.Port {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func (p *Plan) listRemovedDuplicates(placement Instance) []region.InstanceID {
	return slices.DeleteFunc(p.listDuplicates(placement), p.IsDeclared)
}

// precedesLaterDuplicate reports whether the reuse of a row would give its directory to a higher duplicate, although
// the plan records who left one of the two.
func (s *Successor) precedesLaterDuplicate(id region.InstanceID) bool {
	_, hasLaterRow := s.active.laterRows[id]
	row := s.active.Instances[id]
	return !s.active.IsRevoked(row.Machine) && slices.ContainsFunc(s.active.listRemovedDuplicates(row), func(other region.InstanceID) bool {
		return other > id && (hasLaterRow || s.active.findPresentRow(other) != noInstance)
	})
}

// listPreferredDuplicates returns the higher duplicates of a row that a manifest would match before it, as after a move to its
// placement. Without its row, such an instance would be declared again in the directory of id.
func (s *Successor) listPreferredDuplicates(id region.InstanceID) []region.InstanceID {
	row := s.active.Instances[id]
	if service := &s.next.Services[row.Service]; service.Admission == Removed || !service.MayHaveData() || s.next.Machines[row.Machine].IsRemoved {
		return nil
	}
	return slices.DeleteFunc(s.active.listRemovedDuplicates(row), func(other region.InstanceID) bool {
		return other <= id || s.getPreference(other) >= s.getPreference(id)
	})
}

// guardsDirectory reports whether a row has the data of a declared instance that has moved to another machine. Without the row,
// a sibling that moves there would get that directory.
func (s *Successor) guardsDirectory(id region.InstanceID) bool {
	row, laterRow, service := s.active.Instances[id], s.active.laterRows[id], s.active.GetService(id)
	hasData := service.Replace == manifest.ReplaceNever && service.Type != manifest.TypeGated
	return hasData && len(service.Instances) > 1 && s.active.IsDeclared(laterRow) &&
		s.active.Instances[laterRow].Machine != row.Machine && !s.next.Machines[row.Machine].IsRemoved
}

// recordsSharedDirectory reports whether heir shows that a sibling has had the directory of owner, whose instance has moved to
// another machine. Without that row, isSharedWithSibling would let the instance return to the sibling's data.
func (s *Successor) recordsSharedDirectory(heir, owner region.InstanceID) bool {
	active := s.active
	machine, user := active.Instances[owner].Machine, active.findPresentRow(owner)
	return active.IsDeclared(user) && active.Instances[user].Machine != machine && user != active.findPresentRow(heir) &&
		active.GetService(user).MayHaveData() && !s.next.Machines[machine].IsRemoved
}

// findFormerRow returns the removed row that a moved instance left at its destination, or noInstance. Any other row has the data
// of another instance. It takes none that may still run.
func (s *Successor) findFormerRow(placement Placement, isTaken map[region.InstanceID]bool) region.InstanceID {
	active := s.active
	ids := active.listRemovedDuplicates(active.buildMovedRow(placement))
	slices.Sort(ids)
	for _, id := range slices.Backward(ids) { // earlier releases added a row at each move
		if laterRow, exists := active.laterRows[id]; exists && laterRow == placement.ID && !isTaken[id] && !s.hasProcess(id) {
			return id
		}
	}
	return noInstance
}

// listFormerRows returns the rows without a process in which the instance id has left data on machine, at any port.
// It omits one whose directory a sibling has had through another row.
func (s *Successor) listFormerRows(id region.InstanceID, machine region.MachineID) (rows []region.InstanceID) {
	isOfSibling := func(row region.InstanceID) bool { return s.active.findPresentRow(row) != id }
	for _, row := range s.active.ListHostedInstances(machine)[len(s.active.Machines[machine].Instances):] {
		if !isOfSibling(row) && s.active.GetService(id).MayHaveData() && !s.hasProcess(row) && !slices.ContainsFunc(s.active.ListDirectoryUsers(row), isOfSibling) {
			rows = append(rows, row)
		}
	}
	return rows
}

func (p *Plan) decodeLaterRows(message *lumenpb.EncodedPlan) (err error) {
	p.hasLaterRows, p.hasUntracedRows = message.GetHasLaterRows(), message.GetHasUntracedRows()
	p.laterRows, err = p.decodeRowPairs("former rows", message.GetFormerRows(), message.GetLaterRows())
	return err
}
