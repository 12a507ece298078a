// Package history defines the record of a run that lumen verify checks.
package history

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Kind says what an Event records, and so which of its fields are set.
type Kind uint8

// "Instance" below stands for Machine, Service, Index and Generation.
const (
	// What the processes did. These never come from the ledger.

	ProcessStart   Kind = iota + 1 // instance
	ProcessReady                   // instance; repeats after ProcessUnready; a oneshot's precedes its exit
	ProcessUnready                 // instance: a ready process fails its probes
	ProcessWarm                    // instance: the warmup ended; only where warmup is set
	ProcessExit                    // instance, for any cause, a power cut included

	// What the environment did.

	MachineBoot     // Machine
	MachinePowerOff // Machine; follows the ProcessExit of each of its processes
	AgentFaultBegin // Machine, Detail (the action): the agent is killed, paused or isolated
	AgentFaultEnd   // Machine, Detail
	NodeFaultBegin  // Node, Detail (the action): the ledger node is killed, paused or isolated
	NodeFaultEnd    // Node, Detail
	BudgetRequested // Domain, Budget: the operator call was sent
	BudgetCommitted // Domain, Budget, LedgerIndex: the operator call returned
	BreakerTrip     // Domain, Budget (the rating), Detail
	UnexpectedExit  // Node if nonzero, else Machine; Detail: a Lumen process ended without a fault

	// What agents sent and got back. Sends are recorded before they leave.

	RegistrationSent     // Machine, Nonce; one ReportSent with Sequence 0 follows per inventory item
	RegistrationAccepted // Machine, Nonce, LedgerIndex (the registration)
	GrantReceived        // instance, Nonce, LedgerIndex (of the view that first showed it)
	ReportSent           // instance, Nonce, Phase, Sequence; recorded once, not for each retry
	ReportAcknowledged   // Machine, Nonce, LedgerIndex: all reports up to Sequence are committed

	// What discovery clients sent and got back. Time is the receive time.

	LookupCompleted // Machine (the agent that was asked), Service, Lookup, and the Generation of a drill's instance that asks

	// What ledger nodes applied. Every node records each entry, also when it replays its log.

	EntryApplied     // Node, LedgerIndex, Digest (of the entry's data), Sequence (its term; 0 in an older history)
	MachineSuspended // Node, LedgerIndex, Machine: its ready records stop counting
	MachineConfirmed // Node, LedgerIndex, Machine: its ready records count

	// Operators' controls.

	// Node, LedgerIndex, Detail (the action). set_budget adds Domain and Budget; waive adds Service and,
	// as Digest, its dependency; fence has one event for each Machine.
	ControlApplied
	StopReceived // instance, Nonce: the agent is about to end the process on the ledger's order

	// What the normal scheduler did after a handover.

	ForeignStart // Machine, Service, Index: a process of it is ready
	ForeignExit  // Machine, Service, Index

	// What only a report reads.

	OperatorEvent // Node, LedgerIndex, Detail (a client.Event in JSON)

	// PlanActivated has Node, LedgerIndex, Generation (the plan's first) and, as Detail, a Declaration. A
	// node records the encoded plan there, which its rehearsal converts.
	PlanActivated

	// Only in the record of one ledger node, where it orders that record against those of the agents.

	ReportApplied // Machine, Nonce, Sequence: the next EntryApplied includes that report, or with 0 the registration

	// MessageDelayed says that a simulated network has delivered, or may now deliver, a heartbeat late.
	MessageDelayed

	// What the prepare commands did. These never come from the ledger.

	PreparationStart // instance
	PreparationExit  // instance, however it ends, a power cut included

	// What follows from a scenario's true dependencies, capacities and watts. None breaks a promise.

	DependencyLookup // instance and, as Digest, the service that it asks its simulated agent for
	CollapseBegin    // Service
	CollapseEnd      // Service
	ThermalTrip      // Domain, Budget (the rating), Detail; a power cut follows
	RatingChanged    // Domain, Budget (the rating)
	DomainPowerOff   // Domain, or region.NoDomain for the region; only where breakers are thermal
	DomainPowerOn    // the same; it ends one DomainPowerOff

	// What the ledger has stored about undeclared dependencies and overloads. Each ledger node records these.

	EdgeObserved  // LedgerIndex, Service, its dependency as Digest, and the evidence as Detail
	EdgeDropped   // the same, without Detail
	WindowChanged // LedgerIndex, Service, and a Window as Detail
)

