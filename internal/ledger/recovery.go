package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// NewRecoverySnapshot returns the first state of a ledger that replaces a lost one. Each
// machine is unaccounted until its registration brings its inventory.
func NewRecoverySnapshot(compiled *plan.Plan, epoch region.Epoch, budgets []region.Milliwatts) *Snapshot {
	initial := NewState(compiled).records
	initial.index, initial.generation, initial.budgets = epoch.GetBaseIndex(), epoch.GetBaseGeneration(), budgets
	for id := range initial.machines {
		// The first leader suspends an unheard machine, and awaits it before it proves any view fresh.
		if !compiled.Machines[id].IsRevoked { // A revoked one has no grant, and cannot register.
			initial.machines[id] = Machine{Status: StatusUnheard, IsUnaccounted: true}
		}
	}
	return &Snapshot{initial}
}

// KeepAppliedPlan gives a recovery snapshot the bundle of its plan, which is nil for the plan of lumen init.
// It follows KeepRecords.
func (s *Snapshot) KeepAppliedPlan(stored *StoredPlan) *Snapshot {
	if stored != nil {
		s.plans.appendVersion(PlanVersion{stored.Revision, s.generation, Event{Moment: Moment{s.index, s.chronology.time}, Action: "recover", Target: target.Region.String()}, stored.GetEncoded()})
	}
	return s
}

// HasPauseOrStop reports whether the region is paused or stopped, or a stop order holds a declared instance.
func (s *State) HasPauseOrStop() bool {
	return s.isPaused || s.IsRegionStopped() || s.hasHeldInstance()
}

// chargeWorstCase adds (sign +1) or removes (sign -1) the most that a machine's instances can draw.
// max_starts is no bound, because it does not limit the instances in their warmup.
func (u *usage) chargeWorstCase(machine region.MachineID, sign region.Milliwatts) {
	var watts region.Milliwatts
	for _, id := range u.plan.ListHostedInstances(machine) {
		watts += u.getWorstCase(id)
	}
	u.charge(machine, sign*(watts+region.Milliwatts(u.plan.Machines[machine].SpareSlots)*u.maxReplacementWatts))
}

func (u *usage) getWorstCase(id region.InstanceID) region.Milliwatts {
	// An earlier plan may have admitted any service.
	if service := u.plan.GetService(id); service.Admission == plan.Admitted || u.plan.Revision.ChangeCount > 0 {
		return max(service.StartWatts, service.Prepare.Watts)
	}
	return 0
}

// accountCarriedGrant takes back the part of an open grant's charge that the worst case of its machine already covers.
func (s *State) accountCarriedGrant(machine region.MachineID, id region.InstanceID, sign int32) {
	if !s.machines[machine].IsUnaccounted || !s.hasOpenGrant(id) {
		return
	}
	if watts, domain := s.getGrantCharge(id); domain == s.plan.Machines[machine].Domain {
		s.usage.charge(machine, -region.Milliwatts(sign)*min(watts, s.usage.getWorstCase(id)))
	}
}

// mayBeReady reports whether an instance has a ready record, or may have had one in the lost ledger.
// The latter counts as a suspended record, so that lookups wait instead of answering "none" (P5).
func (s *State) mayBeReady(id region.InstanceID) bool {
	placement := s.plan.Instances[id]
	return !placement.IsRemoved &&
		(s.instances[id].Phase.IsReady() || s.machines[placement.Machine].IsUnaccounted && s.plan.GetService(id).Admission == plan.Admitted)
}

func (s *State) releaseWorstCase(id region.MachineID) {
	if s.machines[id].IsUnaccounted {
		s.updateMachine(id, func(machine *Machine) { machine.IsUnaccounted = false })
		s.unaccountedCount--
		s.usage.chargeWorstCase(id, -1)
		s.changes.BudgetChanged = true
		for _, instance := range s.plan.Machines[id].Instances {
			s.ready.SetRecorded(instance, s.mayBeReady(instance))
			s.changes.Records = append(s.changes.Records, instance)
		}
	}
}
