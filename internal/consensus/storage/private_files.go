package storage

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PrivateFileSystem is the host's file system, with files and directories that only their owner can read. The log and
// the snapshots hold the secrets of plans, and Pebble has no option for modes.
var PrivateFileSystem vfs.FS = privateFileSystem{vfs.Default}

type privateFileSystem struct{ vfs.FS }

func (f privateFileSystem) Unwrap() vfs.FS { return f.FS }

func (f privateFileSystem) MkdirAll(path string, _ os.FileMode) error {
	return f.FS.MkdirAll(path, 0o700)
}

func (f privateFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return restrictMode(path, file, err)
}

func (f privateFileSystem) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldPath, path, category)
	return restrictMode(path, file, err)
}

func restrictMode(path string, file vfs.File, openErr error) (vfs.File, error) {
	if openErr != nil {
		return nil, openErr
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
