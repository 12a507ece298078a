package ledger

import (
	"errors"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// PlanActivation makes the staged plan the active one. It is a compare-and-swap: Revision must directly
// follow the active plan's.
type PlanActivation struct {
	Revision plan.Revision
	Event    Event
	// StopsRemoved orders the stop of every removed instance that has an open grant.
	StopsRemoved bool
	// HoldsTakeovers makes an added instance wait for its predecessor. It is false only in entries of format version 1.
	HoldsTakeovers bool
}

var errNotStaged = errors.New("the plan is not staged, or does not follow the active one")

// CheckSuccessor returns why the ledger would refuse to activate next, a successor of Plan, now.
func (s *State) CheckSuccessor(next *plan.Plan) error {
	for _, relocation := range plan.ListRelocations(s.plan, next) {
		if err := s.checkVacated(relocation.Origin); err != nil {
			return err
		}
	}
	if s.HasRules(Version3) {
		if err := s.CheckDirectoriesKept(next); err != nil {
			return err
		}
	}
	for id := range region.ServiceID(len(s.plan.Services)) {
		if s.plan.Services[id].Type == next.Services[id].Type {
			continue
		}
		if err := s.checkTypeChange(id); err != nil {
			return err
		}
	}
	for id := range s.plan.Machines {
		if machine := &next.Machines[id]; machine.IsRevoked && !s.plan.Machines[id].IsRevoked && !s.IsMachineIdle(region.MachineID(id)) {
			return fmt.Errorf("removed machine %s got a grant during the change; repeat the command", machine.Name)
		}
	}
	return s.checkReusedRows(next)
}

// IsMachineIdle reports whether a machine certainly has no open grant.
func (s *State) IsMachineIdle(id region.MachineID) bool {
	return !s.machines[id].IsUnaccounted && !slices.ContainsFunc(s.ListHosted(id), s.mayHaveProcess)
}

func (s *State) hasOpenGrant(id region.InstanceID) bool { return s.GetInstance(id).Phase.IsOpen() }

// MayRun reports whether an instance of the plan may have a process on its machine, also at a former port, so that it cannot be moved.
func (s *State) MayRun(id region.InstanceID) bool {
	predecessor, exists := s.findAwaitedPredecessor(id)
	return s.mayRunAtPlacement(id) || exists && s.plan.Instances[predecessor].Machine == s.plan.Instances[id].Machine
}

func (s *State) mayRunAtPlacement(id region.InstanceID) bool {
	machine := &s.machines[s.plan.Instances[id].Machine]
	return s.mayHaveProcess(id) || machine.IsUnaccounted || s.mayRunWithoutGrant(s.plan.Instances[id].Machine, id)
}

// IsLeftToOtherScheduler reports whether, outside standby, an instance that is moved to a live machine would get no grant there.
func (s *State) IsLeftToOtherScheduler(machine region.MachineID, id region.InstanceID) bool {
	return !s.isStandby && s.machines[machine].Status.IsConfirmed() && !s.IsOwnedByLumen(machine, id)
}

// checkVacated fails unless an instance certainly has no process (P3).
func (s *State) checkVacated(id region.InstanceID) error {
	machineID := s.plan.Instances[id].Machine
	machine, machineName, name := &s.machines[machineID], s.plan.Machines[machineID].Name, s.plan.FormatInstance(id)
	switch {
	case !s.mayRunAtPlacement(id):
		return nil
	case !machine.Status.IsConfirmed():
		return fmt.Errorf("%s may still run on %s, which is silent; make sure that the machine is powered off, and run lumen fence %[2]s first", name, machineName)
	case s.IsPreparing(id):
		return fmt.Errorf("%s is being prepared on %s; run lumen stop %[1]s first, and wait for the exit of its prepare command", name, machineName)
	case !s.IsOwnedByLumen(machineID, id):
		return fmt.Errorf("%s may run on %s under the region's normal scheduler; move it there, and apply the new placement", name, machineName)
	default:
		return fmt.Errorf("%s has an open grant on %s; run lumen stop %[1]s first, and wait for its exit", name, machineName)
	}
}

// applyActivation is the last step of an entry, because it replaces all derived state.
func (s *State) applyActivation(activation *PlanActivation) {
	staged := s.plans.staged
	if staged == nil || staged.Revision != activation.Revision || !staged.Revision.Follows(s.plan.Revision) {
		s.changes.PlanRefusal = errNotStaged
		return
	}
	s.plans.discardStaged()
	next, err := staged.Decode()
	if err == nil {
		err = s.CheckSuccessor(next)
	}
	if err == nil && activation.HoldsTakeovers && s.HasRules(Version3) { // a grant may have opened since the leader's check
		err = s.CheckTakeovers(next, activation.StopsRemoved, activation.Event.Action == SyncAction && s.isStandby)
	}
	s.changes.PlanRefusal = err
	if err != nil {
		return
	}

	s.dropCompletionsOfFormerTypes(next)
	s.suspendReaddressedMachines(next)
	for id := range region.MachineID(len(s.machines)) {
		if !next.Machines[id].IsRemoved {
			s.endPresumedOff(id)
		}
	}
	s.generation++
	event := s.stampEvent(activation.Event)
	if event.Action != SyncAction {
		s.recordEvent(event)
	}
	s.plans.appendVersion(PlanVersion{staged.Revision, s.generation, event, staged.GetEncoded()})
	s.plans.active = staged
	changes := s.changes
	changes.Reused = plan.ListReusedRows(s.plan, next)
	carried := s.carryRecords(next)
	if activation.HoldsTakeovers {
		s.holdTakeovers(next, &carried)
	}
	*s = *s.deriveNextState(next, carried)
	s.changes = changes
	s.changes.PlanChanged, s.changes.GenerationRaised, s.changes.Waivers = true, true, nil

	for id := range region.ServiceID(len(next.Services)) {
		s.expireWaiversOfTarget(id)
	}
	if activation.StopsRemoved {
		s.stopRemoved()
	}
	s.stops.isOutdated = true // the edges may have changed
	s.advanceStops()
}

// suspendReaddressedMachines keeps discovery from listing an instance at a new address before its agent has checked it there (P5).
func (s *State) suspendReaddressedMachines(next *plan.Plan) {
	for id := range region.MachineID(len(s.machines)) {
		if s.HasRules(Version3) && s.machines[id].Status.IsConfirmed() && next.Machines[id].Address != s.plan.Machines[id].Address {
			s.suspendMachine(id)
		}
	}
}

// findPortHolder returns the service of a removed instance or a replacement that still runs on the port of placement. A new instance
// could not bind it, and its probe would be answered by the old process.
func (s *State) findPortHolder(placement plan.Instance) (holder region.ServiceID, isHeld bool) {
	for _, id := range s.ListHosted(placement.Machine)[len(s.plan.Machines[placement.Machine].Instances):] {
		if removed := s.plan.Instances[id.Original()]; s.getPorts(s.plan, removed).Overlaps(s.getPorts(s.plan, placement)) && s.hasOpenGrant(id) {
			return removed.Service, true
		}
	}
	return 0, false
}
