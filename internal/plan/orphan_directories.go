package plan

import (
	"fmt"
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// maxOrphanDirectories keeps the encoded field below minTableBytes. ListUncertainMoves covers the older directories.
const maxOrphanDirectories = 128

// dataDirectory is the directory SERVICE-PORT-NUMBER of a machine. It is an orphan once its row has been reused.
type dataDirectory struct {
	placement Instance // only its service, machine and port
	number    int
	user      region.InstanceID // the present row of the instance that had it last, or noInstance
}

// listRowDirectories returns the directories that are named after the rows of placement, by number.
func (p *Plan) listRowDirectories(placement Instance) (directories []dataDirectory) {
	for number, id := range slices.Sorted(slices.Values(p.listDuplicates(placement))) {
		directories = append(directories, dataDirectory{placement, number, p.findPresentRow(id)})
	}
	return directories
}

func (p *Plan) getRowPlacement(id region.InstanceID) Instance {
	row := p.Instances[id]
	return Instance{Service: row.Service, Machine: row.Machine, Port: row.Port}
}

// assignOrphanDirectories follows assignLaterRows. destinations has the next row of each instance whose row changes.
func (s *Successor) assignOrphanDirectories(destinations map[region.InstanceID]region.InstanceID) {
	active, p := s.active, s.next
	for _, orphan := range slices.Concat(active.orphanDirectories, s.listNewOrphans()) {
		service, machine := orphan.placement.Service, orphan.placement.Machine
		if !p.HasService(service, active.Services[service].Name) || !p.HasMachine(machine, active.Machines[machine].Name) {
			continue
		}
		if destination, hasMoved := destinations[orphan.user]; hasMoved {
			orphan.user = destination
		} else if orphan.user != noInstance && !p.HasSameInstance(active, orphan.user) {
			orphan.user = noInstance
		}
		rows := slices.Sorted(slices.Values(p.listDuplicates(orphan.placement)))
		if orphan.number >= len(rows) {
			p.orphanDirectories = append(p.orphanDirectories, orphan)
		} else if id := rows[orphan.number]; !p.IsDeclared(id) && orphan.user != noInstance {
			p.laterRows[id] = orphan.user
		}
	}
	p.orphanDirectories = p.orphanDirectories[max(0, len(p.orphanDirectories)-maxOrphanDirectories):]
}

// listNewOrphans returns the higher numbers of a placement first, so that they expire first. It omits a row that had
// inherited its directory.
func (s *Successor) listNewOrphans() (orphans []dataDirectory) {
	active, isListed := s.active, map[Instance]bool{}
	for _, id := range s.addedRows {
		if len(orphans) >= maxOrphanDirectories {
			break
		}
		if int(id) >= len(active.Instances) || active.GetService(id).Type == manifest.TypeGated || active.GetDirectoryOwner(id) != id {
			continue
		}
		if placement := active.getRowPlacement(id); !isListed[placement] {
			directories := active.listRowDirectories(placement)
			directories = directories[min(len(directories), len(s.next.listDuplicates(placement))):]
			slices.Reverse(directories)
			orphans, isListed[placement] = append(orphans, directories...), true
		}
	}
	return orphans
}

// restoreOrphanRows adds a row for each orphan directory of placement, because agents number the directories by their rows.
// It returns those rows by user.
func (a *rowAllocator) restoreOrphanRows(placement Instance) map[region.InstanceID]region.InstanceID {
	var rows []region.InstanceID
	rowsByUser := map[region.InstanceID]region.InstanceID{}
	for _, orphan := range a.active.orphanDirectories {
		if orphan.placement != placement {
			continue
		}
		offset := orphan.number - len(a.active.listDuplicates(placement))
		for len(rows) <= offset {
			rows = append(rows, a.allocateRow(placement.Service, placement.Machine, placement.Port))
		}
		if _, hasHigherNumber := rowsByUser[orphan.user]; offset >= 0 && !hasHigherNumber {
			rowsByUser[orphan.user] = rows[offset]
		}
	}
	return rowsByUser
}

func encodeDirectory(directory dataDirectory) *lumenpb.PlanDirectory {
	placement := directory.placement
	return &lumenpb.PlanDirectory{
		Service: uint32(placement.Service), Machine: uint32(placement.Machine), Port: uint32(placement.Port),
		Number: uint32(directory.number), User: int32(directory.user),
	}
}

func (p *Plan) decodeOrphanDirectories(message *lumenpb.EncodedPlan) error {
	for index, row := range message.GetOrphanDirectories() {
		if int(row.Service) >= len(p.Services) || int(row.Machine) >= len(p.Machines) || row.Port > math.MaxUint16 ||
			row.Number >= manifest.MaxInstances || row.User < -1 || int(row.User) >= p.CountInstances() {
			return fmt.Errorf("orphan_directories[%d] has a field out of range: %v", index, row)
		}
		placement := Instance{Service: region.ServiceID(row.Service), Machine: region.MachineID(row.Machine), Port: uint16(row.Port)}
		p.orphanDirectories = append(p.orphanDirectories, dataDirectory{placement, int(row.Number), region.InstanceID(row.User)})
	}
	return nil
}
