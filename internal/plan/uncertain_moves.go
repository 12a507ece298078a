package plan

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// UncertainMove is a move to a new data directory, on a machine of whose directories the plan may lack a record.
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
		if !p.GetService(move.Destination).mayHaveData() || p.GetDirectoryOwner(move.Destination) != move.Destination {
			continue
		}
		placement := p.getRowPlacement(move.Destination)
		uncertain := UncertainMove{Move: move}
		for _, directory := range p.listMachineDirectories(placement.Service, placement.Machine) {
			name, hasSamePort := p.formatDirectory(directory), directory.placement == placement
			if directory.user == move.Destination && hasSamePort {
				uncertain.DirectoryName = name
			}
			if directory.user == move.Destination && lacksOrphans || directory.user == noInstance && hasSamePort && p.hasUntracedRows {
				uncertain.UncertainNames = append(uncertain.UncertainNames, name)
			}
		}
		if len(uncertain.UncertainNames) > 0 {
			moves = append(moves, uncertain)
		}
	}
	return moves
}

// mayHaveData is false for a stateless service, and for one whose supervisor has the data.
func (s *Service) mayHaveData() bool {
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
