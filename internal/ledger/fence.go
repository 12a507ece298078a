package ledger

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan/target"
)

// FalseFenceAlarm is the Event.Action for a fenced machine that returned with running instances.
const FalseFenceAlarm = "false_fence"

func (s *State) checkFence(control *Control) error {
	for id := range control.Target.ListMachines(s.plan) {
		switch machine, name := &s.machines[id], s.plan.Machines[id].Name; {
		case machine.Status.IsConfirmed():
			return fmt.Errorf("machine %s is not silent, so it is not powered off", name)
		case !machine.IsFenced && max(machine.Registration, machine.SuspensionIndex) > control.ObservedIndex:
			return fmt.Errorf("machine %s has been heard after ledger index %d, for which the fence was given", name, control.ObservedIndex)
		}
	}
	return nil
}

func (s *State) applyFence(control *Control) {
	for id := range control.Target.ListMachines(s.plan) {
		s.fenceMachine(id)
	}
}

// fenceMachine replaces the registration by one that belongs to no agent, so that no message from
// before the fence counts.
func (s *State) fenceMachine(id region.MachineID) {
	s.setUnpowered(id, false)
	s.releaseWorstCase(id)
	s.suspendMachine(id)
	s.setCallers(id, Callers{})
	for _, instance := range s.ListHosted(id) {
		record := s.GetInstance(instance)
		s.setInstance(instance, Instance{Generation: record.Generation, Hold: record.Hold & HoldGrants})
		s.abandonPreparation(instance)
	}
	s.machines[id].Registration, s.machines[id].Nonce, s.machines[id].Sequence = s.index, 0, 0
	s.setFenced(id, true)
}

func (s *State) setFenced(id region.MachineID, isFenced bool) {
	s.updateMachine(id, func(machine *Machine) { machine.IsFenced, machine.MayBeLate = isFenced, false })
	s.changes.Fences = append(s.changes.Fences, id)
	s.changes.Assignments = append(s.changes.Assignments, id)
}

// liftFence follows the registration of a fenced machine.
func (s *State) liftFence(id region.MachineID) {
	s.setFenced(id, false)
	s.refuteStayOff(id)
	s.stopFencedGrants(id, s.ListHosted(id))
}

// stopFencedGrants stops those of instances that still run. They have been charged again, possibly beyond a budget,
// and may have been moved or replaced. Each then competes for a new grant.
func (s *State) stopFencedGrants(id region.MachineID, instances []region.InstanceID) {
	for _, instance := range instances {
		if s.IsOwnedByLumen(id, instance) {
			s.orderStop(instance)
		}
	}
	if count := s.stoppingCounts[id]; count > 0 {
		s.recordEvent(Event{
			Action: FalseFenceAlarm, Target: target.Target{Kind: target.Machine, ID: uint32(id)}.Format(s.plan),
			Detail:      fmt.Sprintf("running instances that are charged again and stopped: %d", count),
			Attribution: Attribution{Actor: SystemActor, Reason: "the machine returned without a reboot"},
		})
	}
}
