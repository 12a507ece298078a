package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Move says that the instance Destination stands in for Origin, which the manifest declares and the
// plan has removed.
type Move struct{ Origin, Destination region.InstanceID }

// Move replaces a declared instance of the active plan by one of the same index at another placement.
// It must be the successor's only change of placements.
func (s *Successor) Move(id region.InstanceID, machine region.MachineID, port uint16) {
	s.MoveAll([]Placement{{id, manifest.Instance{Machine: machine, Port: port}}})
}

// Placement is the new machine and port of a declared instance.
type Placement struct {
	ID region.InstanceID
	manifest.Instance
}

// MoveAll is Move for several distinct instances.
func (s *Successor) MoveAll(placements []Placement) {
	active, p, origins := s.active, s.next, s.active.indexMoveOrigins()
	members, isMoved, isCloned := make([]member, len(placements)), map[region.InstanceID]bool{}, map[region.ServiceID]bool{}
	for i, placement := range placements {
		row := active.Instances[placement.ID]
		origin, wasMoved := origins[placement.ID]
		if !wasMoved {
			origin = placement.ID
		}
		members[i] = member{row.Service, row.Index, placement.ID, nil, placement.Instance, active.GetPlacement(origin), active.GetManifestID(placement.ID)}
		if service := &p.Services[row.Service]; !isCloned[row.Service] {
			service.Instances = slices.Clone(service.Instances)
		}
		isMoved[placement.ID], isCloned[row.Service] = true, true
	}
	p.Moves = slices.DeleteFunc(p.Moves, func(move Move) bool { return isMoved[move.Destination] })
	s.assignRows(members)
}

// ChooseDirectory records a decision about the data of the instance that has the index of id in the next plan. It follows any Move.
func (s *Successor) ChooseDirectory(id region.InstanceID, choice region.DirectoryChoice) {
	if row := s.active.Instances[id]; choice != "" {
		s.next.identities.choices[s.next.Services[row.Service].Instances[row.Index]] = region.DirectoryDecision{Choice: choice, Generation: s.next.BaseGeneration}
	}
}

// ListRelocations returns the instances that a move, or the end of one, gives another placement
// between two consecutive plans. Each Origin must have no open grant, or there would be two processes (P3).
func ListRelocations(active, next *Plan) (relocations []Move) {
	locateInActive, locateInNext := active.buildLocator(), next.buildLocator()
	isListed := map[region.InstanceID]bool{}
	for _, move := range slices.Concat(active.Moves, next.Moves) {
		from, to := locateInActive(move.Origin), locateInNext(move.Origin)
		if from != to && active.IsDeclared(from) && next.Instances[from].IsRemoved && !next.Instances[to].IsRemoved && !isListed[from] {
			relocations, isListed[from] = append(relocations, Move{from, to}), true
		}
	}
	return relocations
}

// ListIndirectRelocations returns the relocations that ListRelocations misses because the two plans declare the instance with
// different ports, as in a rollback across a port change and a move. The rule of a move applies to them too.
// It omits a service with one instance in next, which waits for all of its removed rows.
func ListIndirectRelocations(active, next *Plan) []Move {
	if len(active.Moves)+len(next.Moves) == 0 {
		return nil
	}
	isPaired := map[region.InstanceID]bool{}
	for _, move := range slices.Concat(ListRelocations(active, next), ListDirectoryTransfers(active, next)) {
		isPaired[move.Origin], isPaired[move.Destination] = true, true
	}
	if !next.HasUIDs() {
		return listLegacyIndirectRelocations(active, next, isPaired)
	}
	activeOrigins, nextOrigins := active.indexMoveOrigins(), next.indexMoveOrigins()
	return slices.DeleteFunc(ListContinuations(active, next), func(move Move) bool {
		_, wasMoved := activeOrigins[move.Origin]
		_, isMoved := nextOrigins[move.Destination]
		service := next.GetService(move.Destination)
		return isPaired[move.Origin] || !wasMoved && !isMoved || !service.MayHaveData() || len(service.Instances) == 1
	})
}

// buildLocator returns a function that gives the destination of an origin, or else the origin.
func (p *Plan) buildLocator() func(region.InstanceID) region.InstanceID {
	destinations := make(map[region.InstanceID]region.InstanceID, len(p.Moves))
	for _, move := range p.Moves {
		destinations[move.Origin] = move.Destination
	}
	return func(origin region.InstanceID) region.InstanceID {
		if destination, isMoved := destinations[origin]; isMoved {
			return destination
		}
		return origin
	}
}
