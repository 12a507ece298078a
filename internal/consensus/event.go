// Package consensus replicates an opaque log with Raft.
package consensus

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Event is an output of a node to its application, which handles events in order. It is a
// Committed, Restored, LeaderChanged or ReadConfirmed.
type Event interface{ isEvent() }

// Committed delivers the next committed entry. Every index is delivered; Data is empty for the
// entries that consensus itself appends.
type Committed struct {
	Index region.LedgerIndex
	Term  region.Term
	Data  []byte
}

// Restored replaces the application's state by a snapshot. Empty Data is the initial state.
type Restored struct {
	Index region.LedgerIndex
	Data  []byte
}

// LeaderChanged reports a new term or leader. When Leader is the local node, it follows the
// Committed event of the term's first entry, so the application holds all earlier entries.
type LeaderChanged struct {
	Term   region.Term
	Leader region.NodeID // 0 if unknown
	// ContactTerm and ContactTime describe this process's last contact, before Term, with a
	// leader, or as the leader with a quorum. ContactTerm is 0 if there was none.
	ContactTerm region.Term
	ContactTime clock.Instant
}

// ReadID is the application's name for one read request.
type ReadID uint64

// ReadConfirmed proves that the preceding events hold every entry that was committed when the
// read was requested.
type ReadConfirmed struct{ ID ReadID }

func (Committed) isEvent()     {}
func (Restored) isEvent()      {}
func (LeaderChanged) isEvent() {}
func (ReadConfirmed) isEvent() {}

// Log is the application's input to a node. No method waits for the disk or the network.
type Log interface {
	// Propose appends data if the node leads in term. The entry is either delivered as Committed
	// in that term, or a LeaderChanged event ends the leadership; it is never silently dropped.
	Propose(term region.Term, data []byte)
	// RequestRead asks the leader's quorum for a ReadConfirmed event. It may be dropped.
	RequestRead(id ReadID)
	// SaveSnapshot stores the application's state as of index and then compacts the log. encode
	// is called at most once, possibly on another goroutine.
	SaveSnapshot(index region.LedgerIndex, encode func() []byte)
	// NeedsSnapshot reports whether the application should call SaveSnapshot. It is cheap.
	NeedsSnapshot() bool
	// SetReach takes, at least once a second, the number of machines that this node has heard recently, and within a longer time.
	// A leader transfers its office to a node whose recentCount exceeds both of its own counts, which mere lateness does not cause.
	SetReach(recentCount, heardCount int)
	// GetTransfer returns when that transfer is due, or 0 unless this node leads and a follower hears more, and that follower's recentCount. It is cheap.
	GetTransfer() (transferTime clock.Instant, successorReach int)
	// GetUpgradeStage returns which members read this build's entries. Only a leader hears them all. It is cheap.
	GetUpgradeStage() UpgradeStage
	// SetPrefersOldLeader says whether the application cannot write any entry that members of an earlier build read.
	// The node then campaigns after them, and does not stay the leader at UpgradeMinority. Repeat it, as SetReach.
	SetPrefersOldLeader(prefersOldLeader bool)
}
