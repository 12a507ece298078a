package consensus

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lumen/internal/consensus/storage"
	"lumen/internal/region"
)

// StoredLog is what a stopped node holds. The recovery of a lost cluster builds its InitialState
// from the surviving log with the highest LastPosition.
type StoredLog struct {
	// Configuration is the last one in the log.
	Configuration Configuration
	Snapshot      Restored
	// Entries follow Snapshot. Those after CommitIndex may or may not have been committed.
	Entries      []Committed
	CommitIndex  region.LedgerIndex
	LastPosition Position
}

// ReadStoredLog opens the directory of a stopped node as Open does, and fails if it holds no log.
func ReadStoredLog(directory string) (StoredLog, error) {
	disk, state, err := storage.Open(vfs.Default, directory)
	if err != nil {
		return StoredLog{}, err
	}
	log, err := newMemoryLog(state)
	if err := errors.Join(err, disk.Close()); err != nil {
		return StoredLog{}, err
	}
	if log.isEmpty() {
		return StoredLog{}, fmt.Errorf("%s holds no log: %s", directory, describeEmptyLog(state.Damage))
	}
	stored := StoredLog{
		Configuration: *log.getLatest(), Snapshot: Restored{log.snapshotIndex, state.SnapshotBody},
		CommitIndex: region.LedgerIndex(state.HardState.GetCommit()), LastPosition: log.getLastPosition(),
	}
	for _, entry := range state.Entries {
		stored.Entries = append(stored.Entries, convertEntry(entry))
	}
	return stored, nil
}
