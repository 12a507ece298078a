package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const searchPermissions = 0o011

// prepareDataDirectory creates the data directory. If the instance has its own user, it gives the
// directory to that user, and opens the path to it.
func (a *attempt) prepareDataDirectory() error {
	a.supervisor.linkLegacyDirectory(&a.spec, a.paths.directoryName)
	owner, err := a.getAccount()
	err = errors.Join(err, os.MkdirAll(a.paths.dataDirectory, directoryMode))
	if err != nil || owner.credential == nil {
		return err
	}
	config := &a.supervisor.config
	if config.AgentDirectory != "" {
		if err := restrictEntries(config.AgentDirectory, filepath.Base(config.Directory)); err != nil {
			return err
		}
		err = PermitSearch(config.AgentDirectory)
	}
	instanceDirectory := filepath.Dir(a.paths.dataDirectory)
	return errors.Join(err, PermitSearch(config.Directory, filepath.Dir(instanceDirectory), instanceDirectory),
		transferOwnership(a.paths.dataDirectory, owner.credential))
}

// PermitSearch lets every user pass through directories. It does not let them list one.
func PermitSearch(directories ...string) error {
	for _, directory := range directories {
		if err := changeMode(directory, searchPermissions, 0); err != nil {
			return err
		}
	}
	return nil
}

// restrictEntries leaves the entries of directory to their owner. A careless copy may have made a
// key readable, with only the directory's mode to protect it.
func restrictEntries(directory, exceptedName string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() == exceptedName || entry.Type() == fs.ModeSymlink {
			continue
		}
		if changeErr := changeMode(filepath.Join(directory, entry.Name()), 0, 0o077); !errors.Is(changeErr, fs.ErrNotExist) {
			err = errors.Join(err, changeErr)
		}
	}
	return err
}

func changeMode(path string, added, removed fs.FileMode) error {
	info, err := os.Stat(path)
	if err != nil || info.Mode() == info.Mode()&^removed|added {
		return err
	}
	return os.Chmod(path, info.Mode()&^removed|added)
}

// transferOwnership changes the owner of a tree whose root has another. The root is last, so that an
// interrupted change is repeated. No symbolic link leads out of the tree.
func transferOwnership(directory string, owner *syscall.Credential) error {
	var status unix.Stat_t
	if unix.Stat(directory, &status) == nil && status.Uid == owner.Uid && status.Gid == owner.Gid {
		return nil
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return changeTreeOwner(root, ".", owner)
}

// changeTreeOwner does not use fs.WalkDir, which rejects a path that is not UTF-8.
func changeTreeOwner(root *os.Root, path string, owner *syscall.Credential) error {
	directory, err := root.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	entries, err := directory.ReadDir(0)
	directory.Close()
	for _, entry := range entries {
		switch entryPath := filepath.Join(path, entry.Name()); {
		case err != nil:
		case entry.IsDir():
			err = changeTreeOwner(root, entryPath, owner)
		default:
			err = root.Lchown(entryPath, int(owner.Uid), int(owner.Gid))
		}
	}
	if err != nil {
		return err
	}
	return root.Lchown(path, int(owner.Uid), int(owner.Gid))
}

// explainDenial adds the likely cause to the EACCES of a command that has its own user.
func (c command) explainDenial(err error) error {
	if c.credential == nil || !errors.Is(err, unix.EACCES) {
		return err
	}
	if cause := checkSearchable(c.credential, c.directory); cause != nil {
		return fmt.Errorf("%w: %w", err, cause)
	}
	return fmt.Errorf("%w: user ID %d cannot run the executable", err, c.credential.Uid)
}

// checkSearchable judges an absolute directory and its ancestors by their modes.
func checkSearchable(user *syscall.Credential, directory string) error {
	for ; user != nil && directory != "/"; directory = filepath.Dir(directory) {
		if !canSearch(user, directory) {
			return fmt.Errorf("user ID %d cannot enter %s; it needs search permission (chmod o+x)", user.Uid, directory)
		}
	}
	return nil
}

func canSearch(user *syscall.Credential, directory string) bool {
	var status unix.Stat_t
	switch {
	case unix.Stat(directory, &status) != nil || user.Uid == 0:
		return true
	case status.Uid == user.Uid:
		return status.Mode&unix.S_IXUSR != 0
	case status.Gid == user.Gid || slices.Contains(user.Groups, status.Gid):
		return status.Mode&unix.S_IXGRP != 0
	}
	return status.Mode&unix.S_IXOTH != 0
}
