package instancedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	directoryMode = 0o700
	fileMode      = 0o600
	// diskSlotCount bounds the threads that wait for the disk. A call that blocks loses its slot after diskSlotDuration.
	diskSlotCount    = 2
	diskSlotDuration = 250 * time.Millisecond
)

// update is one scan of a service's directories, with the decisions that follow from it.
type update struct {
	*Store
	requests    []Request
	directories []*directory
	assignments map[region.InstanceID]*assignment

	supersedeMutex sync.Mutex // the new directories of one port may be written concurrently
}

func (s *Store) takeDiskSlot() (release func()) {
	s.diskSlots <- struct{}{}
	releaseOnce := sync.OnceFunc(func() { <-s.diskSlots })
	timer := time.AfterFunc(diskSlotDuration, releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}
}

func (u *update) findDirectory(name string) *directory {
	return u.directories[slices.IndexFunc(u.directories, func(d *directory) bool { return d.name == name })]
}

// findEarlyIdentity returns what the directory of r must get without a launch: its first identity, or a change of its Retirement.
func (u *update) findEarlyIdentity(r Request, assigned *assignment) (identity Identity, isDue bool) {
	identity = assigned.identity
	if !assigned.isOwned {
		return identity, assigned.isNew && assigned.refusal == nil && !r.IsRemoved && r.ReplacementNumber == 0
	}
	if stored := u.findDirectory(assigned.name).identity; stored != nil {
		identity = *stored
		identity.Retirement = r.getRetirement()
		return identity, stored.Retirement != identity.Retirement && len(assigned.otherNames) == 0
	}
	identity.Port = assigned.formerPort
	return identity, assigned.refusal == nil || !assigned.isEmpty
}

// writeAssignment is safe to interrupt at any point: the next scan then gives the instance the same directory.
func (u *update) writeAssignment(assigned *assignment, identity Identity) error {
	path := filepath.Join(u.config.Path, assigned.name)
	if err := u.writeIdentity(path, identity); err != nil {
		return err
	}
	for _, name := range assigned.otherNames {
		if err := errors.Join(os.Remove(filepath.Join(u.config.Path, name, identityFile)), u.syncPath(filepath.Join(u.config.Path, name))); err != nil {
			return err
		}
	}
	if assigned.isNew && identity.ReplacementNumber == 0 {
		if err := u.supersedeDirectories(identity.Port); err != nil {
			return err
		}
	}
	if err := os.Mkdir(filepath.Join(path, DataDirectory), directoryMode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// supersedeDirectories keeps the older directories of a port from being taken over, as after the loss of the new one.
func (u *update) supersedeDirectories(port uint16) (err error) {
	u.supersedeMutex.Lock()
	defer u.supersedeMutex.Unlock()
	for _, d := range u.directories {
		isDeclared := slices.ContainsFunc(u.requests, func(r Request) bool { return !r.IsRemoved && u.assignments[r.Instance].name == d.name })
		if d.identity != nil && d.port == port && !d.identity.IsSuperseded && !d.isReplacement && !isDeclared {
			identity := *d.identity
			identity.IsSuperseded = true
			err = errors.Join(err, u.writeIdentity(filepath.Join(u.config.Path, d.name), identity))
		}
	}
	return err
}

// writeIdentity replaces the file atomically and durably. Each step queues for a slot again, so that concurrent calls
// take each step together, and the file system commits its journal once for all of them.
func (s *Store) writeIdentity(directory string, identity Identity) error {
	path := filepath.Join(directory, identityFile)
	temporaryPath := path + ".new"
	for _, step := range []func() error{
		func() error {
			return errors.Join(os.MkdirAll(directory, directoryMode), writeFile(temporaryPath, identity.encode()))
		},
		func() error { return s.syncPath(temporaryPath) },
		func() error { return os.Rename(temporaryPath, path) },
		func() error { return s.syncPath(directory) },
	} {
		release := s.takeDiskSlot()
		err := step()
		if release(); err != nil {
			return err
		}
	}
	return nil
}

// writeFile also begins the writeback, which allocates the file's block before the first sync of its group.
func writeFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // only a hint
	return errors.Join(err, file.Close())
}

func (s *Store) syncPath(path string) error {
	if s.config.SkipsSync {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
