package plan

import (
	"math/bits"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// A service keeps up to one free row for every spareRowRatio declared ones. Its IDs then stay close
// together, which keeps an agent's columns narrow.
const spareRowRatio = 4

// ReclaimRows lets added instances take the rows of removed ones for which isUnused is true, and added services
// those of removed ones without instance rows. It must precede the change. generation is the ledger's, which
// checks the same condition when it activates the plan.
func (s *Successor) ReclaimRows(generation region.Generation, isUnused func(region.InstanceID) bool) {
	s.next.BaseGeneration, s.isUnused = generation, isUnused
}

// ReusedRows holds the IDs whose meaning differs between two consecutive plans.
type ReusedRows struct {
	Instances []region.InstanceID
	Machines  []region.MachineID
	Services  []region.ServiceID
	Domains   []region.DomainID
}

// ListReusedRows returns the rows of active that next, its successor, gives to others.
func ListReusedRows(active, next *Plan) (reused ReusedRows) {
	for service := range region.ServiceID(len(active.Services)) {
		if !next.HasService(service, active.Services[service].Name) {
			reused.Services = append(reused.Services, service)
		}
		for _, id := range active.listRemovedInstances(service) {
			if active.Instances[id].Machine != next.Instances[id].Machine {
				reused.Instances = append(reused.Instances, id)
			}
		}
	}
	for machine := range region.MachineID(len(active.Machines)) {
		if !next.HasMachine(machine, active.Machines[machine].Name) {
			reused.Machines = append(reused.Machines, machine)
		}
	}
	for domain := range region.DomainID(len(active.Domains)) {
		if !next.HasDomain(domain, active.Domains[domain].Name) {
			reused.Domains = append(reused.Domains, domain)
		}
	}
	return reused
}

// HasSameInstance reports whether both plans give one service, machine and port to an ID, or to the
// original of a replacement or a preparation.
func (p *Plan) HasSameInstance(other *Plan, id region.InstanceID) bool {
	id = id.Original()
	if int(id) >= min(p.CountInstances(), other.CountInstances()) {
		return false
	}
	placement, service := p.GetPlacement(id), p.GetServiceID(id)
	return placement == other.GetPlacement(id) && service == other.GetServiceID(id) &&
		other.HasMachine(placement.Machine, p.Machines[placement.Machine].Name) && other.HasService(service, p.Services[service].Name)
}

func (p *Plan) listRemovedInstances(service region.ServiceID) []region.InstanceID {
	return p.ListServiceInstances(service)[len(p.Services[service].Instances):]
}

// findLastDuplicate returns the highest ID with the service, machine and port of placement for which isCounted
// is true, or -1. Directories without an identity are numbered in the order of these IDs.
func (p *Plan) findLastDuplicate(placement Instance, isCounted func(region.InstanceID) bool) int {
	last := -1
	for _, id := range p.listDuplicates(placement) {
		if isCounted(id) {
			last = max(last, int(id))
		}
	}
	return last
}

// freeRows holds two ascending lists. orphans are the rows of removed machines and services, which are free only after them.
type freeRows struct{ orphans, others []region.InstanceID }

const sharedListCount = 32

// rowAllocator gives rows to the instances that a successor adds.
type rowAllocator struct {
	*Successor
	spareRows []freeRows // by service of the next plan
	// sharedRows holds ascending lists, in the order of their use: the orphans by the bit length of countRowsBeside, and then the others.
	// By ID alone, the last rows of hundreds of machines would wait permanently behind those of one large service.
	sharedRows [sharedListCount][]region.InstanceID
	lastIDs    map[Instance]region.InstanceID // by service, machine and port
}

// newRowAllocator needs each Service.Instances of the next plan, with noInstance for the added ones, and its Moves.
// It reuses none of keptRows.
func (s *Successor) newRowAllocator(keptRows []region.InstanceID) *rowAllocator {
	a := &rowAllocator{Successor: s, spareRows: make([]freeRows, len(s.next.Services)), lastIDs: map[Instance]region.InstanceID{}}
	if s.isUnused == nil {
		return a
	}
	isFree := s.markFreeRows(keptRows)
	isKept := func(id region.InstanceID) bool { return !isFree[id] }
	listFreeRows := func(service region.ServiceID) (free []region.InstanceID) {
		for _, id := range s.active.listRemovedInstances(service) {
			if isFree[id] && s.active.findLastDuplicate(s.active.Instances[id], isKept) < int(id) {
				free = append(free, id)
			}
		}
		slices.Sort(free)
		return free
	}
	shards := parallel.Map(s.active.SplitServices(), func(services []region.ServiceID) [][]region.InstanceID { return column.Map(services, listFreeRows) })
	for service, free := range slices.Concat(shards...) {
		a.distributeRows(region.ServiceID(service), free)
	}
	for _, rows := range a.sharedRows {
		slices.Sort(rows)
	}
	return a
}

// distributeRows leaves a service only as many orphans as it takes at once.
func (a *rowAllocator) distributeRows(service region.ServiceID, free []region.InstanceID) {
	declared, spare, addedCount := a.next.Services[service].Instances, &a.spareRows[service], 0
	for _, id := range declared {
		if id == noInstance {
			addedCount++
		}
	}
	for _, id := range free {
		switch isOrphan := a.next.Services[service].Admission == Removed || a.next.Machines[a.active.Instances[id].Machine].IsRemoved; {
		case isOrphan && len(spare.orphans) < addedCount:
			spare.orphans = append(spare.orphans, id)
		case isOrphan:
			rank := bits.Len(uint(a.countRowsBeside(id)))
			a.sharedRows[rank] = append(a.sharedRows[rank], id)
		case len(spare.others)*spareRowRatio < len(declared):
			spare.others = append(spare.others, id)
		default:
			a.sharedRows[sharedListCount-1] = append(a.sharedRows[sharedListCount-1], id)
		}
	}
}

// countRowsBeside returns how many rows must be taken, an orphan among them, to free the row of its machine or its service.
func (a *rowAllocator) countRowsBeside(orphan region.InstanceID) int {
	row, count := a.active.Instances[orphan], len(a.active.Instances)
	if a.next.Machines[row.Machine].IsRemoved {
		count = len(a.active.ListHostedInstances(row.Machine))
	}
	if a.next.Services[row.Service].Admission == Removed {
		count = min(count, len(a.active.ListServiceInstances(row.Service)))
	}
	return count
}

// markFreeRows returns, by ID, whether a row is removed and neither the ledger nor one of the two plans refers to it.
func (s *Successor) markFreeRows(keptRows []region.InstanceID) []bool {
	isFree := make([]bool, len(s.active.Instances))
	for service := range region.ServiceID(len(s.active.Services)) {
		for _, id := range s.active.listRemovedInstances(service) {
			// Without UIDs only its row attributes a directory, and agents have yet to write its identity.
			isFree[id] = s.isUnused(id) && (s.active.HasUIDs() || !s.active.Services[service].MayHaveData() || s.active.IsRevoked(s.active.Instances[id].Machine))
		}
	}
	keepRows := func(ids ...region.InstanceID) {
		for _, id := range ids {
			if id != noInstance {
				isFree[id] = false
			}
		}
	}
	keepRows(keptRows...)
	for service := range s.next.Services {
		keepRows(s.next.Services[service].Instances...)
	}
	for _, move := range slices.Concat(s.active.Moves, s.next.Moves) {
		keepRows(move.Origin, move.Destination)
	}
	// A directory keeps its name for as long as the heir has a row. On a machine that is gone, two rows would keep each other permanently.
	var owners []region.InstanceID
	for heir, owner := range s.active.legacy.directoryOwners {
		machine := s.active.Instances[heir].Machine
		if isGone := isFree[heir] && s.active.IsRevoked(machine) && s.next.Machines[machine].IsRemoved; heir != owner && !isGone {
			owners = append(owners, owner)
		}
	}
	keepRows(owners...)
	return isFree
}

// allocateRow returns an ID above those of all duplicates, so that no row changes its occurrence. Without uid the row gets a new one.
func (a *rowAllocator) allocateRow(service region.ServiceID, placement manifest.Instance, uid *region.InstanceUID) region.InstanceID {
	p, machine, row := a.next, placement.Machine, Instance{Service: service, Machine: placement.Machine, Port: placement.Port}
	minID := region.InstanceID(a.active.findLastDuplicate(row, func(region.InstanceID) bool { return true }) + 1)
	if lastID, exists := a.lastIDs[row]; exists {
		minID = lastID + 1
	}
	id, isReused := a.takeRow(&a.spareRows[service].orphans, minID, machine)
	if !isReused {
		id, isReused = a.takeRow(&a.spareRows[service].others, minID, machine)
	}
	for rank := 0; rank < sharedListCount && !isReused; rank++ {
		id, isReused = a.takeRow(&a.sharedRows[rank], minID, machine)
	}
	if isReused {
		p.GetService(id).ReclaimedCount++
		p.Instances[id] = row
	} else {
		id, p.Instances = region.InstanceID(len(p.Instances)), append(p.Instances, row)
	}
	if p.identities.deleteRow(id); uid != nil {
		p.identities.inherited[id] = *uid
	}
	a.addedRows, a.lastIDs[row] = append(a.addedRows, id), id
	return id
}

// takeRow skips the rows of machine. The ledger then drops a late report of the former instance, as one from another machine.
func (a *rowAllocator) takeRow(rows *[]region.InstanceID, minID region.InstanceID, machine region.MachineID) (id region.InstanceID, exists bool) {
	for i, _ := slices.BinarySearch(*rows, minID); i < len(*rows); i++ {
		id = (*rows)[i]
		if a.active.Instances[id].Machine != machine {
			copy((*rows)[1:], (*rows)[:i])
			*rows = (*rows)[1:]
			return id, true
		}
	}
	return 0, false
}
