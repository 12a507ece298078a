package plan

import (
	"cmp"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// A placement can have several removed rows, each with a data directory. Plan.laterRows says which of them an
// instance returns to.

// assignLaterRows follows assignDirectories.
func (s *Successor) assignLaterRows() {
	active, p := s.active, s.next
	destinations := map[region.InstanceID]region.InstanceID{}
	for _, move := range slices.Concat(ListDirectoryTransfers(active, p), ListRelocations(active, p)) {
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

// findFormerRow returns the removed row that a moved instance takes at its destination, or noInstance. It prefers
// the row that the instance left there. It takes none that may still run, or that a declared sibling has left.
func (s *Successor) findFormerRow(placement Placement, isTaken map[region.InstanceID]bool) region.InstanceID {
	active := s.active
	ids := active.listRemovedDuplicates(Instance{Service: active.Instances[placement.ID].Service, Machine: placement.Machine, Port: placement.Port})
	var candidates []region.InstanceID
	for _, id := range ids {
		switch laterRow, exists := active.laterRows[id]; {
		case isTaken[id] || s.hasProcess(id):
		case exists && laterRow == placement.ID:
			return id
		case !exists || !active.IsDeclared(laterRow) && !active.isSuperseded(id):
			candidates = append(candidates, id)
		}
	}
	if len(candidates) == 0 {
		return noInstance
	}
	return slices.MinFunc(candidates, func(a, b region.InstanceID) int {
		return cmp.Or(cmp.Compare(s.getPreference(a), s.getPreference(b)), cmp.Compare(a, b))
	})
}

func (p *Plan) decodeLaterRows(message *lumenpb.EncodedPlan) (err error) {
	p.laterRows, err = p.decodeRowPairs("former rows", message.GetFormerRows(), message.GetLaterRows())
	return err
}
