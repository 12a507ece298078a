// Package storage persists a Raft log and its snapshots, on disk or in simulated memory.
package storage

import (
	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
)

// Store is a node's durable state. The log is read once, as a State, and afterwards only written.
// Save is called by one goroutine; the snapshot methods may run concurrently with it and with each
// other. After an error from Save, the store must not be used again.
type Store interface {
	// Save applies update atomically.
	Save(update Update) error
	// WriteSnapshot syncs a snapshot's body. It has no effect on the State until an Update names it.
	WriteSnapshot(index region.LedgerIndex, body []byte) error
	// ReadSnapshot returns a snapshot's body, after checking its integrity.
	ReadSnapshot(index region.LedgerIndex) ([]byte, error)
	// RemoveSnapshotsBefore deletes the bodies with a lower index.
	RemoveSnapshotsBefore(index region.LedgerIndex) error
}

// Update is one atomic write. Its fields take effect in order, and nil fields change nothing.
type Update struct {
	HardState *raftpb.HardState
	// Snapshot describes a body that is already written. It replaces the entries up to its index.
	Snapshot *raftpb.Snapshot
	// DiscardLog deletes every entry, including those after Snapshot.
	DiscardLog bool
	// Entries replace the log from their first index on.
	Entries []*raftpb.Entry
	// Sync makes this and every earlier update durable before Save returns.
	Sync bool
}

// State is what a store holds when a node starts. The zero State is an empty disk.
type State struct {
	HardState    *raftpb.HardState
	Snapshot     *raftpb.Snapshot
	SnapshotBody []byte
	Entries      []*raftpb.Entry
	// Damage says why a store without a snapshot lost its contents, if that is known.
	Damage string
}

// GetSnapshotIndex returns the last index that snapshot covers, or 0 for nil.
func GetSnapshotIndex(snapshot *raftpb.Snapshot) region.LedgerIndex {
	return region.LedgerIndex(snapshot.GetMetadata().GetIndex())
}
