package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
)

// Registration binds one agent process to the index of the entry that carries it. It is a
// compare-and-swap on Previous, so that a delayed message from an earlier agent cannot win.
type Registration struct {
	Machine   region.MachineID
	Previous  region.LedgerIndex
	BootID    region.BootID
	Nonce     region.Nonce
	Inventory []region.InstanceState
	// HasPassedGate means that some ledger has opened the machine's gate in this boot.
	HasPassedGate bool
	// HasOutlivedContact means that an earlier boot kept running for over FeedOutageWindow after its last contact with the ledger.
	HasOutlivedContact bool
	// StoppedBootID is the boot in which the machine's last agent was told to exit, as in an orderly shutdown, if it was.
	StoppedBootID region.BootID
}

// AcceptsRegistration reports whether a registration would replace its machine's current one.
// A repeat of the current one is not applied again, and the agent sees its nonce all the same.
func (s *State) AcceptsRegistration(registration *Registration) bool {
	machine := &s.machines[registration.Machine]
	return registration.Previous == machine.Registration && registration.Nonce != machine.Nonce
}

func (s *State) applyRegistration(registration *Registration) {
	if !s.AcceptsRegistration(registration) {
		return
	}
	machine := &s.machines[registration.Machine]
	s.endOutdatedStandby(registration)
	fencedGrants := s.listFencedGrants(registration)
	continuesLostBoot := s.reconcileCarriedRecords(registration)
	rebooted := !continuesLostBoot && (machine.Registration == 0 || machine.BootID != registration.BootID)
	machine.Registration, machine.Nonce, machine.Sequence = s.index, registration.Nonce, 0
	s.changes.Assignments = append(s.changes.Assignments, registration.Machine)
	s.releaseWorstCase(registration.Machine)
	s.endPresumedOff(registration.Machine)
	if rebooted {
		if !s.HasRules(Version3) {
			s.chronology.noteReboot(machine)
		} else if s.wasLostBeforeConfirmation(machine) {
			s.beginRecovery(s.chronology.outage.Index)
		}
		// The message may be older than another power cut, so the machine has yet to be heard.
		s.suspendMachine(registration.Machine)
		machine.noteNewBoot(registration.HasOutlivedContact && s.HasRules(Version3))
		if machine.BootID != "" && machine.BootID == registration.StoppedBootID {
			s.excuseShutdown(registration.Machine)
		}
		if s.HasRules(Version4) {
			s.followRebootLoop(registration.Machine)
		}
		formerBootIndex := machine.BootIndex
		machine.BootID, machine.BootIndex = registration.BootID, s.index
		s.setUnpowered(registration.Machine, false)
		s.setGateSurge(registration.Machine, 0)
		if s.HasRules(Version3) {
			s.changes.hasReboot = true
			s.endStopsOfFormerBoot(registration.Machine, formerBootIndex)
			s.expireLocalWaivers(registration.Machine)
		}
	} else {
		s.refuteFeedOutage(registration.Machine)
	}
	s.registerOwner(registration, rebooted || continuesLostBoot)

	inventory := make(map[region.InstanceID]region.InstanceState, len(registration.Inventory))
	for _, item := range registration.Inventory {
		// Otherwise one agent could make an instance wait for a generation that never comes.
		if item.Generation <= s.generation && item.Phase != region.PhaseIdle {
			inventory[item.Instance] = item
		}
	}
	s.setCallers(registration.Machine, Callers{})
	s.registerReplacements(registration, rebooted)
	for _, id := range s.ListHosted(registration.Machine) {
		if rebooted {
			s.setInstance(id, Instance{Generation: s.GetInstance(id).Generation})
			s.setPreparation(id, PreparationPending)
			s.setStopFlag(&s.stopRecords.awaitsBootGrant, id, s.HasRules(Version4) && s.GetInstance(id).Generation != 0)
		}
		s.rebindInstance(id, inventory[id])
		s.applyRemovalStop(id)
		s.rebindPreparation(id, inventory)
	}
	if machine.IsFenced {
		s.liftFence(registration.Machine)
	} else if len(fencedGrants) > 0 {
		s.stopFencedGrants(registration.Machine, fencedGrants)
	}
}

// rebindInstance makes the record of an instance agree with what its machine found, which is the
// zero value if it found nothing.
func (s *State) rebindInstance(id region.InstanceID, found region.InstanceState) {
	instance := s.GetInstance(id)
	switch {
	case found.Phase.IsObservation():
		s.applyObservation(s.GetPlacement(id).Machine, found)
	case instance.Phase.IsOpen() && instance.Generation == found.Generation:
		s.applyPhase(id, instance, found.Phase)
	case found.Phase.IsOpen() || found.Phase == region.PhaseCompleted && !s.mayBeOfFormerInstance(found) && !s.isJudgedByProbe(id):
		// The process exists, whatever the ledger recorded, so it must be charged.
		instance.Generation, instance.Failures, instance.Phase, instance.AdvisoryPreemption = found.Generation, 0, region.PhaseStarting, 0
		s.setInstance(id, advanceInstance(instance, found.Phase))
	case instance.Phase.IsOpen() && !s.plan.GetService(id.Original()).Type.HasOtherSupervisor():
		s.setInstance(id, advanceInstance(instance, region.PhaseReturned))
	}
}

// isJudgedByProbe reports whether observations replace the completion of a oneshot, which its agent keeps on record.
func (s *State) isJudgedByProbe(id region.InstanceID) bool {
	return s.HasRules(Version3) && !id.IsReplacement() && s.machines[s.plan.Instances[id].Machine].Owner == OwnerScheduler && s.CanProbe(id)
}
