package ledger

import (
	"cmp"
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// TermStart marks the first batch of a leader.
type TermStart uint8

// The numeric values are part of the entry format.
const (
	TermContinued TermStart = iota
	// TermStartWarm follows a failover: no grant rests on a machine until it is heard again.
	TermStartWarm
	// TermStartCold follows a gap in leadership that may hide a power cut: it suspends every machine.
	TermStartCold
)

// Batch is the content of one entry. Its fields are applied in order, and every command in it is
// idempotent. All IDs are within the plan, except those of reported instances.
type Batch struct {
	Time          time.Duration // the ledger time of the proposal; see State.Time
	TermStart     TermStart
	Registrations []Registration
	Reports       []Report
	Suspensions   []region.MachineID
	Absences      []region.MachineID // suspended machines that become StatusAbsent
	Demotions     []region.MachineID // heard machines that become StatusUnheard
	Watermark     region.LedgerIndex
	Confirmations []Confirmation
	Controls      []Control
	PowerEvidence PowerEvidence
	TrustChanges  []TrustChange
	SyncUpdates   []SyncUpdate
	// ArmsAfterOutage ends standby if State.IsOutageSuspected still holds.
	ArmsAfterOutage bool
	Gates           GateCommands
	// HoldDelay, if not 0, reviews the downtimes in standby and holds the instances that have been down for so long.
	HoldDelay time.Duration
	// MaxSilence accompanies HoldDelay: the leader has heard every confirmed machine within this time.
	MaxSilence    time.Duration
	Generation    region.Generation // raises the generation to this value
	Durations     []StartDuration
	Windows       []Window
	FailureResets []region.InstanceID // their counts of failed attempts become 0
	ObservedEdges []ObservedEdge
	DroppedEdges  []ServicePair // observed edges that an instance has become ready without
	Excuses       []Excuse
	Waivers       []Waiver
	LocalWaivers  []LocalWaiver
	Replacements  ReplacementCommands
	Wave          Wave
	Preparations  []region.InstanceID // the instances to prepare, in the generation of Wave
	Preemptions   []Preemption

	AdvisoryPreemptions []AdvisoryPreemption

	PlanChunk      *PlanChunk
	PlanActivation *PlanActivation
	Version        Version // 0 stands for LatestVersion

	hasNoData bool // the entry is Raft's own, and has no version
}

func (b *Batch) getVersion() Version { return cmp.Or(b.Version, LatestVersion) }

// IsEmpty reports whether the batch has no command.
func (b *Batch) IsEmpty() bool {
	commandCount := b.Replacements.count() + len(b.Registrations) + len(b.Reports) + len(b.Suspensions) + len(b.Absences) + len(b.Demotions) + len(b.FailureResets) +
		len(b.Confirmations) + len(b.Controls) + len(b.TrustChanges) + len(b.Durations) + len(b.Waivers) + len(b.Wave.Instances) + len(b.Preemptions) +
		len(b.LocalWaivers) + len(b.Preparations) + b.PowerEvidence.count() + b.Gates.count() + len(b.SyncUpdates) +
		len(b.ObservedEdges) + len(b.DroppedEdges) + len(b.Windows) + len(b.Excuses) + len(b.AdvisoryPreemptions)
	return commandCount == 0 && b.TermStart == TermContinued && b.Watermark == 0 && b.Generation == 0 && !b.ArmsAfterOutage && b.HoldDelay == 0 &&
		b.PlanChunk == nil && b.PlanActivation == nil
}

// Changes lists what one entry changed. An ID may repeat within a list.
type Changes struct {
	Instances        []region.InstanceID // its record changed
	Records          []region.InstanceID // its ready record was added or withdrawn
	Replacements     []region.InstanceID // it was created or removed, or its record or its machine changed; no list above has one
	Preparations     []region.InstanceID // its preparation opened or closed, or a reboot reset it
	Statuses         []region.MachineID  // its status changed
	Confirmations    []region.MachineID  // it became confirmed or suspended
	Grantable        []region.MachineID  // it met one of the conditions of IsMachineGrantable
	Assignments      []region.MachineID  // its registration or confirmation changed, or it got a grant
	Reports          []region.MachineID  // a report of it was applied
	Services         []region.ServiceID  // it became or stopped being ready or failed
	MinReadies       []region.ServiceID  // its min_ready was lowered or restored, other than by a plan change
	Waivers          []plan.EdgeID
	ObservedEdges    []ObservedEdge // it was added, or recorded again
	DroppedEdges     []ServicePair  // other than by a plan change
	Rejected         []RejectedGrant
	Preempted        []region.Grant      // the victims of the preemptions that took effect
	Evicted          []region.Grant      // of the replacements that were told to stop for a declared instance
	EarlyExits       []region.Grant      // it closed with PhaseExitedEarly
	Fences           []region.MachineID  // it was fenced, or its fence was lifted
	Unpowered        []region.MachineID  // its IsUnpowered changed
	StayOffs         []region.MachineID  // its StaysOff changed
	DowntimeHolds    []region.InstanceID // its HoldDowntime began or ended
	Controls         []Control           // those that took effect
	OpenedGates      []OpenedGate        // by GateCommands only
	Events           []Event
	ModeChanged      bool // a pause or standby began or ended
	TermStarted      bool
	BudgetChanged    bool
	GenerationRaised bool
	// Windows has the records that were stored or removed.
	Windows []Window
	// ReplacementGrantCount is the number of ReplacementCommands.Grants that took effect.
	ReplacementGrantCount int
	// UnplannedCallersChanged is set if those of any machine have.
	UnplannedCallersChanged bool
	// PlanChanged outdates all that is derived from the plan. The lists above then omit what the activation changed.
	PlanChanged bool
	Reused      plan.ReusedRows
	PlanRefusal error // why a PlanActivation had no effect

	AdvisoryPreemptions []AdvisoryPreemption // with the victims for which they took effect
	Excuses             []AppliedExcuse
	InferencesChanged   bool // State.DisabledInferences did

	hasReboot bool // a machine registered with a new boot ID
	hasLoss   bool // a confirmed machine was suspended
	// hasReachedOrder is set if noteReachedOrder has added one.
	hasReachedOrder bool
}

func (c *Changes) reset() {
	*c = Changes{
		Instances: c.Instances[:0], Records: c.Records[:0], Statuses: c.Statuses[:0], Confirmations: c.Confirmations[:0],
		Grantable: c.Grantable[:0], Assignments: c.Assignments[:0], Services: c.Services[:0], Waivers: c.Waivers[:0],
		Rejected: c.Rejected[:0], Reports: c.Reports[:0], Replacements: c.Replacements[:0], Preparations: c.Preparations[:0],
	}
}

// Apply applies the committed entry at index. The result is valid until the next call.
func (s *State) Apply(index region.LedgerIndex, term region.Term, batch *Batch) *Changes {
	if index <= s.index {
		panic(fmt.Sprintf("apply ledger index %d after index %d", index, s.index))
	}
	s.index, s.isVersion1Entry = index, batch.Version == Version1
	s.changes.reset()
	s.applyVersion(batch)
	s.applyTime(batch)

	if batch.TermStart != TermContinued {
		s.applyTermStart(term, batch.TermStart)
	}
	s.applyMachineCommands(batch)
	s.restoreMinReadies(s.RecoveryStart().Index)
	for _, id := range batch.FailureResets {
		s.resetFailures(id)
	}
	s.settleServices()
	s.applyDecisions(batch)
	s.settleServices()
	if batch.PlanChunk != nil {
		s.plans.applyChunk(batch.PlanChunk)
	}
	if batch.PlanActivation != nil {
		s.applyActivation(batch.PlanActivation)
	}
	return &s.changes
}

func (s *State) applyMachineCommands(batch *Batch) {
	for i := range batch.Registrations {
		s.applyRegistration(&batch.Registrations[i])
	}
	s.applyReports(batch.Reports)
	for _, machine := range batch.Suspensions {
		s.suspendMachine(machine)
	}
	s.followOutages(batch)
	for _, machine := range batch.Absences {
		if s.machines[machine].Status == StatusSuspended {
			s.setMachineStatus(machine, StatusAbsent)
		}
	}
	s.applyDemotions(batch.Demotions)
	s.applyWatermark(batch.Watermark)
	s.applyConfirmations(batch.Confirmations)
}

func (s *State) applyDecisions(batch *Batch) {
	for i := range batch.Controls {
		s.applyControl(&batch.Controls[i])
	}
	s.applyPowerEvidence(&batch.PowerEvidence)
	if len(s.changes.Fences) > 0 || s.HasRules(Version4) && len(batch.PowerEvidence.FeedOutages) > 0 {
		s.expireStops()
	}
	for _, change := range batch.TrustChanges {
		s.applyTrustChange(change)
	}
	for _, update := range batch.SyncUpdates {
		s.applySyncUpdate(update)
	}
	if batch.ArmsAfterOutage {
		s.applyAutomaticArm()
	}
	s.settleOwners()
	s.applyGateCommands(batch.Gates)
	s.followDowntimes(batch)
	s.releaseTakeovers()
	s.advanceStops()
	if batch.Generation > s.generation {
		s.generation = batch.Generation
		s.changes.GenerationRaised = true
	}
	s.durations = s.durations.addRecords(batch.Durations)
	s.applyWindows(batch.Windows)
	s.applyObservedEdges(batch.ObservedEdges, batch.DroppedEdges)
	for _, excuse := range batch.Excuses {
		s.applyExcuse(excuse)
		s.settleServices() // the service may no longer be failed, which ends the cause of a waiver
	}
	for _, waiver := range batch.Waivers {
		if s.AcceptsWaiver(waiver) {
			s.setWaiver(waiver.Edge, waiver.Cause)
		}
	}
	for _, waiver := range batch.LocalWaivers {
		s.applyLocalWaiver(waiver)
	}
	s.applyReplacementCommands(batch.Replacements, batch.Wave.Generation)
	s.applyWave(batch.Wave)
	s.applyPreparations(batch.Preparations, batch.Wave.Generation)
	s.applyPreemptions(batch.Preemptions)
	for _, preemption := range batch.AdvisoryPreemptions {
		s.applyAdvisoryPreemption(preemption)
	}
}
