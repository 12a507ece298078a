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

func (p *Plan) buildMovedRow(placement Placement) Instance {
	return Instance{Service: p.Instances[placement.ID].Service, Machine: placement.Machine, Port: placement.Port}
}

// MoveAll is Move for several distinct instances.
func (s *Successor) MoveAll(placements []Placement) {
	p, origins := s.next, make(map[region.InstanceID]region.InstanceID, len(placements))
	for _, placement := range placements {
		origins[placement.ID] = placement.ID
	}
	p.Moves = slices.DeleteFunc(p.Moves, func(move Move) bool {
		_, movesAgain := origins[move.Destination]
		if movesAgain {
			origins[move.Destination] = move.Origin
		}
		return movesAgain
	})
	isCloned, isTaken := map[region.ServiceID]bool{}, map[region.InstanceID]bool{}
	for _, move := range s.active.Moves {
		isTaken[move.Origin] = true
	}
	var duplicates []region.InstanceID // the reuse of one would give its directory to a moved instance
	for _, placement := range placements {
		duplicates = append(duplicates, s.active.listRemovedDuplicates(s.active.buildMovedRow(placement))...)
		duplicates = append(duplicates, s.listFormerRows(placement.ID, placement.Machine)...)
		moved, destination := s.active.Instances[placement.ID], origins[placement.ID]
		if s.active.GetPlacement(destination) != placement.Instance {
			destination = s.findFormerRow(placement, isTaken)
		}
		if destination != noInstance {
			s.movesToFormerRows = append(s.movesToFormerRows, Move{placement.ID, destination})
		}
		service := &p.Services[moved.Service]
		if !isCloned[moved.Service] {
			service.Instances, isCloned[moved.Service] = slices.Clone(service.Instances), true
		}
		service.Instances[moved.Index], isTaken[destination] = destination, true
	}
	allocator := s.newRowAllocator(duplicates...)
	orphanRows := map[Instance]map[region.InstanceID]region.InstanceID{} // by placement and user
	for _, placement := range placements {
		moved := s.active.Instances[placement.ID]
		destination := &p.Services[moved.Service].Instances[moved.Index]
		if row := s.active.buildMovedRow(placement); *destination == noInstance {
			if orphanRows[row] == nil {
				orphanRows[row] = allocator.restoreOrphanRows(row)
			}
			var hasDirectory bool
			if *destination, hasDirectory = orphanRows[row][placement.ID]; !hasDirectory {
				*destination = allocator.allocateRow(moved.Service, placement.Machine, placement.Port)
				s.movesToNewRows = append(s.movesToNewRows, Move{placement.ID, *destination})
			}
		}
		if origin := origins[placement.ID]; origin != *destination {
			p.Moves = append(p.Moves, Move{origin, *destination})
		}
	}
}

// repeatMove applies an earlier move to matched instances, unless the manifest has overtaken it.
func (s *Successor) repeatMove(move Move) bool {
	destination, instances := s.next.Instances[move.Destination], s.next.GetService(move.Origin).Instances
	index := slices.Index(instances, move.Origin)
	if index < 0 || slices.Contains(instances, move.Destination) || s.next.Machines[destination.Machine].IsRemoved {
		return false
	}
	instances[index] = move.Destination
	return true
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
