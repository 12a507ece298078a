package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
)

// Remains is what can still be read of one store. The log and the snapshot are read independently.
type Remains struct {
	Path string
	// State is empty if the log is unreadable, apart from SnapshotBody, which is that of SnapshotIndex.
	State
	// SnapshotIndex is the index of the newest readable snapshot, or 0.
	SnapshotIndex region.LedgerIndex
	// Err says which parts are unreadable.
	Err error
}

// Salvage reads the store in directory and those that were moved aside. It changes nothing there.
func Salvage(directory string) (stores []Remains, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if _, err := fmt.Sscanf(entry.Name(), damagedPattern, new(int)); err == nil || entry.Name() == storeName {
			remains := Remains{Path: filepath.Join(directory, entry.Name())}
			remains.Err = errors.Join(remains.readLog(), remains.readSnapshot())
			if errors.Is(remains.Err, diskformat.ErrVersion) || isHostError(remains.Err) {
				return nil, fmt.Errorf("%s: %w", remains.Path, remains.Err)
			}
			stores = append(stores, remains)
		}
	}
	return stores, err
}

var errTemporaryDirectory = errors.New("create a directory in $TMPDIR")

// isHostError reports whether err says nothing about the store, whose restrictions a recovery would then drop without need.
func isHostError(err error) bool {
	return slices.ContainsFunc(
		[]error{errTemporaryDirectory, fs.ErrPermission, syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM},
		func(cause error) bool { return errors.Is(err, cause) })
}

// readLog opens a copy, because Pebble rewrites the files of a database that it opens.
func (r *Remains) readLog() error {
	copyPath, err := os.MkdirTemp("", "lumen-salvage-")
	if err != nil {
		return fmt.Errorf("%w: %w", errTemporaryDirectory, err)
	}
	defer os.RemoveAll(copyPath)
	if err := os.CopyFS(copyPath, os.DirFS(filepath.Join(r.Path, logName))); err != nil {
		return fmt.Errorf("copy the log to $TMPDIR: %w", err)
	}
	log, state, err := openPebbleLog(PrivateFileSystem, copyPath, func(error) error { return nil })
	if err != nil {
		return err
	}
	r.State = state
	return errors.Join(log.checkSyncedBatches(PrivateFileSystem, filepath.Join(r.Path, watermarkName)), log.close())
}

func (r *Remains) readSnapshot() error {
	disk := Disk{fileSystem: PrivateFileSystem, directory: r.Path}
	entries, failures := os.ReadDir(r.Path)
	for _, entry := range slices.Backward(entries) {
		var index region.LedgerIndex
		if _, err := fmt.Sscanf(entry.Name(), snapshotPattern, &index); err != nil || entry.Name() != fmt.Sprintf(snapshotPattern, index) {
			continue
		}
		body, err := disk.ReadSnapshot(index)
		failures = errors.Join(failures, err)
		if err == nil {
			r.SnapshotIndex, r.SnapshotBody = index, body
			break
		}
	}
	if expected := GetSnapshotIndex(r.Snapshot); failures == nil && r.SnapshotIndex < expected {
		return fmt.Errorf("the snapshot at index %d is missing", expected)
	}
	return failures
}
