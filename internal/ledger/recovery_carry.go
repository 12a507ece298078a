package ledger

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// This file copies the records of a lost ledger into a recovery snapshot of the plan compiled. That plan may be
// any number of versions ahead of the lost state's, so each row is matched by identity.
// TestRecoveryClassifiesEveryField lists what is carried.

// KeepRecords carries the records of lost, the newest state that could be replayed. They may be outdated, so those
// of a machine last only as far as its registration confirms them. It upgrades lost to LatestVersion.
func (s *Snapshot) KeepRecords(compiled *plan.Plan, lost *State) *Snapshot {
	lost.applyVersion(&Batch{})
	s.watermark, s.chronology, s.events, s.sync.Peaks = lost.watermark, lost.chronology, lost.events, lost.sync.Peaks
	s.archivedRequests, s.sync.OverallPeak, s.lacksSourceQuorum = lost.archivedRequests, lost.sync.OverallPeak, lost.MayLackPlanVersions()
	if versions := lost.plans.versions; lost.plan.Revision == compiled.Revision {
		s.sync, s.plans.versions = lost.sync, versions[:max(0, len(versions)-1)] // KeepAppliedPlan adds the last
	}
	for id := range region.MachineID(len(lost.machines)) {
		if compiled.HasMachine(id, lost.plan.Machines[id].Name) && s.machines[id].IsUnaccounted {
			s.keepMachine(compiled, lost, id)
		}
	}
	s.keepFormerCharges(compiled, lost)
	s.durations = s.durations.addRecords(slices.DeleteFunc(lost.ListDurations(), func(duration StartDuration) bool {
		return !compiled.HasService(duration.Service, lost.plan.Services[duration.Service].Name)
	}))
	s.observedEdges = lost.carryObservedEdges(compiled)
	s.windows = lost.carryWindows(compiled)
	s.KeepRestrictions(compiled, lost)
	if lost.plan.Revision != compiled.Revision {
		s.holdPossibleTakeovers(compiled)
	}
	return s
}

func (s *Snapshot) keepMachine(compiled *plan.Plan, lost *State, machine region.MachineID) {
	s.machines[machine].BootID, s.machines[machine].BootIndex = lost.machines[machine].BootID, lost.machines[machine].BootIndex
	s.machines[machine].WasFenced = lost.machines[machine].IsFenced || lost.machines[machine].WasFenced
	hasDomain := func(id region.DomainID) bool { return compiled.HasDomain(id, lost.plan.Domains[id].Name) }
	for _, id := range lost.ListHosted(machine) {
		if !compiled.HasSameInstance(lost.plan, id) {
			continue
		}
		record, former, present := lost.GetInstance(id), lost.plan.GetService(id.Original()), compiled.GetService(id.Original())
		if former.Type != present.Type {
			continue
		}
		if former.LaunchChangeCount != present.LaunchChangeCount {
			record.Failures = 0
		}
		record.Hold &^= HoldCaller | HoldGrants | lastingHolds
		if record.Phase == region.PhaseObserved {
			record.Phase = region.PhaseIdle
		}
		if id.IsReplacement() {
			if replaced := lost.replacements[id]; hasDomain(replaced.charge.domain) && compiled.IsValidReplacement(plan.Replacement{ID: id, Machine: machine}) {
				replaced.Instance = record
				s.replacements[id] = replaced
			}
			continue
		}
		// No command can name a removed instance, so the operator could not repeat its stop.
		if index := lost.stopRecords.getIndex(id); compiled.Instances[id].IsRemoved && lost.instances[id].IsHeld() && index != transferredOrder {
			record.Hold |= HoldGrants
			s.setStopIndex(id, index)
		}
		s.instances[id] = record
		if open, isOpen := lost.preparations.open[id]; len(s.preparations.states) > 0 && (!isOpen || hasDomain(open.domain)) {
			s.preparations.states[id] = lost.GetPreparation(id)
			if isOpen {
				s.preparations.open[id] = open
			}
		}
	}
}

// keepFormerCharges keeps the watts and the domain of each grant that lost gave or could have given (P2).
func (s *Snapshot) keepFormerCharges(compiled *plan.Plan, lost *State) {
	selectCharges := func(charges formerCharges, rowCount int, describe func(*plan.Plan, uint32) formerCharge, isKnown func(formerCharge) bool) formerCharges {
		charges = slices.DeleteFunc(slices.Clone(charges), func(charge formerCharge) bool { return !isKnown(charge) })
		for id := range uint32(rowCount) {
			if charge := describe(lost.plan, id); isKnown(charge) && charge != describe(compiled, id) {
				charge.endGeneration = lost.generation + 1
				charges = append(charges, charge)
			}
		}
		slices.SortStableFunc(charges, func(a, b formerCharge) int { return cmp.Compare(a.id, b.id) })
		return charges
	}
	s.plans.formerWatts = selectCharges(lost.plans.formerWatts, len(lost.plan.Services), describeWatts, func(charge formerCharge) bool {
		return compiled.HasService(region.ServiceID(charge.id), lost.plan.Services[charge.id].Name)
	})
	s.plans.formerDomains = selectCharges(lost.plans.formerDomains, len(lost.plan.Machines), describeDomain, func(charge formerCharge) bool {
		return compiled.HasMachine(region.MachineID(charge.id), lost.plan.Machines[charge.id].Name) && compiled.HasDomain(charge.domain, lost.plan.Domains[charge.domain].Name)
	})
}

