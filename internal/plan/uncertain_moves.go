package plan

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// UncertainMove is a move to a new row whose data directory the plan alone does not show to be right.
type UncertainMove struct {
	Move
	DirectoryName string // that Destination gets
	// The move is right if none of these directories has data. DirectoryName may have that of another instance, and the others that of this one.
	UncertainNames []string
}

// ListUncertainMoves follows Build.
func (s *Successor) ListUncertainMoves() (moves []UncertainMove) {
	active, p := s.active, s.next
	lacksOrphans := len(s.movesToNewRows) > 0 && active.lacksOrphanDirectories()
	for _, move := range s.movesToNewRows {
		placement, owner := p.getRowPlacement(move.Destination), p.GetDirectoryOwner(move.Destination)
		if !p.Services[placement.Service].MayHaveData() || placement.Machine == active.Instances[move.Origin].Machine {
			continue
		}
		ownerPlacement := p.getRowPlacement(owner)
		number := slices.Index(slices.Sorted(slices.Values(p.listDuplicates(ownerPlacement))), owner)
		uncertain := UncertainMove{Move: move, DirectoryName: p.formatDirectory(dataDirectory{placement: ownerPlacement, number: number})}
		for _, directory := range p.listMachineDirectories(placement.Service, placement.Machine) {
			name := p.formatDirectory(directory)
			isUntraced := directory.user == noInstance && directory.placement == placement && p.hasUntracedRows
			mayBeUsed := lacksOrphans && owner == move.Destination
			if isUntraced || directory.user == move.Destination && (name != uncertain.DirectoryName || mayBeUsed) {
				uncertain.UncertainNames = append(uncertain.UncertainNames, name)
			}
		}
		if len(uncertain.UncertainNames) > 0 {
			moves = append(moves, uncertain)
		}
	}
	return moves
}

// MayHaveData is false for a stateless service, and for one whose supervisor has the data.
func (s *Service) MayHaveData() bool {
	return s.Type != manifest.TypeGated && s.Replace != manifest.ReplaceAlways
}

// lacksOrphanDirectories counts over all services, because one that is declared again may have another row than before.
func (p *Plan) lacksOrphanDirectories() bool {
	reclaimedCount := 0
	for id := range p.Services {
		if service := &p.Services[id]; service.Type != manifest.TypeGated {
			reclaimedCount += int(service.ReclaimedCount)
		}
	}
	return reclaimedCount > len(p.orphanDirectories)
}

func (p *Plan) listMachineDirectories(service region.ServiceID, machine region.MachineID) (directories []dataDirectory) {
	for _, id := range p.ListHostedInstances(machine) {
		if placement := p.getRowPlacement(id); placement.Service == service && slices.Min(p.listDuplicates(placement)) == id {
			directories = append(directories, p.listRowDirectories(placement)...)
		}
	}
	for _, orphan := range p.orphanDirectories {
		if orphan.placement.Service == service && orphan.placement.Machine == machine {
			directories = append(directories, orphan)
		}
	}
	return directories
}

func (p *Plan) formatDirectory(directory dataDirectory) string {
	return fmt.Sprintf("%s-%d-%d", strings.ToLower(p.Services[directory.placement.Service].Name), directory.placement.Port, directory.number)
}
