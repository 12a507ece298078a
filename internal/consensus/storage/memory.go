package storage

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
)

// Memory is a Store for single-threaded simulations. The zero value is an empty disk.
type Memory struct {
	// WriteError, if not nil, fails every write, as a full disk does.
	WriteError error

	synced   State
	unsynced []Update
	bodies   map[region.LedgerIndex][]byte
}

// Save implements Store. A failed update stays unsynced, so it may still survive a Crash.
func (m *Memory) Save(update Update) error {
	m.unsynced = append(m.unsynced, update)
	if update.Sync && m.WriteError == nil {
		m.Crash(len(m.unsynced))
	}
	return m.WriteError
}

// Crash keeps at most the first survivorCount unsynced updates, and loses the rest.
func (m *Memory) Crash(survivorCount int) {
	for _, update := range m.unsynced[:min(survivorCount, len(m.unsynced))] {
		m.synced.apply(update)
	}
	m.unsynced = m.unsynced[:0]
}

func (s *State) apply(update Update) {
	if update.HardState != nil {
		s.HardState = update.HardState
	}
	if update.Snapshot != nil {
		s.Snapshot = update.Snapshot
		s.Entries = slices.DeleteFunc(s.Entries, func(entry *raftpb.Entry) bool {
			return entry.GetIndex() <= s.Snapshot.GetMetadata().GetIndex()
		})
	}
	if update.DiscardLog {
		s.Entries = nil
	}
	if len(update.Entries) > 0 {
		keptCount := update.Entries[0].GetIndex() - s.Snapshot.GetMetadata().GetIndex() - 1
		s.Entries = append(s.Entries[:keptCount], update.Entries...)
	}
}

// Load returns the synced state.
func (m *Memory) Load() State {
	state := m.synced
	state.Entries = slices.Clone(state.Entries)
	state.SnapshotBody = m.bodies[GetSnapshotIndex(state.Snapshot)]
	return state
}

// Clone returns a backup of the synced state, to which a simulation can later roll a node back.
func (m *Memory) Clone() *Memory { return &Memory{synced: m.Load(), bodies: maps.Clone(m.bodies)} }

// WriteSnapshot implements Store.
func (m *Memory) WriteSnapshot(index region.LedgerIndex, body []byte) error {
	if m.bodies == nil {
		m.bodies = map[region.LedgerIndex][]byte{}
	}
	m.bodies[index] = body
	return m.WriteError
}

// ReadSnapshot implements Store.
func (m *Memory) ReadSnapshot(index region.LedgerIndex) ([]byte, error) {
	body, found := m.bodies[index]
	if !found {
		return nil, fmt.Errorf("read snapshot %d: %w", index, fs.ErrNotExist)
	}
	return body, nil
}

// RemoveSnapshotsBefore implements Store.
func (m *Memory) RemoveSnapshotsBefore(index region.LedgerIndex) error {
	maps.DeleteFunc(m.bodies, func(bodyIndex region.LedgerIndex, _ []byte) bool { return bodyIndex < index })
	return nil
}
