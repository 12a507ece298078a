package plan

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// UncertainMove is a move whose data directory the plan alone does not show to be right.
type UncertainMove struct {
	Move
	DirectoryName string // that Destination gets
	// The move is right if none of these directories has data. DirectoryName may have that of another instance, and the others that of this one.
	// The pattern SERVICE-* stands for the directories of the service that are not in recordedNames.
	UncertainNames []string
	recordedNames  []string
}

// DirectoryWildcard replaces PORT-NUMBER in a pattern of directory names.
const DirectoryWildcard = "*"

// MatchesDirectory reports whether pattern is directoryName, or SERVICE-* for its service.
func MatchesDirectory(pattern, directoryName string) bool {
	prefix, hasWildcard := strings.CutSuffix(pattern, DirectoryWildcard)
	suffix, hasPrefix := strings.CutPrefix(directoryName, prefix)
	return pattern == directoryName || hasWildcard && hasPrefix && strings.Trim(suffix, "0123456789") == "-"
}

// IsUncertain reports whether data in directoryName on the destination's machine may make the move wrong.
func (m *UncertainMove) IsUncertain(directoryName string) bool {
	return slices.ContainsFunc(m.UncertainNames, func(pattern string) bool {
		return pattern == directoryName || MatchesDirectory(pattern, directoryName) && !slices.Contains(m.recordedNames, directoryName)
	})
}

// ListUncertainMoves follows Build.
func (s *Successor) ListUncertainMoves() (moves []UncertainMove) {
	active, p := s.active, s.next
	lacksOrphans := len(s.movesToNewRows) > 0 && active.lacksOrphanDirectories()
	isFormerAddress := map[netip.Addr]bool{} // a machine with it may be a renamed one, whose directories the plan records under the former name
	for id := range p.Machines {
		if machine := &p.Machines[id]; machine.IsRemoved {
			isFormerAddress[machine.Address] = true
		}
	}
	for index, move := range slices.Concat(s.movesToNewRows, s.movesToFormerRows) {
		placement := p.getRowPlacement(move.Destination)
		if !p.Services[placement.Service].MayHaveData() || placement.Machine == active.Instances[move.Origin].Machine {
			continue
		}
		uncertain, isNewRow := UncertainMove{Move: move, DirectoryName: p.formatRowDirectory(move.Destination)}, index < len(s.movesToNewRows)
		if isNewRow {
			p.addUncertainNames(&uncertain, lacksOrphans || isFormerAddress[p.Machines[placement.Machine].Address])
		}
		for _, row := range active.ListHostedInstances(placement.Machine) {
			isFormerRow := isNewRow && active.findPresentRow(row) == move.Origin || !isNewRow && row == move.Destination
			if isFormerRow && s.isSharedWithSibling(row, move.Origin) && !uncertain.IsUncertain(active.formatRowDirectory(row)) {
				uncertain.UncertainNames = append(uncertain.UncertainNames, active.formatRowDirectory(row))
			}
		}
		if len(uncertain.UncertainNames) > 0 {
			moves = append(moves, uncertain)
		}
	}
	return moves
}

// addUncertainNames takes a move to a new row.
func (p *Plan) addUncertainNames(move *UncertainMove, mayLackRecords bool) {
	placement, isNewDirectory := p.getRowPlacement(move.Destination), p.GetDirectoryOwner(move.Destination) == move.Destination
	mayBeUsed := mayLackRecords && isNewDirectory
	declaredNames := column.Map(p.ListLocalInstances(placement.Machine, placement.Service), p.formatRowDirectory)
	for _, directory := range p.listMachineDirectories(placement.Service, placement.Machine) {
		name := p.formatDirectory(directory)
		isUntraced := directory.user == noInstance && p.hasUntracedRows &&
			(directory.placement == placement || isNewDirectory && !slices.Contains(declaredNames, name))
		if isUntraced || directory.user == move.Destination && (name != move.DirectoryName || mayBeUsed) {
			move.UncertainNames = append(move.UncertainNames, name)
		}
		move.recordedNames = append(move.recordedNames, name)
	}
	if mayBeUsed {
		move.UncertainNames = append(move.UncertainNames, strings.ToLower(p.Services[placement.Service].Name)+"-"+DirectoryWildcard)
	}
}

// isSharedWithSibling reports whether an instance other than id has had the directory of formerRow through another row. The plan
// does not record which was later. An untraced row beside an heir counts as a former port of id.
func (s *Successor) isSharedWithSibling(formerRow, id region.InstanceID) bool {
	p := s.active
	ignoresUntracedRows := s.next.hasUntracedRows && p.GetDirectoryOwner(formerRow) != formerRow
	return slices.ContainsFunc(p.ListDirectoryUsers(formerRow), func(row region.InstanceID) bool {
		user := p.findPresentRow(row)
		return row != formerRow && user != id && (user != noInstance || !ignoresUntracedRows)
	})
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

// formatRowDirectory returns the name of the data directory that id uses.
func (p *Plan) formatRowDirectory(id region.InstanceID) string {
	owner := p.GetDirectoryOwner(id)
	placement := p.getRowPlacement(owner)
	return p.formatDirectory(dataDirectory{placement: placement, number: slices.Index(slices.Sorted(slices.Values(p.listDuplicates(placement))), owner)})
}
