package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus/storage"
)

// memoryLog is the whole log, which compaction keeps small. logWriter copies it to the disk.
type memoryLog struct {
	*raft.MemoryStorage
	snapshotIndex region.LedgerIndex
	// appliedIndex is the last committed entry that consensus has processed. The application may lag.
	appliedIndex       region.LedgerIndex
	bytesAfterSnapshot int
	// configurations holds the snapshot's configuration, then one for each later entry that has one.
	configurations []indexedConfiguration
}

type indexedConfiguration struct {
	*Configuration
	index region.LedgerIndex
}

func newMemoryLog(state storage.State) (*memoryLog, error) {
	l := &memoryLog{MemoryStorage: raft.NewMemoryStorage(), configurations: []indexedConfiguration{{new(Configuration), 0}}}
	if err := l.SetHardState(state.HardState); err != nil {
		return nil, err
	}
	if state.Snapshot != nil {
		if err := l.restore(state.Snapshot); err != nil {
			return nil, err
		}
	}
	return l, l.appendEntries(state.Entries)
}

func (l *memoryLog) restore(snapshot *raftpb.Snapshot) error {
	configuration, err := decodeConfiguration(snapshot.GetData())
	if err != nil {
		return err
	}
	l.snapshotIndex = storage.GetSnapshotIndex(snapshot)
	l.appliedIndex, l.bytesAfterSnapshot = l.snapshotIndex, 0
	l.configurations = []indexedConfiguration{{configuration, l.snapshotIndex}}
	return l.ApplySnapshot(snapshot)
}

func (l *memoryLog) appendEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		index := region.LedgerIndex(entry.GetIndex())
		l.configurations = slices.DeleteFunc(l.configurations, func(c indexedConfiguration) bool { return c.index >= index })
		l.bytesAfterSnapshot += len(entry.GetData())
		if entry.GetType() == raftpb.EntryConfChange {
			_, configuration, err := decodeChange(entry)
			if err != nil {
				return err
			}
			l.configurations = append(l.configurations, indexedConfiguration{configuration, index})
		}
	}
	return l.Append(entries)
}

// decodeChange returns an entry's change for the library, and the whole configuration that results.
func decodeChange(entry *raftpb.Entry) (*raftpb.ConfChange, *Configuration, error) {
	change := new(raftpb.ConfChange)
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, nil, err
	}
	configuration, err := decodeConfiguration(change.GetContext())
	return change, configuration, err
}

// compact adopts a local snapshot. It keeps up to retainedCount of the entries between the previous
// snapshot and this one, so that a follower that is slightly behind needs no snapshot.
func (l *memoryLog) compact(snapshot *raftpb.Snapshot, retainedCount region.LedgerIndex) error {
	index := storage.GetSnapshotIndex(snapshot)
	if _, err := l.CreateSnapshot(uint64(index), snapshot.GetMetadata().GetConfState(), snapshot.GetData()); err != nil {
		return err
	}
	compactIndex := uint64(index - min(retainedCount, index-l.snapshotIndex))
	l.snapshotIndex, l.bytesAfterSnapshot = index, 0
	for len(l.configurations) > 1 && l.configurations[1].index <= index {
		l.configurations = l.configurations[1:]
	}
	for _, entry := range mustSucceed(l.Entries(uint64(index)+1, uint64(l.getLastIndex())+1, math.MaxUint64)) {
		l.bytesAfterSnapshot += len(entry.GetData())
	}
	if compactIndex < mustSucceed(l.FirstIndex()) {
		return nil
	}
	return l.Compact(compactIndex)
}

func (l *memoryLog) isEmpty() bool { return l.snapshotIndex == 0 }

func (l *memoryLog) getLastIndex() region.LedgerIndex {
	return region.LedgerIndex(mustSucceed(l.LastIndex()))
}

func (l *memoryLog) getLastPosition() Position { return mustSucceed(l.findPosition(l.getLastIndex())) }

// findPosition fails for an index that is compacted or beyond the end.
func (l *memoryLog) findPosition(index region.LedgerIndex) (Position, error) {
	term, err := l.Term(uint64(index))
	return Position{region.Term(term), index}, err
}

func (l *memoryLog) getConfigurationAt(index region.LedgerIndex) *Configuration {
	result := l.configurations[0]
	for _, configuration := range l.configurations {
		if configuration.index <= index {
			result = configuration
		}
	}
	return result.Configuration
}

// getApplied returns the configuration whose members are in force.
func (l *memoryLog) getApplied() *Configuration { return l.getConfigurationAt(l.appliedIndex) }

// getLatest returns the last appended configuration, whose witnesses are in force.
func (l *memoryLog) getLatest() *Configuration { return l.getConfigurationAt(math.MaxUint64) }
