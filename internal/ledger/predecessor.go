package ledger

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// AwaitsPredecessor reports whether the instance takes over from a removed one that may still run.
func (i Instance) AwaitsPredecessor() bool { return i.Hold&HoldPredecessor != 0 }

// FindPredecessor returns a removed instance that may still run, and that must end before the declared
// instance id of compiled starts (P3): one with its UID or data directory, or any if its service has one instance.
// compiled is Plan or its successor.
func (s *State) FindPredecessor(compiled *plan.Plan, id region.InstanceID) (predecessor region.InstanceID, exists bool) {
	for _, removed := range listPredecessors(compiled, id) {
		machine := compiled.Instances[removed].Machine
		if int(removed) < len(s.instances) && s.mayHaveProcess(removed) || int(machine) < len(s.machines) && s.machines[machine].IsUnaccounted {
			return removed, true
		}
	}
	return 0, false
}

// listPredecessors returns the candidates of FindPredecessor. The result may alias the plan.
func listPredecessors(compiled *plan.Plan, id region.InstanceID) (predecessors []region.InstanceID) {
	placement := compiled.Instances[id]
	if len(compiled.GetService(id).Instances) == 1 {
		return compiled.ListServiceInstances(placement.Service)[1:]
	}
	if compiled.HasUIDs() {
		return slices.DeleteFunc(compiled.ListOtherPlacements(id), compiled.IsDeclared)
	}
	for _, removed := range compiled.ListHostedInstances(placement.Machine)[len(compiled.Machines[placement.Machine].Instances):] {
		if compiled.SharesDirectory(removed, id) {
			predecessors = append(predecessors, removed)
		}
	}
	return predecessors
}

func (s *State) findAwaitedPredecessor(id region.InstanceID) (predecessor region.InstanceID, exists bool) {
	if !s.instances[id].AwaitsPredecessor() {
		return 0, false
	}
	return s.FindPredecessor(s.plan, id)
}

