package ledger

import (
	"errors"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// Owner says who may start instances on a machine in its present boot.
type Owner uint8

// The numeric values are part of the snapshot format. A machine that Lumen does not own gets no
// grant. It is charged run_watts for its declared instances, and their probes give ready records.
const (
	OwnerLumen Owner = iota
	// OwnerUndecided means rebooted since a handover. The machine's gate is closed.
	OwnerUndecided
	// OwnerScheduler means that the gate is open, so the region's normal scheduler may be running.
	OwnerScheduler
)

// IsStandby reports whether the region has been handed over, and not armed since.
func (s *State) IsStandby() bool { return s.isStandby }

// IsOutageSuspected reports whether, in standby, a machine has rebooted while half of all are silent
// or newly rebooted. The leader then proposes Batch.ArmsAfterOutage.
func (s *State) IsOutageSuspected() bool { return s.isOutageSuspected }

// IsOutageProven reports whether IsOutageSuspected would hold even if every silent machine were heard.
func (s *State) IsOutageProven() bool { return s.isOutageProven }

func (s *State) setStandby(isStandby bool) {
	s.changes.ModeChanged = s.changes.ModeChanged || s.isStandby != isStandby
	s.isStandby, s.isStandbyCarried = isStandby, false
}

// checkHandover guards the budgets: the normal scheduler starts all that is missing at once.
func (s *State) checkHandover(control *Control) error {
	if control.IsAutomatic {
		return s.CheckAutomaticHandover()
	}
	if s.isPaused {
		return errors.New("the region is paused, which would also hold the next recovery; run lumen resume first")
	}
	if control.IsForced {
		return nil
	}
	for id := range region.MachineID(len(s.machines)) {
		// A fenced machine is off, and settleOwners guards its gate after the boot.
		if machine := &s.machines[id]; machine.Owner == OwnerScheduler || machine.IsFenced {
			continue
		}
		if instance, exists := s.FindDuplicateBehindGate(id); exists {
			return fmt.Errorf("the normal scheduler could start %s on %s while it may still run elsewhere; apply its present placement, or pass --force",
				s.plan.FormatInstance(instance), s.plan.Machines[id].Name)
		}
	}
	if s.isStandby {
		return nil
	}
	if err := s.checkExcludedServices(); err != nil {
		return fmt.Errorf("%w; correct the manifest, or pass --force", err)
	}
	return s.CheckAdmittedServices()
}

// CheckAdmittedServices returns why the recovery of the services that Lumen may start has not ended.
func (s *State) CheckAdmittedServices() error {
	for _, id := range s.plan.Order {
		if !s.services[id].settled.ready {
			return fmt.Errorf("service %s is below min_ready; wait, or pass --force", s.plan.Services[id].Name)
		}
		if count := s.usage.serviceStarts[id]; count > 0 {
			return fmt.Errorf("service %s still has starts in progress (%d); wait, or pass --force", s.plan.Services[id].Name, count)
		}
	}
	return nil
}

// checkExcludedServices names a refused or blocked service, which an open gate would start without its dependencies (P1, P4).
func (s *State) checkExcludedServices() error {
	for id := range s.services {
		if service := &s.plan.Services[id]; s.HasRules(Version3) && service.Admission != plan.Admitted && len(service.Instances) > 0 && !s.services[id].settled.ready {
			return fmt.Errorf("service %s is refused or blocked, and below min_ready", service.Name)
		}
	}
	return nil
}

func (s *State) applyHandover(control *Control) {
	s.applyStart(&Control{Action: ActionStart, IncludesHandedOver: control.IncludesHandedOver})
	if !s.isStandby {
		s.downtime, s.provisionalHolds = downtimeRecords{}, nil
	}
	if control.IsAutomatic {
		s.automaticHandoverIndex = s.index
	} else {
		for id := range s.machines {
			s.setOwner(region.MachineID(id), OwnerScheduler)
		}
	}
	s.restoreMinReadies(s.index + 1)
	s.setStandby(true)
	s.hasHandedOver = s.HasRules(Version3)
	if s.HasRules(Version3) {
		s.withdrawExternalStops()
	}
}

// withdrawExternalStops keeps a failing stop_command from reaching the process that the normal scheduler starts next.
// An instance that is removed, or must not run beside its replacement, still has to end.
func (s *State) withdrawExternalStops() {
	for machine := range region.MachineID(len(s.machines)) {
		for _, stop := range s.ListStops(machine) {
			id := stop.Instance
			if !s.plan.IsDeclared(id) {
				continue
			}
			if service := s.plan.GetService(id); service.Type == manifest.TypeExternal && (service.Replace == manifest.ReplaceAlways || len(s.ListReplacementsOf(id)) == 0) {
				s.setHold(id, s.instances[id].Hold&^HoldStopping)
				s.changes.Assignments = append(s.changes.Assignments, machine)
			}
		}
	}
}

// showsEarlierHandover stands in for hasHandedOver in a ledger that has not recorded it.
func (s *State) showsEarlierHandover() bool {
	return s.hasHandedOver || s.isStandby || s.automaticHandoverIndex != 0 ||
		slices.ContainsFunc(s.machines, func(machine Machine) bool { return machine.Owner != OwnerLumen }) ||
		slices.ContainsFunc(s.events, func(event Event) bool { return event.Action == ActionHandover.String() })
}

func (s *State) applyAutomaticArm() {
	if s.suspectsOutage() {
		s.holdOutlivedDowntimes()
		s.setStandby(false)
		s.downtime = downtimeRecords{}
		s.recordEvent(Event{Action: ActionArm.String(), Target: target.Region.String(), Attribution: Attribution{
			Actor: SystemActor, Reason: "half of the machines are silent or newly rebooted",
		}})
	}
}

func (s *State) suspectsOutage() bool { return s.hasRebootAndHalfBelow(StatusUnheard) }

// judgeOutage updates what is derived from the statuses of all machines. An unheard machine is confirmed only by the arrival
// times of its heartbeats, which may have been delayed. That is enough to stay in standby, and too little to open a gate.
func (s *State) judgeOutage() {
	s.isOutageSuspected = s.suspectsOutage()
	s.isOutageProven = s.isOutageSuspected && s.hasRebootAndHalfBelow(0) // no status is below 0
	s.isOutagePossible = s.isOutageSuspected || !s.isVersion1Entry && s.hasRebootAndHalfBelow(StatusHeard)
}

func (s *State) hasRebootAndHalfBelow(liveStatus MachineStatus) bool {
	if !s.isStandby || s.undecidedCount == 0 {
		return false
	}
	counts := s.countAffectedMachines(liveStatus)
	return counts.rebooted > 0 && counts.isOutage()
}

// IsNewlyRebooted reports whether a machine has rebooted since the last handover, and its gate is still closed.
func (s *State) IsNewlyRebooted(id region.MachineID) bool {
	return s.machines[id].Owner == OwnerUndecided && s.machines[id].BootIndex > s.automaticHandoverIndex
}

// isHalfSilent reports whether half of the machines are silent or newly rebooted.
func (s *State) isHalfSilent() bool { return s.countAffectedMachines(StatusUnheard).isOutage() }

func (s *State) countAffectedMachines(liveStatus MachineStatus) (counts outageCounts) {
	for id := range region.MachineID(len(s.machines)) {
		s.countMachine(&counts, id, liveStatus)
	}
	return counts
}

// FindDomainOutages is isHalfSilent for each domain, over the machines that name it as theirs.
func (s *State) FindDomainOutages() []bool {
	counts := make([]outageCounts, len(s.plan.Domains))
	for id := range region.MachineID(len(s.machines)) {
		s.countMachine(&counts[s.plan.Machines[id].Domain], id, StatusUnheard)
	}
	return column.Map(counts, outageCounts.isOutage)
}

// outageCounts counts machines. An affected one is newly rebooted, or below the status that counts as live.
type outageCounts struct{ rebooted, affected, declared int }

func (s *State) countMachine(counts *outageCounts, id region.MachineID, liveStatus MachineStatus) {
	isRebooted := s.IsNewlyRebooted(id)
	if isRebooted {
		counts.rebooted++
	}
	if s.plan.Machines[id].IsRemoved {
		return
	}
	counts.declared++
	if isRebooted || s.machines[id].Status < liveStatus {
		counts.affected++
	}
}

// isOutage needs two machines: one reboot is half of two, and still no outage.
func (c outageCounts) isOutage() bool {
	return 2*c.affected >= c.declared && c.affected >= min(2, c.declared)
}

// settleOwners decides the owner of each rebooted machine, as far as that is possible. In standby
// its gate opens only once the other machines have been heard since the reboot.
func (s *State) settleOwners() {
	s.judgeOutage()
	opensAtOnce := s.isStandby && !s.HasAutomaticHandover()
	if s.undecidedCount == 0 || s.isOutagePossible || !opensAtOnce && !s.changes.ModeChanged {
		return
	}
	for i := range s.machines {
		if id := region.MachineID(i); opensAtOnce && s.machines[id].Owner == OwnerUndecided && s.isHeardSinceBoot(id) && !s.hasDuplicateBehindGate(id) {
			s.setOwner(id, OwnerScheduler)
		} else {
			s.claimMachineAtGate(id)
		}
	}
}

func (s *State) claimMachineAtGate(id region.MachineID) {
	if machine := &s.machines[id]; !s.isStandby && machine.Owner == OwnerUndecided && machine.IsAtGate {
		s.setOwner(id, OwnerLumen)
	}
}

// registerOwner is the part of a registration that concerns the handover.
func (s *State) registerOwner(registration *Registration, rebooted bool) {
	machine := &s.machines[registration.Machine]
	s.setAtGate(registration.Machine, machine.IsAtGate && !rebooted)
	if registration.HasPassedGate { // only a recovered ledger does not know
		s.setOwner(registration.Machine, OwnerScheduler)
	} else if rebooted && (s.isStandby || machine.Owner == OwnerScheduler) {
		s.setOwner(registration.Machine, OwnerUndecided)
	}
}

func (s *State) setOwner(id region.MachineID, owner Owner) {
	if s.machines[id].Owner == owner {
		return
	}
	for _, instance := range s.plan.Machines[id].Instances {
		if record := s.instances[instance]; owner == OwnerLumen && record.Phase == region.PhaseObserved {
			s.setInstance(instance, Instance{Generation: record.Generation})
		}
	}
	s.countUndecided(id, -1)
	s.updateDeclaredCharges(id, func(machine *Machine) { machine.Owner = owner })
	s.countUndecided(id, +1)
	s.changes.Assignments = append(s.changes.Assignments, id)
	s.changes.Grantable = append(s.changes.Grantable, id)
}

func (s *State) setAtGate(id region.MachineID, isAtGate bool) {
	if s.machines[id].IsAtGate != isAtGate {
		s.updateDeclaredCharges(id, func(machine *Machine) { machine.IsAtGate = isAtGate })
	}
}

// updateDeclaredCharges is updateMachine for the fields that only chargeDeclared reads.
func (s *State) updateDeclaredCharges(id region.MachineID, update func(*Machine)) {
	for _, instance := range s.plan.Machines[id].Instances {
		s.chargeDeclared(id, instance, -1)
	}
	update(&s.machines[id])
	for _, instance := range s.plan.Machines[id].Instances {
		s.chargeDeclared(id, instance, +1)
	}
}

// applyObservation takes the probe result of an instance that Lumen did not start. It may replace
// the report of an exit, so it also closes the grant that it names.
func (s *State) applyObservation(machine region.MachineID, item region.InstanceState) {
	if item.Instance.IsReplacement() { // no other scheduler starts one
		return
	}
	instance := s.instances[item.Instance]
	staysCompleted := instance.Phase == region.PhaseCompleted && (!s.HasRules(Version3) || !s.CanProbe(item.Instance))
	if s.IsOwnedByLumen(machine, item.Instance) || staysCompleted || s.plan.Instances[item.Instance].IsRemoved ||
		instance.Phase.IsOpen() && instance.Generation != item.Generation {
		return
	}
	instance = Instance{Generation: instance.Generation}
	if item.Phase == region.PhaseObserved {
		instance.Phase = region.PhaseObserved
	}
	s.setInstance(item.Instance, instance)
}

func (s *State) countUndecided(id region.MachineID, sign int) {
	if s.machines[id].Owner == OwnerUndecided {
		s.undecidedCount += sign
	}
}

// mayRunWithoutGrant reports whether another scheduler may be running an instance of the machine.
func (s *State) mayRunWithoutGrant(machine region.MachineID, id region.InstanceID) bool {
	return !s.IsOwnedByLumen(machine, id) && !s.IsInstanceFenced(id) && !s.instances[id].Phase.IsOpen()
}

// MayLackGate reports whether the normal scheduler has had the machine, and is not known to wait at lumen gate there.
func (m *Machine) MayLackGate() bool { return m.Owner != OwnerLumen && !m.IsAtGate }

// mayStartAtBoot reports whether the normal scheduler may start a declared instance as soon as its machine has power,
// before the agent registers. Evidence that the machine was off says nothing about such an instance (P2, P3).
func (s *State) mayStartAtBoot(id region.InstanceID) bool {
	return s.machines[s.plan.Instances[id].Machine].MayLackGate() && !s.IsGated(id)
}

// IsInstanceFenced reports whether the fence of its machine shows that a declared instance has no process.
// Only an operator can attest that for one with mayStartAtBoot.
func (s *State) IsInstanceFenced(id region.InstanceID) bool {
	machine := &s.machines[s.plan.Instances[id].Machine]
	return machine.IsFenced && (!machine.MayBeLate || !s.mayStartAtBoot(id))
}

// isChargedAsDeclared reports whether an instance of the machine is charged its run_watts in place of a grant's watts.
func (s *State) isChargedAsDeclared(machine region.MachineID, id region.InstanceID) bool {
	if s.machines[machine].IsUnpowered {
		return s.mayStartAtBoot(id) && !s.plan.Instances[id].IsRemoved
	}
	return s.mayRunWithoutGrant(machine, id) && !s.plan.Instances[id].IsRemoved
}

// chargeDeclared is the part of account that depends on the machine's owner.
func (s *State) chargeDeclared(machine region.MachineID, id region.InstanceID, sign int32) {
	if s.isChargedAsDeclared(machine, id) {
		s.usage.charge(machine, s.plan.GetService(id).GetSteadyWatts()*region.Milliwatts(sign))
	}
}
