package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	pebbleerrors "github.com/cockroachdb/errors"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/diskformat"
)

const (
	logFormatVersion = 1
	// memTableBytes holds several of the largest usual entries, so that writes do not stall on a flush.
	memTableBytes = 32 << 20
	// cacheBytes is small because the log is read only once, at startup.
	cacheBytes = 1 << 20
	// reclaimDelay bounds how long compacted entries occupy the disk of an idle node.
	reclaimDelay = 10 * time.Second
)

// The first byte of a key. An entry's key continues with its big-endian index.
const (
	entryPrefix  = 'e'
	hardStateKey = 'h'
	snapshotKey  = 's'
	versionKey   = 'V' // sorts first, so that it is checked before any value is decoded
)

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryPrefix}, index)
}

// pebbleLog stores the entries, the hard state and the description of the latest snapshot.
type pebbleLog struct {
	database  *pebble.DB
	path      string
	lastIndex uint64
	health    context.Context // canceled by the first failure, with that failure as its cause
	fail      context.CancelCauseFunc
	// corruption leaves health alone, so that the database is closed before it is moved aside.
	corruption atomic.Pointer[error]
}

func (l *pebbleLog) getCorruption() error {
	if cause := l.corruption.Load(); cause != nil {
		return *cause
	}
	return nil
}

func createPebbleLog(fileSystem vfs.FS, path string) (*pebbleLog, error) {
	log := newPebbleLog(path)
	return log, log.runGuarded("create", func() (err error) {
		if log.database, err = openDatabase(path, log.buildOptions(fileSystem)); err != nil {
			return err
		}
		return log.database.Set([]byte{versionKey}, []byte(strconv.Itoa(logFormatVersion)), pebble.Sync)
	})
}

func openPebbleLog(fileSystem vfs.FS, path string, recordDamage func(error) error) (*pebbleLog, State, error) {
	log := newPebbleLog(path)
	options := log.buildOptions(fileSystem)
	options.ErrorIfNotExists = true
	options.EventListener.DataCorruption = func(corruption pebble.DataCorruptionInfo) {
		cause := fmt.Errorf("read %s: %w", corruption.Path, corruption.Details)
		if log.corruption.CompareAndSwap(nil, &cause) {
			_ = recordDamage(cause) // without the record, the next run finds the corruption again
		}
	}
	var state State
	err := log.runGuarded("read", func() (err error) {
		if err := checkPebbleVersion(fileSystem, path); err != nil {
			return err
		}
		if log.database, err = openDatabase(path, options); err != nil {
			// Only the details name a damaged write-ahead log.
			return cmp.Or(log.getCorruption(), fmt.Errorf("%w %s", err, pebbleerrors.FlattenDetails(err)))
		}
		state, err = log.readState()
		if err := cmp.Or(log.getCorruption(), err); err != nil {
			return errors.Join(err, log.database.Close())
		}
		return nil
	})
	if err != nil {
		return nil, State{}, err
	}
	return log, state, nil
}

// checkPebbleVersion precedes pebble.Open, whose error for a newer format looks like damage.
func checkPebbleVersion(fileSystem vfs.FS, path string) error {
	text, _ := atomicfs.ReadMarker(fileSystem, path, "format-version") // pebble.Open reports any other problem
	if version, _ := strconv.Atoi(text); version > int(pebble.FormatNewest) {
		return fmt.Errorf("pebble: %w", diskformat.CheckVersion(version, int(pebble.FormatNewest)))
	}
	return nil
}

func newPebbleLog(path string) *pebbleLog {
	health, fail := context.WithCancelCause(context.Background())
	return &pebbleLog{path: path, health: health, fail: fail}
}

func (l *pebbleLog) buildOptions(fileSystem vfs.FS) *pebble.Options {
	return &pebble.Options{
		FS: fileSystem,
		// Older formats take corruption in the newest write-ahead log for a torn tail. The log that
		// creation writes still has the old format; the first Open replaces it.
		FormatMajorVersion:    pebble.FormatWALSyncChunks,
		MemTableSize:          memTableBytes,
		CacheSize:             cacheBytes,
		FlushDelayDeleteRange: reclaimDelay,
		Logger:                pebbleLogger{l.fail},
		// Their collector would also run during an Open that fails, and panic like a compaction.
		DisableTableStats: true,
		// Pebble would retry a failed flush without end, while writes stall.
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			if !pebble.IsCorruptionError(err) {
				l.fail(err)
			}
		}},
	}
}

// runGuarded turns every way in which Pebble fails into an error: it may return one, panic, call
// Fatalf, or block behind a failing background job.
func (l *pebbleLog) runGuarded(verb string, operation func() error) error {
	if l.health.Err() == nil {
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			defer func() {
				switch value := recover().(type) {
				case nil:
				case error:
					l.fail(value)
				default:
					l.fail(fmt.Errorf("%v", value))
				}
			}()
			if err := operation(); err != nil {
				l.fail(err)
			}
		}()
		select {
		case <-finished:
		case <-l.health.Done():
		}
	}
	if cause := context.Cause(l.health); cause != nil {
		return fmt.Errorf("%s log %s: %w", verb, l.path, cause)
	}
	return nil
}

