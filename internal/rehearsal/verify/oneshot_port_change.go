package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// pairOneshots finds the port changes of oneshots: the instances of one service and machine that the latest version removes
// and adds, by UID or else in the order of their indexes. A completion lasts for the boot, also at the new port.
func (c *Checker) pairOneshots(previous *topology.Topology) {
	next := c.layout
	for service := range region.ServiceID(len(previous.Services)) {
		if next.Services[service].Type != manifest.TypeOneshot || previous.Services[service].Type != manifest.TypeOneshot {
			continue
		}
		removed := map[region.MachineID][]region.InstanceID{}
		for _, id := range listDeclared(previous, service) {
			if !next.IsDeclared(id) {
				removed[next.MachineOf[id]] = append(removed[next.MachineOf[id]], id)
			}
		}
		for _, id := range listDeclared(next, service) {
			isNew := c.instances[id].hasHeir && !c.regainsCompletion(id)
			c.instances[id].hasHeir = false
			if former, exists := c.findFormerPort(previous, id, removed); exists {
				c.instances[former].hasHeir, c.instances[former].heirOrdinal = true, next.GetOrdinal(id)
				c.passCompletion(former)
			} else if isNew && c.instances[id].ready && c.protocol != nil {
				c.protocol.grants[id].held = false
			}
		}
	}
}

// findFormerPort returns the instance whose completion id gets if the latest version adds it. With UIDs that may have been
// removed earlier. Without, it is taken from removed.
func (c *Checker) findFormerPort(previous *topology.Topology, id region.InstanceID, removed map[region.MachineID][]region.InstanceID) (former region.InstanceID, exists bool) {
	next, machine := c.layout, c.layout.MachineOf[id]
	if previous.IsDeclared(id) {
		return 0, false
	}
	if !next.HasUIDs() && len(removed[machine]) > 0 {
		former, removed[machine] = removed[machine][0], removed[machine][1:]
		return former, true
	}
	for other := range next.ListOtherPlacements(id) {
		if next.MachineOf[other] == machine && !next.IsReclaimed(other) && !c.instances[other].hasHeir && (!exists || c.instances[other].ready || c.instances[other].live) {
			former, exists = other, true
		}
	}
	return former, exists
}

// regainsCompletion reports whether a oneshot that is declared again must get its completion back from its heirs:
// the plan has forgotten none of them, and declares no other instance on the machine that could have it.
func (c *Checker) regainsCompletion(id region.InstanceID) bool {
	service := c.layout.ServiceOf[id]
	for heir := id; c.instances[heir].hasHeir; {
		if heir = c.layout.GetInstanceID(service, c.instances[heir].heirOrdinal); c.layout.IsReclaimed(heir) {
			return false
		}
	}
	return !slices.ContainsFunc(c.layout.ListLocalInstances(service, c.layout.MachineOf[id]), func(other region.InstanceID) bool {
		return other != id && c.layout.IsDeclared(other)
	})
}

// listDeclared returns the declared instances of a service by index.
func listDeclared(version *topology.Topology, service region.ServiceID) (ids []region.InstanceID) {
	for index := range region.InstanceIndex(version.CountDeclared(service)) {
		ordinal := index
		if version.Ordinals != nil {
			ordinal = version.Ordinals[service][index]
		}
		ids = append(ids, version.GetInstanceID(service, ordinal))
	}
	return ids
}

// passCompletion gives the heirs of a completed oneshot its readiness, and records that the ledger may have.
func (c *Checker) passCompletion(id region.InstanceID) {
	for former := &c.instances[id]; former.hasHeir && former.ready; former = &c.instances[id] {
		formerID := id
		id = c.layout.GetInstanceID(c.layout.ServiceOf[id], former.heirOrdinal)
		// A reused row has a generation of its own, below those of the version.
		c.instances[id].readyGeneration = max(c.instances[id].readyGeneration, former.readyGeneration, c.layout.FirstGeneration-1)
		c.addReadiness(id)
		if c.protocol == nil {
			continue
		}
		for _, record := range c.protocol.records[formerID] {
			if record.possible.end == endOfLog { // one that it has inherited keeps the generation of its process
				record.certain, record.readySequence = indexRange{endOfLog, endOfLog}, 0
				c.protocol.records[id] = append(c.protocol.records[id], record)
			}
		}
	}
}