// IsInference reports whether the kind is a change of an observed edge or a window.
func (k Kind) IsInference() bool { return k == EdgeObserved || k == EdgeDropped || k == WindowChanged }

// IsPreparation reports whether the kind is an event of a prepare command.
func (k Kind) IsPreparation() bool { return k == PreparationStart || k == PreparationExit }

// PreemptionDetail is the Detail of the ControlApplied and the StopReceived of a preemption. Both name the instance.
const PreemptionDetail = "preempt"

// These Details of ControlApplied name an instance and its grant: the ledger has recorded an advisory preemption, or has excused
// as many failed attempts as Digest says.
const DetailOverloadPreemption, DetailYieldPreemption, DetailExcuse = "preempt_overload", "preempt_yield", "excuse"

// DetailAdvisoryPreemption is the Detail of the StopReceived of an advisory preemption, which the supervisor may yet decline.
const DetailAdvisoryPreemption = "preempt_advisory"

// DetailShedding is the Detail of the StopReceived of an instance that is stopped to shed load.
const DetailShedding = "shed"

// DetailEviction marks the ControlApplied event of a replacement that is stopped because it conflicts with a later plan.
const DetailEviction = "evict"

// These Details of ControlApplied add Machine, Service and Index: the instance went down in standby
// and is held, or is no longer.
const DetailHold, DetailRelease = "hold", "release"

// These Details of ControlApplied add Machine: the fence agent has read it as off; its idle_watts are no longer charged, or are again.
const DetailAutomaticFence, DetailStayOff, DetailAllowOn = "automatic_fence", "stay_off", "allow_on"

// DetailOpenGate is the Detail of a ControlApplied that adds Machine: Lumen has opened its gate within the budgets.
const DetailOpenGate = "open_gate"

// DetailMinReady is the Detail of a ControlApplied that adds Service and, as Digest, the min_ready that now holds for it.
const DetailMinReady = "min_ready"

// Event is one observation. IDs are those of the run's manifest, which each Declaration extends. The Index of a
// replacement is a region.NewReplacementOrdinal.
type Event struct {
	Time        clock.Instant
	Kind        Kind
	Phase       region.Phase
	Machine     region.MachineID
	Service     region.ServiceID
	Index       region.InstanceIndex
	Generation  region.Generation
	Domain      region.DomainID
	Node        region.NodeID
	Nonce       region.Nonce
	Sequence    region.Sequence
	LedgerIndex region.LedgerIndex
	Digest      uint64
	Budget      region.Milliwatts
	Detail      string
	Lookup      *Lookup
	// Delay is how much Time was raised to keep the record in causal order. The event's own time is that much earlier.
	Delay time.Duration
}

// IsStayOffChange reports whether the event begins or ends the attestation that its Machine stays off.
func (e *Event) IsStayOffChange() bool {
	return e.Kind == ControlApplied && (e.Detail == DetailStayOff || e.Detail == DetailAllowOn)
}

// Lookup is one discovery request and its result.
type Lookup struct {
	SendTime clock.Instant
	// Answered is false after a refusal, a timeout or a connection error. The remaining fields
	// are then unset.
	Answered    bool
	LedgerIndex region.LedgerIndex
	Age         time.Duration
	ReadyCount  int
	Instances   []region.InstanceIndex // all ready instances if there are ReadyCount, else a subset
}

// Recorder receives events. A nil Recorder discards them.
type Recorder func(Event)

// Record passes event to the recorder, if there is one.
func (r Recorder) Record(event Event) {
	if r != nil {
		r(event)
	}
}