// KeepRestrictions adds the pause, the disabled inferences, the handovers and the lasting holds of lost. It permits nothing, so lost
// may be the result of a replay with a gap.
func (s *Snapshot) KeepRestrictions(compiled *plan.Plan, lost *State) *Snapshot {
	s.isPaused = s.isPaused || lost.HasPauseOrStop() || lost.hasDormantStop() // A machine may have rebooted since the stop.
	s.disabledInferences |= lost.disabledInferences
	s.hasHandedOver = s.hasHandedOver || lost.showsEarlierHandover()
	retired := lost.listRetiredInstances()
	for machine := range region.MachineID(len(lost.machines)) {
		if !compiled.HasMachine(machine, lost.plan.Machines[machine].Name) {
			continue
		}
		if lost.machines[machine].Owner != OwnerLumen {
			s.machines[machine].Owner = OwnerScheduler
		}
		for _, id := range lost.plan.ListHostedInstances(machine) {
			_, isRetired := slices.BinarySearch(retired, id)
			s.keepLastingHolds(compiled, lost, id, isRetired)
		}
	}
	for machine := range region.MachineID(len(s.machines)) {
		if s.hasHandedOver && !lost.plan.HasMachine(machine, compiled.Machines[machine].Name) {
			s.machines[machine].Owner = OwnerScheduler
		}
	}
	return s
}

// KeepStandby begins the region in standby if lost ends in it, or if openGates, the machines whose agents have passed
// their gate, show a later handover. endOutdatedStandby covers a later arm.
func (s *Snapshot) KeepStandby(compiled *plan.Plan, lost *State, openGates []region.MachineID) *Snapshot {
	showsLaterHandover := func(id region.MachineID) bool {
		return !lost.plan.HasMachine(id, compiled.Machines[id].Name) || lost.machines[id].Owner != OwnerScheduler
	}
	if !lost.isStandby && !slices.ContainsFunc(openGates, showsLaterHandover) {
		return s
	}
	s.isStandby, s.isStandbyCarried, s.hasHandedOver, s.automaticHandoverIndex = true, true, true, lost.automaticHandoverIndex
	for id := range s.machines { // registerOwner corrects that of a closed gate
		s.machines[id].Owner = OwnerScheduler
	}
	return s
}

// BeginsInStandby reports whether the ledger of a recovery snapshot leaves the instances to the normal scheduler.
func (s *Snapshot) BeginsInStandby() bool { return s.isStandby }

func (s *Snapshot) keepLastingHolds(compiled *plan.Plan, lost *State, id region.InstanceID, isRetired bool) {
	record, placement, isSame := lost.instances[id], lost.plan.Instances[id], compiled.HasSameInstance(lost.plan, id)
	if isSame && record.AwaitsPredecessor() {
		s.holdTakeover(id)
	}
	if !record.IsHeldAfterDowntime() && !isRetired {
		return
	}
	if isSame {
		s.instances[id].Hold |= HoldDowntime
	}
	wasRemovedLater := !placement.IsRemoved && (!isSame || compiled.Instances[id].IsRemoved)
	if wasRemovedLater && compiled.HasService(placement.Service, lost.plan.GetService(id).Name) { // Another port does not undo a retirement.
		for _, local := range compiled.ListLocalInstances(placement.Machine, placement.Service) {
			if !compiled.HasSameInstance(lost.plan, local) || lost.plan.Instances[local].IsRemoved {
				s.instances[local].Hold |= HoldDowntime
			}
		}
	}
}

func (s *Snapshot) holdTakeover(id region.InstanceID) {
	if !s.instances[id].AwaitsPredecessor() {
		s.instances[id].Hold |= HoldPredecessor
		s.takeovers = append(s.takeovers, id)
	}
}

// holdPossibleTakeovers stands in for the activations that no log holds (P3).
func (s *Snapshot) holdPossibleTakeovers(compiled *plan.Plan) {
	recovered := deriveState(compiled, s.records)
	for id := range region.InstanceID(len(s.instances)) {
		if compiled.Instances[id].IsRemoved {
			continue
		}
		if _, exists := recovered.FindPredecessor(compiled, id); exists {
			s.holdTakeover(id)
		}
	}
}

// HoldAsRetired keeps an instance that a lost plan has put elsewhere from starting until an operator moves or starts it (P3).
func (s *Snapshot) HoldAsRetired(id region.InstanceID) { s.instances[id].Hold |= HoldDowntime }

// PauseForLostHolds pauses the region if a handover, of which no log tells, may have held an instance as retired (P3).
func (s *Snapshot) PauseForLostHolds(compiled *plan.Plan) {
	recovered := deriveState(compiled, s.records)
	for id := range region.InstanceID(len(s.instances)) {
		if !compiled.Instances[id].IsRemoved && compiled.GetService(id).Replace != manifest.ReplaceAlways && !recovered.IsGated(id) && recovered.CanProbe(id) {
			s.isPaused = true
		}
	}
}

// BeginsPaused reports whether the ledger of a recovery snapshot gives no grant until it is resumed.
func (s *Snapshot) BeginsPaused() bool { return s.isPaused }
