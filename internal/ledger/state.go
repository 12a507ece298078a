// Package ledger is the replicated state machine. It checks every grant against dependencies,
// budgets, start limits and the generation when it applies an entry (P1 to P3), so a wrong or
// outdated proposal costs time and never safety. It is deterministic and does no I/O.
package ledger

import (
	"weak"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

// State is the ledger after some entry. It is not safe for concurrent use.
type State struct {
	plan       *plan.Plan
	localEdges [][]plan.EdgeID
	records

	// The remaining fields are derived from records.
	usage           usage
	ready           *readyset.Set
	services        []serviceState
	touchedServices []region.ServiceID
	changes         Changes
	isVersion1Entry bool // as in the Batch that is being applied

	stops stopOrder

	stopGraph *stopGraph // nil until a stop needs it

	stoppingCounts    []int32 // by machine
	preemptingCount   int     // of the instances with HoldPreempting
	undecidedCount    int     // of the machines with OwnerUndecided
	gateSurgeCount    int     // of the machines with a GateSurge
	isOutageSuspected bool
	isOutageProven    bool
	isOutagePossible  bool // see judgeOutage
	downtimeHoldCount int  // of the declared instances with HoldDowntime

	advisoryPreemptionCount int // of the instances with an AdvisoryPreemption

	replacementIndex replacementIndex
	unaccountedCount int // of the machines with IsUnaccounted
	unrevokedCount   int // of the machines that can register

	getSuccessor func() *Successor // optional
	sharedCopy   weak.Pointer[State]
}

// records is the part of State that a snapshot stores.
type records struct {
	version    Version
	index      region.LedgerIndex
	term       region.Term
	termIndex  region.LedgerIndex
	watermark  region.LedgerIndex
	generation region.Generation
	instances  []Instance
	machines   []Machine
	budgets    []region.Milliwatts
	waivers    []WaiverCause
	durations  durationTable
	windows    []Window // by ascending key; never modified, so copies may share it
	chronology chronology
	trust      pki.Trust
	sync       SyncRecord
	events     []Event // only ever appended to, so copies may share it
	isPaused   bool
	isStandby  bool
	plans      planRecords
	downtime   downtimeRecords
	takeovers  []region.InstanceID // those with HoldPredecessor; never modified, so copies may share it

	provisionalHolds []region.InstanceID // sorted: the downtime holds that excuseShutdown ends; never modified, so copies may share it

	lacksSourceQuorum bool // see NoteSourceCount

	automaticHandoverIndex region.LedgerIndex // of the latest
	disabledInferences     Inferences

	stopRecords      stopRecords
	recentWaivers    []edgeKey // sorted: what operators have waived since the latest outage; never modified, so copies may share it
	formerWaivers    []edgeKey // the recentWaivers of chronology.formerOutage
	waivedMachines   waivedMachines
	observedEdges    observedEdges
	archivedRequests []archivedRequest // only ever appended to, so copies may share it
	isStandbyCarried bool              // standby is that of a lost ledger, which may have ended it later
	hasHandedOver    bool              // so the region has a normal scheduler; false before Version3

	unplannedCallers map[region.MachineID][]UnplannedCaller

	unreadyRestarts map[region.ServiceID]unreadyRestart

	replacements map[region.InstanceID]replacement
	preparations preparationRecords
	lowered      map[region.ServiceID]loweredMinReady // never modified, so copies may share it
}

// Instance is the record of one instance.
type Instance struct {
	Generation region.Generation // of its latest grant; 0 if it never had one
	Failures   uint16            // failed attempts in a row in this boot
	Phase      region.Phase      // never PhaseAdopted, PhaseExited, PhaseReturned or PhaseUnobserved
	Hold       Hold
	AttemptRecord
}

// AttemptRecord is what evidence has done to the attempts of an instance in this boot.
type AttemptRecord struct {
	ExcusedCount       uint16           // the failed attempts that an Excuse has removed
	PreemptionCount    uint8            // of its advisory preemptions
	AdvisoryPreemption PreemptionReason // of the present start, or 0
}

// NewState returns the empty ledger of a plan.
func NewState(compiled *plan.Plan) *State {
	initial := records{
		generation:   1,
		replacements: map[region.InstanceID]replacement{},
		preparations: preparationRecords{}.copyForPlan(compiled),
		instances:    make([]Instance, len(compiled.Instances)),
		machines:     make([]Machine, len(compiled.Machines)),
		budgets:      make([]region.Milliwatts, len(compiled.Domains)),
		waivers:      make([]WaiverCause, len(compiled.Edges)),
	}
	for id := range compiled.Domains {
		initial.budgets[id] = compiled.Domains[id].Budget
	}
	return deriveState(compiled, initial)
}

func deriveState(compiled *plan.Plan, stored records) *State {
	s := &State{
		plan:       compiled,
		localEdges: listLocalEdges(compiled),
		records:    stored,
		usage:      newUsage(compiled),
		ready:      readyset.NewSet(compiled),
		services:   make([]serviceState, len(compiled.Services)),

		stops:          stopOrder{pendingCounts: make([]int32, len(compiled.Services))},
		stoppingCounts: make([]int32, len(compiled.Machines)),

		replacementIndex: replacementIndex{map[region.MachineID][]region.InstanceID{}, map[region.ServiceID][]region.InstanceID{}},
	}
	for id := range s.machines {
		s.deriveMachine(region.MachineID(id))
	}
	for id := range s.instances {
		if id%instancesPerPrefetch == 0 {
			s.prefetchOwners(id)
		}
		s.deriveInstance(region.InstanceID(id))
	}
	s.deriveReplacements(+1)
	for _, id := range s.ListLoweredServices() {
		s.deriveMinReady(id)
	}
	s.settleServices()
	s.judgeOutage()
	return s
}

func (s *State) deriveMachine(id region.MachineID) {
	s.accountMachine(id, +1)
	s.ready.SetConfirmed(id, s.machines[id].Status.IsConfirmed() && !s.machines[id].IsUnaccounted)
}

func (s *State) deriveInstance(id region.InstanceID) {
	s.account(id, +1)
	s.ready.SetRecorded(id, s.mayBeReady(id))
}

// accountMachine is account for the counters that do not depend on the records of the machine's instances.
func (s *State) accountMachine(id region.MachineID, sign int) {
	s.accountGateSurge(id, sign)
	if s.machines[id].StaysOff {
		s.usage.freeIdleWatts(id, sign)
	}
	s.countUndecided(id, sign)
	if !s.plan.IsRevoked(id) {
		s.unrevokedCount += sign
	}
	if s.machines[id].IsUnaccounted {
		s.unaccountedCount += sign
		s.chargeWorstCase(id, region.Milliwatts(sign))
	}
}

// Plan returns the active plan.
func (s *State) Plan() *plan.Plan { return s.plan }

// Index returns the index of the last applied entry.
func (s *State) Index() region.LedgerIndex { return s.index }

// Term returns the term of the last leader whose first batch was applied.
func (s *State) Term() region.Term { return s.term }

// TermIndex returns the index of that leader's first batch.
func (s *State) TermIndex() region.LedgerIndex { return s.termIndex }

// Watermark returns an index that every confirmed machine has been heard after.
func (s *State) Watermark() region.LedgerIndex { return s.watermark }

// Generation returns the generation of new grants.
func (s *State) Generation() region.Generation { return s.generation }

// ReadySet returns the ready records. The caller must not modify them.
func (s *State) ReadySet() *readyset.Set { return s.ready }

// GetInstance returns the record of an instance or a replacement. That of an unknown replacement is the zero value.
func (s *State) GetInstance(id region.InstanceID) Instance {
	if id.IsReplacement() {
		return s.replacements[id].Instance
	}
	return s.instances[id]
}

// GetMachine returns the record of a machine. The caller must not modify it.
func (s *State) GetMachine(id region.MachineID) *Machine { return &s.machines[id] }

// setInstance replaces the record of an instance and updates all that is derived from it.
func (s *State) setInstance(id region.InstanceID, updated Instance) {
	if updated.Phase != region.PhaseStarting {
		updated.AdvisoryPreemption = 0
	}
	if id.IsReplacement() {
		updated.Hold = updated.Hold&^HoldCaller | s.replacements[id].Hold&HoldCaller
		s.setReplacement(id, updated)
		return
	}
	previous := s.instances[id]
	const keptHolds = lastingHolds | HoldCaller | HoldRemovalStop
	updated.Hold = updated.Hold&^keptHolds | previous.Hold&keptHolds
	if s.HasRules(Version3) { // only releaseInstance ends a stop order
		updated.Hold |= previous.Hold & HoldGrants
	}
	if previous == updated {
		return
	}
	s.account(id, -1)
	s.instances[id] = updated
	s.account(id, +1)
	if previous.Phase != updated.Phase {
		s.skipPreparation(id)
		s.setStopFlag(&s.stopRecords.awaitsBootGrant, id, false)
	}

	if placement := s.plan.Instances[id]; placement.IsRemoved { // it may have released a port, a start limit or power
		s.changes.Grantable = append(s.changes.Grantable, placement.Machine)
		if !updated.Phase.IsOpen() && s.stopRecords.getIndex(id) == transferredOrder {
			s.releaseInstance(id)
		}
		return
	}
	s.changes.Instances = append(s.changes.Instances, id)
	if previous.Phase.IsReady() != updated.Phase.IsReady() {
		s.ready.SetRecorded(id, updated.Phase.IsReady())
		s.changes.Records = append(s.changes.Records, id)
	}
	if previous.Phase.IsOpen() && !updated.Phase.IsOpen() {
		s.expireWaiversOfDependent(s.plan.Instances[id].Service, s.plan.Instances[id].Machine)
	}
}

// account adds (sign +1) or removes (sign -1) the share of an instance in every derived counter.
func (s *State) account(id region.InstanceID, sign int32) {
	instance := s.instances[id]
	placement := s.plan.Instances[id]
	machine := &s.machines[placement.Machine]
	s.chargeDeclared(placement.Machine, id, sign)
	s.accountPreparation(id, sign)
	s.accountAdvisoryPreemption(instance, sign)
	if instance.Hold != 0 {
		s.accountHold(placement, instance, sign)
	}
	if instance.Phase != region.PhaseIdle || instance.Failures > 0 {
		if machine.IsUnpowered {
			s.usage.addStarts(placement, instance.Phase, machine.Status, sign)
		} else {
			s.usage.add(placement, instance.Phase, machine.Status, sign)
			s.accountFormerCharge(id, sign)
			s.accountCarriedGrant(placement.Machine, id, sign)
		}
		if !placement.IsRemoved {
			s.touchService(placement.Service).add(instance, s.plan.Services[placement.Service].MaxAttempts, machine.Status, sign)
		}
	}
}