func (l *pebbleLog) readState() (state State, err error) {
	iterator, err := l.database.NewIter(nil)
	if err != nil {
		return State{}, err
	}
	hasVersion := false
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		hasVersion = hasVersion || iterator.Key()[0] == versionKey
		err = state.decodeValue(iterator.Key()[0], iterator.Value())
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return State{}, err
	}
	if !hasVersion {
		return State{}, errors.New("the format version is missing")
	}
	snapshotIndex := state.Snapshot.GetMetadata().GetIndex()
	l.lastIndex = snapshotIndex
	for _, entry := range state.Entries {
		l.lastIndex++
		if entry.GetIndex() != l.lastIndex {
			return State{}, fmt.Errorf("found entry %d, expected entry %d", entry.GetIndex(), l.lastIndex)
		}
	}
	if commit := state.HardState.GetCommit(); commit < snapshotIndex || commit > l.lastIndex {
		return State{}, fmt.Errorf("commit index %d is outside the log's range %d to %d", commit, snapshotIndex, l.lastIndex)
	}
	return state, nil
}

func (s *State) decodeValue(keyPrefix byte, value []byte) error {
	switch keyPrefix {
	case versionKey:
		version, _ := strconv.Atoi(string(value)) // 0 after an error
		return diskformat.CheckVersion(version, logFormatVersion)
	case hardStateKey:
		s.HardState = new(raftpb.HardState)
		return proto.Unmarshal(value, s.HardState)
	case snapshotKey:
		s.Snapshot = new(raftpb.Snapshot)
		return proto.Unmarshal(value, s.Snapshot)
	default:
		entry := new(raftpb.Entry)
		s.Entries = append(s.Entries, entry)
		return proto.Unmarshal(value, entry)
	}
}

// commitUpdate returns the sequence number of the batch, or 0 if it has no key or Pebble has not kept the number.
func (l *pebbleLog) commitUpdate(update Update) (sequenceNumber uint64, err error) {
	return l.commitBatch(update.Sync, func(batch *pebble.Batch) error { return l.fillBatch(batch, update) })
}

// probeSequenceNumber returns a number above that of every batch in the log. Pebble shows it only in a
// committed batch, so this deletes an entry that never exists.
func (l *pebbleLog) probeSequenceNumber() (uint64, error) {
	return l.commitBatch(false, func(batch *pebble.Batch) error { return batch.Delete(encodeEntryKey(0), nil) })
}

func (l *pebbleLog) commitBatch(needsSync bool, fill func(*pebble.Batch) error) (uint64, error) {
	var sequenceNumber uint64
	err := l.runGuarded("write", func() error {
		batch := l.database.NewBatch()
		if err := cmp.Or(l.getCorruption(), fill(batch)); err != nil {
			return err
		}
		err := batch.Commit(&pebble.WriteOptions{Sync: needsSync})
		if batch.Count() > 0 {
			sequenceNumber = uint64(batch.SeqNum())
		}
		return errors.Join(err, batch.Close())
	})
	if err != nil {
		return 0, err
	}
	return sequenceNumber, nil
}

func (l *pebbleLog) fillBatch(batch *pebble.Batch, update Update) error {
	err := batch.LogData(nil, nil) // an empty batch would not sync the earlier ones
	setValue := func(key []byte, message proto.Message) {
		value, marshalError := proto.Marshal(message)
		err = errors.Join(err, marshalError, batch.Set(key, value, nil))
	}
	deleteEntries := func(firstIndex, lastIndex uint64) {
		if firstIndex <= lastIndex {
			err = errors.Join(err, batch.DeleteRange(encodeEntryKey(firstIndex), encodeEntryKey(lastIndex+1), nil))
		}
	}
	if update.HardState != nil {
		setValue([]byte{hardStateKey}, update.HardState)
	}
	if update.Snapshot != nil {
		setValue([]byte{snapshotKey}, update.Snapshot)
		deleteEntries(0, update.Snapshot.GetMetadata().GetIndex())
	}
	if update.DiscardLog {
		deleteEntries(0, l.lastIndex)
	}
	for _, entry := range update.Entries {
		deleteEntries(entry.GetIndex(), l.lastIndex)
		setValue(encodeEntryKey(entry.GetIndex()), entry)
		l.lastIndex = entry.GetIndex()
	}
	return err
}

// close abandons a database that has failed, because it may hold its locks forever.
func (l *pebbleLog) close() error { return l.runGuarded("close", l.database.Close) }

type pebbleLogger struct{ fail context.CancelCauseFunc }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf never returns: if it did, Pebble would report the failed commit as a success.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			l.fail(cause) // keeps the errno, by which IsDamage recognizes an error of the host
		}
	}
	l.fail(fmt.Errorf(format, arguments...))
	select {}
}
