package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// restoresDirectories judges a version without UIDs. It reports whether next declares exactly the data directories of a placement that an earlier version did, and the previous one did not.
// Such a rollback may exchange one duplicate for another, whose ordinal is new if its row was reclaimed meanwhile.
func restoresDirectories(next *topology.Topology, service region.ServiceID, placement manifest.Instance) bool {
	declared, previous := next.ListDirectories(service, placement), next.Versions[len(next.Versions)-2]
	if slices.Equal(previous.ListDirectories(service, placement), declared) || next.ReclaimsDeclaredRow(service, placement) {
		return false
	}
	return slices.ContainsFunc(next.Versions[:len(next.Versions)-1], func(earlier *topology.Topology) bool {
		return slices.Equal(earlier.ListDirectories(service, placement), declared)
	})
}

// returnsToFormerRow judges a row that the latest version removes, if that has no UIDs. It reports whether the row has had no process
// while it stood in for one that is declared again, and that hasReturned lacks. An instance that has yet to leave its former placement stays there.
func (c *Checker) returnsToFormerRow(id region.InstanceID, hasReturned map[region.InstanceID]bool) bool {
	next, service := c.layout, c.layout.ServiceOf[id]
	if next.HasUIDs() || c.instances[id].live {
		return false
	}
	earlier := next.Versions[:len(next.Versions)-1]
	previous := earlier[len(earlier)-1]
	for _, former := range listDeclared(next, service) {
		last := len(earlier) - 1
		for last >= 0 && !earlier[last].IsDeclared(former) {
			last--
		}
		isContinuable := next.MachineOf[former] == next.MachineOf[id] || previous.CountDeclared(service) == 1
		if last >= 0 && !earlier[last].IsDeclared(id) && c.instances[id].generation < earlier[last+1].FirstGeneration && isContinuable && !hasReturned[former] {
			hasReturned[former] = true
			return true
		}
	}
	return false
}