// listTakeovers pairs each instance that next adds with the removed one whose role it takes: the other
// port on its machine, or the other placement of a service's only instance. Without such a one, an only
// instance is paired with itself. With followsDirectories, the rule of Version3, so is each that has the directory of a removed row,
// and an only instance that may have data and follows several. If next has UIDs, all placements of one instance count as its directory.
func (s *State) listTakeovers(next *plan.Plan, followsDirectories bool) (takeovers []plan.Move) {
	takeovers = plan.ListPortChanges(s.plan, next)
	if followsDirectories {
		usesDirectory := func(change plan.Move) bool { return next.GetService(change.Destination).Type != manifest.TypeGated }
		listTransfers := plan.ListDirectoryTransfers
		if next.HasUIDs() {
			listTransfers = plan.ListContinuations
		}
		takeovers = append(slices.DeleteFunc(takeovers, usesDirectory), listTransfers(s.plan, next)...)
		for _, id := range plan.ListAddedInstances(s.plan, next) {
			if len(next.ListOtherPlacements(id)) > 0 || !next.HasUIDs() && len(next.ListDirectoryUsers(id)) > 1 {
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

// CheckTakeovers returns why next would leave an instance waiting for a predecessor that nothing stops, or
// running beside it. schedulerStopsGated says that the normal scheduler ends the removed instances of gated services.
func (s *State) CheckTakeovers(next *plan.Plan, stopsRemoved, schedulerStopsGated bool) error {
	if err := s.checkRenamedMachines(next); err != nil { // first, because a sync sets that machine aside, and no stop would resolve it
		return err
	}
	willStop := func(id region.InstanceID) bool {
		return stopsRemoved || s.GetInstance(id).IsStopping() || schedulerStopsGated && s.IsGated(id)
	}
	willWait := map[region.InstanceID]bool{}
	for _, takeover := range s.listTakeovers(next, s.HasRules(Version3)) {
		willWait[takeover.Destination] = true
	}
	for _, takeover := range s.listTakeovers(next, true) {
		name := next.FormatInstance(takeover.Destination)
		predecessor, exists := s.FindPredecessor(next, takeover.Destination)
		if exists && !willWait[takeover.Destination] {
			return fmt.Errorf("%s needs the data directory of an instance that may still run on %s; stop that first, or finish the upgrade of the ledger nodes",
				name, next.Machines[next.Instances[predecessor].Machine].Name)
		}
		if exists && !willStop(predecessor) {
			return fmt.Errorf("%s has a new placement, and may still run at its old one on %s; pass --stop-removed, which starts it once the old one has ended",
				name, next.Machines[next.Instances[predecessor].Machine].Name)
		}
		isOwned := int(next.Instances[takeover.Destination].Machine) >= len(s.machines) || s.machines[next.Instances[takeover.Destination].Machine].Owner != OwnerScheduler
		if origin := takeover.Origin; origin != takeover.Destination && !s.isStandby && isOwned && s.instances[origin].Phase == region.PhaseObserved {
			return fmt.Errorf("%s has a new placement, and the region's normal scheduler runs it on %s; stop it there first, or fence that machine if it is off",
				name, next.Machines[next.Instances[origin].Machine].Name)
		}
	}
	return cmp.Or(s.checkRelocatedTakeovers(next, willWait), s.checkOrphanedReplacements(next, willStop))
}

// ReservedAddressError refuses a plan that gives a machine the address of a removed one whose instances may still run.
type ReservedAddressError struct {
	// RemovedMachines names each such machine, by address.
	RemovedMachines map[netip.Addr]string
	message         string
}

// Error describes the first conflict.
func (e *ReservedAddressError) Error() string { return e.message }

// indexNewAddresses returns, by address, the machines that next adds or gives another address.
func (s *State) indexNewAddresses(next *plan.Plan) map[netip.Addr]region.MachineID {
	machines := map[netip.Addr]region.MachineID{}
	for id := range next.Machines {
		machine := &next.Machines[id]
		if !machine.IsRemoved && (id >= len(s.plan.Machines) || s.plan.Machines[id].IsRemoved || s.plan.Machines[id].Address != machine.Address) {
			machines[machine.Address] = region.MachineID(id)
		}
	}
	return machines
}

// holdOnRenamedMachines is for a plan without UIDs. It passes each HoldDowntime of a machine that next removes to the machine that gets its address: to the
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

// checkRenamedMachines fails if next gives the address of a removed machine that may have a process to another (P3). They may be
// one host, whose new agent would not recognize that process, and would start a second one in its data directory.
func (s *State) checkRenamedMachines(next *plan.Plan) error {
	newMachines := s.indexNewAddresses(next)
	refusal := &ReservedAddressError{RemovedMachines: map[netip.Addr]string{}}
	for id := range region.MachineID(len(s.plan.Machines)) {
		former := &s.plan.Machines[id]
		mayRun := func(instance region.InstanceID) bool { // no agent starts the process of a gated instance
			return !s.IsGated(instance) && (s.machines[id].IsUnaccounted || s.mayHaveProcess(instance))
		}
		if newMachine, isTaken := newMachines[former.Address]; isTaken && next.Machines[id].IsRemoved && slices.ContainsFunc(s.ListHosted(id), mayRun) {
			refusal.RemovedMachines[former.Address] = former.Name
			refusal.message = cmp.Or(refusal.message, fmt.Sprintf("machine %s gets the address %s of removed machine %s, whose instances may still run; "+
				"stop them first, or, if it is powered off, run lumen fence %[3]s", next.Machines[newMachine].Name, former.Address, former.Name))
		}
	}
	if len(refusal.RemovedMachines) == 0 {
		return nil
	}
	return refusal
}

// checkRelocatedTakeovers fails if next moves an instance that waits for a predecessor to a placement where it would not (P3).
// It also applies the check of CheckSuccessor to the indirect relocations, which the entries of earlier versions replay without.
func (s *State) checkRelocatedTakeovers(next *plan.Plan, willWait map[region.InstanceID]bool) error {
	indirectRelocations := plan.ListIndirectRelocations(s.plan, next)
	for _, relocation := range indirectRelocations {
		if err := s.checkVacated(relocation.Origin); err != nil {
			return err
		}
	}
	for _, relocation := range slices.Concat(plan.ListRelocations(s.plan, next), indirectRelocations) {
		predecessor, exists := s.findAwaitedPredecessor(relocation.Origin)
		if !exists || next.IsDeclared(predecessor) || willWait[relocation.Destination] && slices.Contains(listPredecessors(next, relocation.Destination), predecessor) {
			continue
		}
		former := s.plan.Instances[predecessor]
		return fmt.Errorf("%s may still run at its former placement on %s; wait for its exit, or, if the machine is powered off, run lumen fence %[2]s first",
			s.plan.FormatInstance(relocation.Origin), s.plan.Machines[former.Machine].Name)
	}
	return nil
}

// checkOrphanedReplacements fails if, from next on, a running replacement of a removed original would be out of
// discovery and still keep its service from starting (mayRunElsewhere).
func (s *State) checkOrphanedReplacements(next *plan.Plan, willStop func(region.InstanceID) bool) error {
	for _, id := range s.ListReplacements() {
		original, service := id.Original(), next.GetService(id.Original())
		blocksService := func(compiled *plan.Plan) bool {
			declared := compiled.GetService(original)
			return s.isOrphaned(compiled, id) && declared.Replace != manifest.ReplaceAlways && len(declared.Instances) > 0
		}
		if blocksService(next) && !blocksService(s.plan) && s.hasOpenGrant(id) && !willStop(id) {
			return fmt.Errorf("%s loses its placement while its replacement may run on %s, and no instance of %s would start beside that; pass --stop-removed, or run lumen stop %[3]s first",
				s.plan.FormatInstance(original), s.plan.Machines[s.GetPlacement(id).Machine].Name, service.Name)
		}
	}
	return nil
}

// holdTakeovers adds to the records under next the holds of the instances that take over from others.
func (s *State) holdTakeovers(next *plan.Plan, carried *records) {
	carried.takeovers = nil
	for _, id := range s.takeovers { // next may declare the predecessor again, and no later entry need follow
		if _, exists := s.FindPredecessor(next, id); exists {
			carried.takeovers = append(carried.takeovers, id)
		} else {
			carried.instances[id].Hold &^= HoldPredecessor
		}
	}
	for _, takeover := range s.listTakeovers(next, s.HasRules(Version3)) {
		origin, record := takeover.Origin, &carried.instances[takeover.Destination]
		// Another port or machine name does not undo a retirement. Another machine is the operator's decision.
		from, to := next.Instances[origin].Machine, next.Instances[takeover.Destination].Machine
		if (from == to || next.HasUIDs() && next.IsSameHost(from, to)) && next.GetService(origin).Replace != manifest.ReplaceAlways {
			record.Hold |= carried.instances[origin].Hold & HoldDowntime
			if downtimes := carried.downtime.downtimes; downtimes != nil && s.HasRules(Version3) && from == to {
				downtimes[takeover.Destination] = downtimes[origin]
			}
		}
		if s.HasRules(Version3) {
			carried.inheritDirectoryRecords(next, takeover.Destination)
		}
		if _, exists := s.FindPredecessor(next, takeover.Destination); exists {
			record.Hold |= HoldPredecessor
			carried.takeovers = append(carried.takeovers, takeover.Destination)
		}
	}
	if s.HasRules(Version3) && s.downtimeHoldCount > 0 && !next.HasUIDs() {
		s.holdOnRenamedMachines(next, carried)
	}
}

// releaseTakeovers ends the holds of the instances whose predecessors have ended.
func (s *State) releaseTakeovers() {
	var waiting []region.InstanceID
	for _, id := range s.takeovers {
		if _, exists := s.FindPredecessor(s.plan, id); exists && !s.plan.Instances[id].IsRemoved {
			waiting = append(waiting, id)
		} else {
			s.setHold(id, s.instances[id].Hold&^HoldPredecessor)
			s.inheritLateCompletion(id)
		}
	}
	s.takeovers = waiting
}
