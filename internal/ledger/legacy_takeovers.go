package ledger

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// This file infers the continuity of instances in a plan without UIDs, for stored entries and for the changes during an upgrade.

// listLegacyTakeovers pairs each instance that next adds with the removed one whose role it takes: the other
// port on its machine, or the other placement of a service's only instance. Without such a one, an only
// instance is paired with itself. With followsDirectories, so is each that has the directory of a removed row,
// and an only instance that may have data and follows several.
func (s *State) listLegacyTakeovers(next *plan.Plan, followsDirectories bool) []plan.Move {
	takeovers := plan.ListPortChanges(s.plan, next)
	if followsDirectories {
		usesDirectory := func(change plan.Move) bool { return next.GetService(change.Destination).Type != manifest.TypeGated }
		takeovers = append(slices.DeleteFunc(takeovers, usesDirectory), plan.ListDirectoryTransfers(s.plan, next)...)
		for _, id := range plan.ListAddedInstances(s.plan, next) {
			if len(next.ListDirectoryUsers(id)) > 1 {
				takeovers = append(takeovers, plan.Move{Origin: id, Destination: id})
			}
		}
	}
	for id := range s.plan.Services {
		former, present := s.plan.Services[id].Instances, next.Services[id].Instances
		if len(present) == 1 && len(former) <= 1 && !slices.Equal(former, present) {
			takeovers = append(takeovers, plan.Move{Origin: slices.Concat(former, present)[0], Destination: present[0]})
		} else if followsDirectories && len(present) == 1 && !s.plan.IsDeclared(present[0]) && next.Services[id].MayHaveData() {
			takeover := plan.Move{Origin: present[0], Destination: present[0]}
			for _, removed := range former { // CheckTakeovers must see one that the normal scheduler runs
				if s.instances[removed].Phase == region.PhaseObserved && s.plan.Instances[removed].Machine != next.Instances[present[0]].Machine {
					takeover.Origin = removed
				}
			}
			takeovers = append(takeovers, takeover)
		}
	}
	return takeovers
}

// buildLegacyWaitFilter returns a function that reports whether the activation of next would hold an instance for its predecessor.
func (s *State) buildLegacyWaitFilter(next *plan.Plan) func(region.InstanceID) bool {
	willWait := map[region.InstanceID]bool{}
	for _, takeover := range s.listLegacyTakeovers(next, s.HasRules(Version3)) {
		willWait[takeover.Destination] = true
	}
	return func(id region.InstanceID) bool { return willWait[id] }
}

// checkLegacyRelocations fails if next moves an instance that waits for a predecessor to a placement where it would not (P3).
func (s *State) checkLegacyRelocations(next *plan.Plan, willWait func(region.InstanceID) bool) error {
	if next.HasUIDs() {
		return nil
	}
	for _, relocation := range slices.Concat(plan.ListRelocations(s.plan, next), plan.ListIndirectRelocations(s.plan, next)) {
		predecessor, exists := s.findAwaitedPredecessor(relocation.Origin)
		if !exists || next.IsDeclared(predecessor) || willWait(relocation.Destination) && slices.Contains(listPredecessors(next, relocation.Destination), predecessor) {
			continue
		}
		former := s.plan.Instances[predecessor]
		return fmt.Errorf("%s may still run at its former placement on %s; wait for its exit, or, if the machine is powered off, run lumen fence %[2]s first",
			s.plan.FormatInstance(relocation.Origin), s.plan.Machines[former.Machine].Name)
	}
	return nil
}

// CheckDirectoriesKept fails if next gives another data directory to an instance that may have a process.
func (s *State) CheckDirectoriesKept(next *plan.Plan) error {
	for _, id := range plan.ListDirectoryChanges(s.plan, next) {
		if s.mayHaveProcess(id) {
			return fmt.Errorf("the change gives %s another data directory while it may run; repeat the command, or run lumen stop %[1]s first", s.plan.FormatInstance(id))
		}
	}
	return nil
}

// holdOnRenamedMachines passes each HoldDowntime of a machine that next removes to the machine that gets its address: to the
// added instances of that service with the same port, by occurrence if their count is unchanged, or else to those with a new port.
func (s *State) holdOnRenamedMachines(next *plan.Plan, carried *records) {
	newMachines := s.indexNewAddresses(next)
	for id := range s.plan.Machines {
		former := &s.plan.Machines[id]
		newMachine, isTaken := newMachines[former.Address]
		if !isTaken || !next.Machines[id].IsRemoved {
			continue
		}
		for _, origin := range former.Instances {
			if !s.instances[origin].IsHeldAfterDowntime() || !next.GetService(origin).MayHaveData() {
				continue
			}
			placement := s.plan.Instances[origin]
			origins := listInstancesAtPort(s.plan, placement.Machine, placement.Service, placement.Port)
			heirs := listInstancesAtPort(next, newMachine, placement.Service, placement.Port)
			for _, candidate := range next.ListLocalInstances(newMachine, placement.Service) {
				port := next.Instances[candidate].Port
				mayBePortChange := len(heirs) == 0 && len(listInstancesAtPort(s.plan, placement.Machine, placement.Service, port)) == 0
				mayBeHeir := port == placement.Port && (len(heirs) != len(origins) || slices.Index(heirs, candidate) == slices.Index(origins, origin))
				if !s.plan.IsDeclared(candidate) && (mayBeHeir || mayBePortChange) {
					carried.instances[candidate].Hold |= HoldDowntime
				}
			}
		}
	}
}

// listInstancesAtPort returns declared instances in the order of their rows, which is that of their directories' numbers.
func listInstancesAtPort(compiled *plan.Plan, machine region.MachineID, service region.ServiceID, port uint16) []region.InstanceID {
	return slices.DeleteFunc(slices.Sorted(slices.Values(compiled.ListLocalInstances(machine, service))), func(id region.InstanceID) bool { return compiled.Instances[id].Port != port })
}
