package ledger

import (
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// MachineStatus says how far a machine's records are trusted.
type MachineStatus uint8

// The numeric values are part of the snapshot format.
const (
	// StatusSuspended means silent or never registered. Its ready records do not count, and its
	// grants keep their charges.
	StatusSuspended MachineStatus = iota
	// StatusAbsent means suspended for so long that its grants hold no service-level start limit.
	StatusAbsent
	// StatusUnheard means confirmed by an earlier leader only, or demoted because its view lags. Its ready records
	// count for discovery, so that neither a failover nor a full link changes an answer, but no grant rests on them.
	StatusUnheard
	// StatusHeard means confirmed by the present leader.
	StatusHeard
)

// IsConfirmed reports whether the machine's ready records count for discovery.
func (s MachineStatus) IsConfirmed() bool { return s >= StatusUnheard }

// Machine is the record of one machine.
type Machine struct {
	Status MachineStatus
	// IsUnaccounted means that the machine may hold grants of a lost ledger. It is charged as if all
	// its instances were starting (P2).
	IsUnaccounted bool
	// IsFenced means that an operator or the fence agent has attested that the machine is off, and no agent has registered since.
	IsFenced bool
	// MayBeLate means that only the fence agent has, so nobody has given the machine up.
	MayBeLate bool
	// WasFenced means that an unaccounted machine was fenced in the lost ledger. That may have ended, so it frees and permits nothing.
	WasFenced bool
	// StaysOff means that an operator has attested that a fenced machine will not power on. Its idle_watts are not charged.
	StaysOff bool
	// IsPresumedOff means that StaysOff rests only on the silence of a machine that lumen sync follows, and so implies no fence.
	IsPresumedOff bool
	// IsUnpowered means that a shared feed shows it to have lost power. Its grants stay open, and are not charged.
	IsUnpowered bool
	Owner       Owner
	// IsAtGate means that the normal scheduler has reached lumen gate in this boot, and so will in the next.
	// A machine with OwnerLumen does not report it.
	IsAtGate bool
	// GateSurge is charged for the starts that the normal scheduler may be making since GateCommands opened the gate.
	GateSurge region.Milliwatts
	// Registration is the index of the entry that registered the current agent, or of a later fence; 0 if
	// there is neither.
	Registration region.LedgerIndex
	// BootIndex is the first registration with BootID.
	BootIndex region.LedgerIndex
	// SuspensionIndex is the index of the entry that last suspended the machine.
	SuspensionIndex region.LedgerIndex
	Sequence        region.Sequence
	Nonce           region.Nonce
	BootID          region.BootID

	stopIndex   region.LedgerIndex // of the stop of the machine, its domain or the region that is in force, or 0
	rebootLoop  rebootLoop
	presentBoot contact
	// previousBoots are the last that were confirmed, newest first, and no two ended within outageWindow. A second cut while
	// the region boots would otherwise divide the evidence between two outages.
	previousBoots [2]contact
}

// mayBeBooting reports whether a machine has rebooted and has no owner yet, or has been silent since its last registration.
func (m *Machine) mayBeBooting() bool {
	return m.Owner == OwnerUndecided || m.IsFenced || !m.Status.IsConfirmed() && (m.Registration == 0 || m.Registration < m.SuspensionIndex)
}

// Confirmation says that a machine was heard after the entry at HeardIndex.
type Confirmation struct {
	Machine    region.MachineID
	HeardIndex region.LedgerIndex
}

// IsMachineGrantable reports whether a machine may get grants.
func (s *State) IsMachineGrantable(id region.MachineID) bool {
	return s.machines[id].Owner == OwnerLumen && s.isHeardSinceBoot(id)
}

// isHeardSinceBoot also requires that of every other confirmed machine, because a reboot may be the
// first sign of a wider outage.
func (s *State) isHeardSinceBoot(id region.MachineID) bool {
	machine := &s.machines[id]
	return machine.Status == StatusHeard && machine.BootIndex <= s.watermark
}

// AcceptsConfirmation reports whether a confirmation would change its machine's status.
func (s *State) AcceptsConfirmation(confirmation Confirmation) bool {
	machine := &s.machines[confirmation.Machine]
	return machine.Status != StatusHeard && machine.Registration != 0 &&
		confirmation.HeardIndex >= max(machine.SuspensionIndex, s.termIndex, s.watermark)
}

func (s *State) applyTermStart(term region.Term, start TermStart) {
	s.term, s.termIndex = term, s.index
	s.changes.TermStarted = true
	s.plans.discardStaged() // its leader is gone
	if start != TermStartCold {
		s.forgetHearing()
		return
	}
	for id := range s.machines {
		if s.machines[id].Status.IsConfirmed() {
			s.suspendMachine(region.MachineID(id))
		}
	}
}

func (s *State) applyDemotions(machines []region.MachineID) {
	for _, id := range machines {
		if s.machines[id].Status == StatusHeard {
			s.setMachineStatus(id, StatusUnheard)
		}
	}
}

func (s *State) applyWatermark(watermark region.LedgerIndex) {
	if watermark <= s.watermark || watermark >= s.index {
		return
	}
	for id := range s.machines {
		if bootIndex := s.machines[id].BootIndex; bootIndex > s.watermark && bootIndex <= watermark {
			s.changes.Grantable = append(s.changes.Grantable, region.MachineID(id))
		}
	}
	s.watermark = watermark
}

func (s *State) suspendMachine(id region.MachineID) {
	s.machines[id].SuspensionIndex = s.index
	if s.machines[id].Status.IsConfirmed() {
		s.changes.hasLoss = true
		s.noteSilence(&s.machines[id])
		s.setMachineStatus(id, StatusSuspended)
	}
}

// updateMachine changes the fields of a machine that account reads.
func (s *State) updateMachine(id region.MachineID, update func(*Machine)) {
	instances := s.plan.ListHostedInstances(id)
	column.Prefetch(s.instances, instances)
	column.Prefetch(s.plan.Instances, instances)
	for _, instance := range instances {
		s.account(instance, -1)
	}
	replacements := s.ListHostedReplacements(id)
	for _, replacement := range replacements {
		s.accountReplacement(replacement, -1)
	}
	update(&s.machines[id])
	for _, replacement := range replacements {
		s.accountReplacement(replacement, +1)
	}
	s.changes.Replacements = append(s.changes.Replacements, replacements...)
	for _, instance := range instances {
		s.account(instance, +1)
	}
}

func (s *State) setMachineStatus(id region.MachineID, status MachineStatus) {
	s.updateMachine(id, func(machine *Machine) { machine.Status = status })
	s.changes.Statuses = append(s.changes.Statuses, id)
	if s.ready.IsConfirmed(id) != status.IsConfirmed() {
		s.ready.SetConfirmed(id, status.IsConfirmed())
		s.changes.Confirmations = append(s.changes.Confirmations, id)
		s.changes.Assignments = append(s.changes.Assignments, id)
		if status.IsConfirmed() {
			s.restoreStops(id)
		}
	}
}
