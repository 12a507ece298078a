// Package protocol defines the messages between agents, relays and ledger nodes.
//
// Messages carry state, not events: each one replaces all earlier ones from its sender. The
// network may therefore drop, repeat, delay or reorder them, and a queue holds only the newest.
package protocol

import (
	"iter"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan"
)

// Heartbeat is the state of one machine. Report.Registration is 0 until its agent has registered.
type Heartbeat struct {
	ledger.Report
	// ViewIndex is the ledger index that the agent had reached when it was in this state.
	ViewIndex region.LedgerIndex
	// Age is how long buffers and a relay are known to have held the heartbeat.
	Age time.Duration
	// StagedVersion is that of a plan which the agent holds and its view has not reached, or 0.
	StagedVersion plan.Version
	// HasLaunchBacklog says that the agent needs over a second to launch the grants that it holds.
	HasLaunchBacklog bool
	// Lookups is the machine's present evidence of undeclared dependencies. It is never modified. A relay of b72c9077 drops it.
	Lookups []region.Lookup
}

// Probe identifies the moment at which one process sent a Request.
type Probe struct {
	Nonce    region.Nonce
	SendTime clock.Instant // on the sender's clock; nobody else interprets it
}

// ViewSource says under which condition the recipient of a request serves the sender's view.
type ViewSource uint8

// The numeric values are part of the wire format.
const (
	// ViewFromLeader is served by a relay or the leader. A follower replies that it is unavailable.
	ViewFromLeader ViewSource = iota
	// ViewFromAnyNode is served in packed deltas.
	ViewFromAnyNode
	// ViewFromElsewhere asks only for acknowledgements, and for updates with OmitsView.
	ViewFromElsewhere
)

// Request is a subscriber's message to its upstream.
type Request struct {
	Probe Probe
	// IsFromRelay says that the sender speaks for its whole relay group.
	IsFromRelay bool
	// Interest also acknowledges all updates up to its index.
	Interest   readyset.Interest
	ViewSource ViewSource
	// PreviousSendTime, unless it is 0, is that of an earlier request whose reports this one may not repeat.
	PreviousSendTime clock.Instant
	// NeedsReply asks for an Update even if nothing has changed.
	NeedsReply bool
	// HasDiverged says that the sender's view holds entries that the ledger has lost.
	HasDiverged bool
	// OverdueTimes says, by position in a relay's group, for how long a request of each machine has been overdue. Trailing zeros are omitted.
	OverdueTimes  []time.Duration
	Heartbeats    []Heartbeat
	Registrations []ledger.Registration
}

// ListMachines yields the machine of each heartbeat and registration.
func (r *Request) ListMachines() iter.Seq[region.MachineID] {
	return func(yield func(region.MachineID) bool) {
		for i := range r.Heartbeats {
			if !yield(r.Heartbeats[i].Machine) {
				return
			}
		}
		for i := range r.Registrations {
			if !yield(r.Registrations[i].Machine) {
				return
			}
		}
	}
}

// Assignment is what the ledger holds for one machine. A report alone does not cause it to be sent
// again, so it may list grants that the machine has since reported ready or closed.
type Assignment struct {
	Machine      region.MachineID
	IsConfirmed  bool
	Registration region.LedgerIndex
	Nonce        region.Nonce
	Sequence     region.Sequence        // acknowledges all reports up to this number
	Completions  []region.InstanceState // while Sequence is 0: the finished oneshots, which an agent may have lost
	Grants       []region.Grant         // all open grants that are not yet ready; while Sequence is 0, all external ones too
	Stops        []region.Grant         // the open grants that the agent must end
	Preemptions  []region.Grant         // those that it must end unless they have become ready
	Advisories   []region.Grant         // the starts with a ledger.AdvisoryPreemption
	Held         []region.InstanceID    // those of Grants that it must return unless it has launched them
	Replacements []region.InstanceID    // all that the machine has, also before their grants
	Owner        ledger.Owner
	IsFenced     bool // the registration belongs to no agent
}

// Update is an upstream's message to a subscriber.
type Update struct {
	// IsUnavailable says that the sender does not lead. No other field is then set.
	IsUnavailable bool
	// IsPartial says that only Acknowledgements, CommitIndex, Probe and LossTime are set. The next update of the view repeats them.
	IsPartial bool
	// OmitsView says that Delta has only its Index, and that there are no assignments and no Plans.
	OmitsView bool
	// IsFromFollower says that the sender is a ledger node that does not lead. It takes no report and proves nothing.
	IsFromFollower bool
	// Acknowledgements, and the sequence numbers in Assignments, were committed at or before CommitIndex.
	Acknowledgements []Acknowledgement
	CommitIndex      region.LedgerIndex

	// Delta is empty, and there are no assignments, if the subscriber lacks that plan.
	Delta readyset.Delta
	// SharedDelta, if set, equals Delta. Only the sender has it.
	SharedDelta *SharedDelta
	Plans       PlanStatus
	// Assignments holds, as of Delta.Index, at least those that changed after Delta.FromIndex.
	Assignments []Assignment
	// TermIndex is the index of the leader's first batch. No grant rests on a machine until its view has reached it.
	TermIndex region.LedgerIndex
	// ColdStartIndex is that of the sender's view: see readyset.View.NoteColdStart.
	ColdStartIndex region.LedgerIndex
	// PollIndex asks for a heartbeat as soon as the view has reached it. A rebooted machine waits for those.
	PollIndex region.LedgerIndex
	// Probe echoes the latest Request.
	Probe Probe
	// LossTime is the latest PreviousSendTime that named a request which the sender has not handled.
	LossTime clock.Instant
	// If HasProof is set, Delta.Index covers every entry that was committed ProofAge before
	// Probe.SendTime.
	HasProof bool
	ProofAge time.Duration
	// If HasLeader is set, the sender leads, or heard a leader LeaderSilence ago.
	HasLeader     bool
	LeaderSilence time.Duration
	// NodeSilence is the time since any ledger node, leading or not, has replied to a relay.
	NodeSilence time.Duration
	// IsLate says that the sender is a relay whose timers keep being late.
	IsLate bool
	// BurstPhase, unless it is 0, tells the subscriber at which instants of its own clock to send heartbeats.
	BurstPhase time.Duration
}

// NeedsAcknowledgement reports whether the upstream waits to hear that the update has been applied. An agent
// acknowledges ordinary grants only with its next report or heartbeat, which halves the messages of a wave.
func (u *Update) NeedsAcknowledgement(isForRelay bool) bool {
	return u.Delta.FromIndex < u.TermIndex || slices.ContainsFunc(u.Assignments, func(assignment Assignment) bool {
		return isForRelay || len(assignment.Grants) == 0 || !assignment.IsConfirmed || assignment.Sequence == 0
	})
}
