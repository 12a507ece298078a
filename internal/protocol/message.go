// Package protocol defines the messages between agents and ledger nodes.
//
// Messages carry state, not events: each one replaces all earlier ones from its sender. The
// network may therefore drop, repeat, delay or reorder them, and a queue holds only the newest.
package protocol

import (
	"iter"
	"time"

	"lumen/internal/clock"
	"lumen/internal/ledger"
	"lumen/internal/readyset"
	"lumen/internal/region"
)

// Heartbeat is the state of one machine. Report.Registration is 0 until its agent has registered.
type Heartbeat struct {
	ledger.Report
	// ViewIndex is the ledger index that the agent had reached when it was in this state.
	ViewIndex region.LedgerIndex
}

// Probe identifies the moment at which one process sent a Request.
type Probe struct {
	Nonce    region.Nonce
	SendTime clock.Instant // on the sender's clock; nobody else interprets it
}

// Request is a subscriber's message to its upstream.
type Request struct {
	Probe Probe
	// ViewIndex acknowledges all updates up to this index.
	ViewIndex region.LedgerIndex
	// NeedsReply asks for an Update even if nothing has changed.
	NeedsReply    bool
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

// Assignment is what the ledger holds for one machine.
type Assignment struct {
	Machine      region.MachineID
	Registration region.LedgerIndex
	Nonce        region.Nonce
	Sequence     region.Sequence // acknowledges all reports up to this number
	Grants       []region.Grant  // all open grants that are not yet ready; while Sequence is 0, all external ones too
}

// Update is an upstream's message to a subscriber.
type Update struct {
	// IsUnavailable says that the sender does not lead. No other field is then set.
	IsUnavailable bool
	Delta         readyset.Delta
	// Assignments holds, as of Delta.Index, at least those that changed after Delta.FromIndex.
	Assignments []Assignment
	// Probe echoes the latest Request.
	Probe Probe
	// If HasProof is set, Delta.Index covers every entry that was committed ProofAge before
	// Probe.SendTime.
	HasProof bool
	ProofAge time.Duration
}
