package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// NewRecoverySnapshot returns the first state of a ledger that replaces a lost one. It has no grant
// and no ready record: each machine is unaccounted until its registration brings its inventory.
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
func (s *Snapshot) KeepAppliedPlan(stored *StoredPlan) *Snapshot {
	if stored != nil {
		s.plans.appendVersion(PlanVersion{stored.Revision, s.generation, Event{Moment: Moment{Index: s.index}, Action: "recover", Target: target.Region.String()}, stored.GetEncoded()})
	}
	return s
}

// KeepRestrictions keeps the ledger of a recovery snapshot from starting what lost, the newest readable
// state, would not have started.
func (s *Snapshot) KeepRestrictions(lost *State) *Snapshot {
	s.isPaused = lost.HasPauseOrStop() // A hold would end at its machine's first registration.
	for id := range min(len(s.machines), len(lost.machines)) {
		if lost.machines[id].Owner != OwnerLumen {
			s.machines[id].Owner = OwnerScheduler
		}
	}
	for id := range region.InstanceID(min(len(s.instances), len(lost.instances))) {
		s.instances[id].Hold = lost.instances[id].Hold & lastingHolds
		if s.instances[id].AwaitsPredecessor() {
			s.takeovers = append(s.takeovers, id)
		}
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
		// An earlier plan may have admitted any service.
		if service := u.plan.GetService(id); service.Admission == plan.Admitted || u.plan.Revision.ChangeCount > 0 {
			watts += max(service.StartWatts, service.Prepare.Watts)
		}
	}
	u.charge(machine, sign*(watts+region.Milliwatts(u.plan.Machines[machine].SpareSlots)*u.maxReplacementWatts))
}

// mayBeReady reports whether an instance has a ready record, or may have had one in the lost ledger.
// The latter counts as a suspended record, so that lookups wait instead of answering "none" (P5).
func (s *State) mayBeReady(id region.InstanceID) bool {
	placement := s.plan.Instances[id]
	return !placement.IsRemoved &&
		(s.instances[id].Phase.IsReady() || s.machines[placement.Machine].IsUnaccounted && s.plan.GetService(id).Admission == plan.Admitted)
}

func (s *State) releaseWorstCase(id region.MachineID) {
	if machine := &s.machines[id]; machine.IsUnaccounted {
		machine.IsUnaccounted = false
		s.unaccountedCount--
		s.usage.chargeWorstCase(id, -1)
		s.changes.BudgetChanged = true
		for _, instance := range s.plan.Machines[id].Instances {
			s.ready.SetRecorded(instance, s.mayBeReady(instance))
			s.changes.Records = append(s.changes.Records, instance)
		}
	}
}
