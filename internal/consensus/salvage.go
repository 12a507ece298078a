package consensus

import (
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus/storage"
)

// StoredLog is what can be read of one store of a lost cluster.
type StoredLog struct {
	Path string
	// Snapshot has index 0 if none is readable.
	Snapshot Restored
	// Entries may overlap Snapshot or, after damage, begin above it. Those after CommitIndex may or
	// may not have been committed.
	Entries     []Committed
	CommitIndex region.LedgerIndex
	// Damage is nil if the whole store was read.
	Damage error
}

// GetLastIndex returns the highest index that was read, or 0.
func (l StoredLog) GetLastIndex() region.LedgerIndex {
	if len(l.Entries) == 0 {
		return l.Snapshot.Index
	}
	return max(l.Snapshot.Index, l.Entries[len(l.Entries)-1].Index)
}

// ReadStoredLogs reads every store in a node's directory, damaged ones too, and changes none.
func ReadStoredLogs(directory string) ([]StoredLog, error) {
	stores, err := storage.Salvage(directory)
	return column.Map(stores, func(store storage.Remains) StoredLog {
		return StoredLog{
			Path: store.Path, Snapshot: Restored{store.SnapshotIndex, store.SnapshotBody}, Entries: column.Map(store.Entries, convertEntry),
			CommitIndex: region.LedgerIndex(store.HardState.GetCommit()), Damage: store.Err,
		}
	}), err
}
