package plan

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// An orphan directory is a data directory whose row has been reused. A list of them would grow as the rows once did,
// so a plan has only an upper bound for each service. A move skips that many directory numbers at its destination.

func (s *Service) hasData() bool {
	return s.Replace == manifest.ReplaceNever && s.Type != manifest.TypeGated
}

// countOrphanDirectories returns a number above that of each orphan directory that may have the data of a sibling.
func (s *Service) countOrphanDirectories() uint32 {
	if s.hasData() && s.ReclaimedCount > 0 && len(s.Instances) > 1 {
		return max(1, s.OrphanDirectoryCount)
	}
	return s.OrphanDirectoryCount
}

// assignOrphanDirectoryCounts stores only what cannot be derived, because agents decode all services again if one has changed.
func (s *Successor) assignOrphanDirectoryCounts() {
	active, counts := s.active, make([]uint32, len(s.next.Services))
	for _, id := range s.addedRows {
		if int(id) >= len(active.Instances) {
			continue
		}
		row, service := active.Instances[id], active.GetService(id)
		laterRow, hasLaterRow := active.laterRows[id]
		isOfOnlyInstance := hasLaterRow && active.IsDeclared(laterRow) && len(service.Instances) == 1
		if service.hasData() && !isOfOnlyInstance && !s.next.Machines[row.Machine].IsRemoved {
			counts[row.Service] = max(counts[row.Service], uint32(len(active.listDuplicates(row))))
		}
	}
	for id := range region.ServiceID(len(s.next.Services)) {
		service := &s.next.Services[id]
		service.OrphanDirectoryCount = 0
		if !active.HasService(id, service.Name) {
			continue
		}
		if count := max(counts[id], active.Services[id].countOrphanDirectories()); count > service.countOrphanDirectories() {
			service.OrphanDirectoryCount = count
		}
	}
}

// allocateMovedRow first adds a removed row for each orphan directory that the destination may have. Agents of all
// releases count those when they number the directories.
func (a *rowAllocator) allocateMovedRow(placement Placement) region.InstanceID {
	moved, row := a.active.Instances[placement.ID], a.active.buildMovedRow(placement)
	if _, isPadded := a.lastIDs[row]; !isPadded && moved.Machine != row.Machine {
		for range int(a.active.Services[row.Service].countOrphanDirectories()) - len(a.active.listDuplicates(row)) {
			a.allocateRow(row.Service, row.Machine, row.Port)
		}
	}
	return a.allocateRow(row.Service, row.Machine, row.Port)
}
