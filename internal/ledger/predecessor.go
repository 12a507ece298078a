package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// A change takes effect at once, also beside a process that nothing can stop, so a former placement keeps its row for its grant.
// Invariant (P3): a declared row gets no grant while another row of its UID may have a process (journal/instance-identity.md).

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
func listPredecessors(compiled *plan.Plan, id region.InstanceID) []region.InstanceID {
	switch service := compiled.Instances[id].Service; {
	case len(compiled.Services[service].Instances) == 1:
		return compiled.ListServiceInstances(service)[1:]
	case compiled.HasUIDs():
		return slices.DeleteFunc(compiled.ListOtherPlacements(id), compiled.IsDeclared)
	default:
		return slices.DeleteFunc(compiled.ListDirectoryUsers(id), compiled.IsDeclared)
	}
}

func (s *State) findAwaitedPredecessor(id region.InstanceID) (predecessor region.InstanceID, exists bool) {
	if !s.instances[id].AwaitsPredecessor() {
		return 0, false
	}
	return s.FindPredecessor(s.plan, id)
}

// listTakeovers returns each instance that next adds and that may have a predecessor, with the result of plan.FindFormerRow as its Origin.
// Without UIDs, followsDirectories selects the rule of Version3.
func (s *State) listTakeovers(next *plan.Plan, followsDirectories bool) (takeovers []plan.Move) {
	if !next.HasUIDs() {
		return s.listLegacyTakeovers(next, followsDirectories)
	}
	for _, id := range plan.ListAddedInstances(s.plan, next) {
		service, formerCount := next.Instances[id].Service, 0
		if int(service) < len(s.plan.Services) {
			formerCount = len(s.plan.Services[service].Instances)
		}
		isOnlyInstance := len(next.Services[service].Instances) == 1 && (formerCount <= 1 || next.Services[service].MayHaveData())
		if isOnlyInstance || len(next.ListOtherPlacements(id)) > 0 {
			takeovers = append(takeovers, plan.Move{Origin: plan.FindFormerRow(s.plan, next, id), Destination: id})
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
		hasRecord := int(id.Original()) < len(s.instances) // a rollback may add the origin of a move
		return stopsRemoved || hasRecord && (s.GetInstance(id).IsStopping() || schedulerStopsGated && s.IsGated(id))
	}
	willWait := func(region.InstanceID) bool { return true }
	if !next.HasUIDs() {
		willWait = s.buildLegacyWaitFilter(next)
	}
	for _, takeover := range s.listTakeovers(next, true) {
		name, machine := next.FormatInstance(takeover.Destination), next.Instances[takeover.Destination].Machine
		predecessor, exists := s.FindPredecessor(next, takeover.Destination)
		if exists && !willWait(takeover.Destination) {
			return fmt.Errorf("%s needs the data directory of an instance that may still run on %s; stop that first, or finish the upgrade of the ledger nodes",
				name, next.Machines[next.Instances[predecessor].Machine].Name)
		}
		if exists && !willStop(predecessor) {
			return fmt.Errorf("%s has a new placement, and may still run at its old one on %s; pass --stop-removed, which starts it once the old one has ended",
				name, next.Machines[next.Instances[predecessor].Machine].Name)
		}
		formerRows := []region.InstanceID{takeover.Origin}
		if next.HasUIDs() {
			formerRows = listPredecessors(next, takeover.Destination)
		}
		isOwned := !s.isStandby && (int(machine) >= len(s.machines) || s.machines[machine].Owner != OwnerScheduler)
		for _, former := range formerRows {
			if isOwned && former != takeover.Destination && s.plan.IsDeclared(former) && s.instances[former].Phase == region.PhaseObserved {
				return fmt.Errorf("%s has a new placement, and the region's normal scheduler runs it on %s; stop it there first, or fence that machine if it is off",
					name, next.Machines[next.Instances[former].Machine].Name)
			}
		}
	}
	for _, relocation := range plan.ListIndirectRelocations(s.plan, next) { // the entries of Version2 replay without this check
		if err := s.checkVacated(relocation.Origin); err != nil {
			return err
		}
	}
	return cmp.Or(s.checkLegacyRelocations(next, willWait), s.checkOrphanedReplacements(next, willStop))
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
			hold := carried.instances[origin].Hold & HoldDowntime
			if next.HasUIDs() { // an operator may have ended the hold since the instance left this row
				record.Hold &^= HoldDowntime
			}
			record.Hold |= hold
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
