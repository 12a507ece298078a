package plan

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// directoryAssigner chooses the data directories of the instances that a successor adds.
type directoryAssigner struct {
	*Successor
	isPending map[region.InstanceID]bool // the directory is yet to be chosen
}

// ListAmbiguousPortChanges returns, after Build, the port changes whose destination is a removed row with another
// data directory. The manifest may instead mean to declare that instance again, and to remove the origin.
func (s *Successor) ListAmbiguousPortChanges() []Move { return s.ambiguousPortChanges }

// assignDirectories needs the derived fields of the next plan. An added instance gets the first free directory of
// these: that of its process, of its move to another port, of its former port on the machine
// to which it moves, of a restored version, of a port change, and of its row.
func (s *Successor) assignDirectories() {
	active, p := s.active, s.next
	p.directoryOwners = s.carryRowPairs(active.directoryOwners)
	for id, owner := range s.restoredOwners {
		if !p.IsDeclared(id) { // the origin of a move
			p.directoryOwners[id] = owner
		}
	}
	a, added := directoryAssigner{s, map[region.InstanceID]bool{}}, ListAddedInstances(active, p)
	for _, id := range added {
		a.isPending[id] = true
	}
	for _, id := range added {
		if p.HasSameInstance(active, id) && s.hasProcess(id) {
			a.keepProcessDirectory(id)
		}
	}
	isRelocated := map[region.InstanceID]bool{}
	for _, move := range ListRelocations(active, p) {
		isRelocated[move.Origin], isRelocated[move.Destination] = true, true
		if row := p.Instances[move.Destination]; row.Machine == p.Instances[move.Origin].Machine && s.passesDirectories(row.Service) {
			a.tryAssign(move.Destination, active.GetDirectoryOwner(move.Origin))
		}
	}
	for _, move := range s.movesToNewRows {
		for _, id := range s.listFormerRows(move.Origin, p.Instances[move.Destination].Machine) {
			a.tryAssign(move.Destination, active.GetDirectoryOwner(id))
		}
	}
	for _, id := range added {
		if owner, isRestored := s.restoredOwners[id]; isRestored {
			a.tryAssign(id, owner)
		}
	}
	a.assignPortChanges(added, isRelocated)
	a.assignRemaining()
}

// carryRowPairs returns the pairs of the active plan of which no row is reused.
func (s *Successor) carryRowPairs(pairs map[region.InstanceID]region.InstanceID) map[region.InstanceID]region.InstanceID {
	carried := make(map[region.InstanceID]region.InstanceID, len(pairs))
	isReused := func(id region.InstanceID) bool { return s.active.Instances[id].Machine != s.next.Instances[id].Machine }
	for key, value := range pairs {
		if !isReused(key) && !isReused(value) {
			carried[key] = value
		}
	}
	return carried
}

// passesDirectories reports whether a port change keeps the directory. Several stateless instances have no data to
// pass on. The supervisor of a gated instance has the data, and an owner would keep its row.
func (s *Successor) passesDirectories(id region.ServiceID) bool {
	service := &s.next.Services[id]
	isSingle := len(service.Instances) == 1 && len(s.active.Services[id].Instances) == 1
	return service.Type != manifest.TypeGated && (service.Replace != manifest.ReplaceAlways || isSingle)
}

// isFree reports whether no declared instance has been given the directory of owner.
func (a directoryAssigner) isFree(owner region.InstanceID) bool {
	row := a.next.Instances[owner]
	return !slices.ContainsFunc(a.next.ListLocalInstances(row.Machine, row.Service),
		func(other region.InstanceID) bool {
			return !a.isPending[other] && a.next.GetDirectoryOwner(other) == owner
		})
}

// tryAssign does nothing unless id is pending and the directory of owner is free.
func (a directoryAssigner) tryAssign(id, owner region.InstanceID) {
	if !a.isPending[id] || !a.isFree(owner) {
		return
	}
	delete(a.isPending, id)
	delete(a.next.directoryOwners, id)
	if owner != id {
		a.next.directoryOwners[id] = owner
	}
}

// keepProcessDirectory takes the directory of a running instance back from an heir that still waits for it.
func (a directoryAssigner) keepProcessDirectory(id region.InstanceID) {
	for _, heir := range a.active.ListDirectoryUsers(id) {
		if a.active.IsDeclared(heir) && a.next.IsDeclared(heir) && !a.hasProcess(heir) {
			a.isPending[heir] = true
		}
	}
	a.tryAssign(id, a.active.GetDirectoryOwner(id))
}

// assignPortChanges pairs the removed and the added instances of one service and machine: first those that already
// share a directory, and then the others in the order of their indexes.
func (a directoryAssigner) assignPortChanges(added []region.InstanceID, isRelocated map[region.InstanceID]bool) {
	active, p := a.active, a.next
	for _, transfer := range ListDirectoryTransfers(active, p) {
		a.tryAssign(transfer.Destination, active.GetDirectoryOwner(transfer.Origin))
	}
	getKey := func(id region.InstanceID) Instance {
		return Instance{Service: p.Instances[id].Service, Machine: p.Instances[id].Machine}
	}
	origins := map[Instance][]region.InstanceID{}
	for _, id := range ListAddedInstances(p, active) {
		if key := getKey(id); !isRelocated[id] && a.passesDirectories(key.Service) && a.isFree(active.GetDirectoryOwner(id)) {
			origins[key] = append(origins[key], id)
		}
	}
	for _, id := range added {
		key := getKey(id)
		if len(origins[key]) == 0 || !a.isPending[id] || isRelocated[id] {
			continue
		}
		origin := origins[key][0]
		origins[key] = origins[key][1:]
		if p.HasSameInstance(active, id) && a.isFree(p.GetDirectoryOwner(id)) {
			a.ambiguousPortChanges = append(a.ambiguousPortChanges, Move{origin, id})
		}
		a.tryAssign(id, active.GetDirectoryOwner(origin))
	}
}

// assignRemaining leaves each pending instance the directory of its row. If that has passed to another, it gets one
// that no row has, which exists because there are as many directories as rows.
func (a directoryAssigner) assignRemaining() {
	p := a.next
	for _, id := range slices.Sorted(maps.Keys(a.isPending)) {
		if a.tryAssign(id, p.GetDirectoryOwner(id)); !a.isPending[id] {
			continue
		}
		hosted := p.ListHostedInstances(p.Instances[id].Machine)
		for _, owner := range slices.Concat([]region.InstanceID{id}, hosted) {
			isUser := func(other region.InstanceID) bool { return p.GetDirectoryOwner(other) == owner }
			if p.Instances[owner].Service == p.Instances[id].Service && !slices.ContainsFunc(hosted, isUser) {
				a.tryAssign(id, owner)
			}
		}
	}
}
