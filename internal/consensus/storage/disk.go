package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
)

// A node's directory holds a lock file and one store, which holds the log and the snapshots. A store
// is created, and moved aside, by one rename, so a crash never leaves half of one.
const (
	lockName        = "lock"
	storeName       = "store"
	logName         = "log"
	damageName      = "damage.txt"
	snapshotPattern = "snapshot-%020d"
	damagedPattern  = "damaged-%d"
)

const maxDamagedStores = 3

// Disk is the Store of a real node: a Pebble database for the log, and a file for each snapshot.
type Disk struct {
	*pebbleLog
	fileSystem    vfs.FS
	directory     string
	lock          io.Closer
	watermark     vfs.File   // nil while Create fills the store
	snapshotMutex sync.Mutex // a local and a received snapshot can have the same index
}

// GetStorePath returns the path of the store in a node's directory.
func GetStorePath(directory string) string { return filepath.Join(directory, storeName) }

// Create makes a new store in directory and lets populate fill it. It fails if a store exists.
func Create(fileSystem vfs.FS, directory string, populate func(Store) error) error {
	storePath := fileSystem.PathJoin(directory, storeName)
	if _, err := fileSystem.Stat(storePath); err == nil {
		return fmt.Errorf("create log store %s: %w", storePath, fs.ErrExist)
	}
	disk := &Disk{fileSystem: fileSystem, directory: storePath + ".tmp"}
	err := errors.Join(fileSystem.RemoveAll(disk.directory), CreateDirectory(fileSystem, disk.directory))
	if err != nil {
		return err
	}
	if disk.pebbleLog, err = createPebbleLog(fileSystem, disk.getPath(logName)); err != nil {
		return err
	}
	if err := errors.Join(populate(disk), disk.close()); err != nil {
		return err
	}
	return renameDurably(fileSystem, disk.directory, storePath)
}

// Open locks directory and reads its store. A missing store is created empty. A damaged one is moved
// aside, and replaced by an empty one whose State.Damage names the cause.
func Open(fileSystem vfs.FS, directory string) (*Disk, State, error) {
	if err := CreateDirectory(fileSystem, directory); err != nil {
		return nil, State{}, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockName))
	if err != nil {
		return nil, State{}, fmt.Errorf("lock %s, which another process may be using: %w", directory, err)
	}
	disk := &Disk{fileSystem: fileSystem, directory: fileSystem.PathJoin(directory, storeName), lock: lock}
	state, err := disk.load()
	if IsDamage(err) {
		err = disk.moveAside(err)
		if err == nil {
			state, err = disk.load()
		}
	}
	if err != nil {
		return nil, State{}, errors.Join(err, lock.Close())
	}
	if state.Snapshot == nil {
		state.Damage = disk.describeLatestDamage()
	} else {
		disk.removeOldDamagedStores()
	}
	return disk, state, nil
}

// IsDamage reports whether an error from reading stored data means that it is bad or missing. An
// error of the host, such as a denied permission, may pass and so is no reason to abandon the data.
func IsDamage(err error) bool {
	if errno, isHostError := errors.AsType[syscall.Errno](err); isHostError {
		return errno == syscall.ENOENT
	}
	return err != nil && !errors.Is(err, diskformat.ErrVersion)
}

func (d *Disk) load() (state State, err error) {
	if _, err := d.fileSystem.Stat(d.directory); errors.Is(err, fs.ErrNotExist) {
		if err := Create(d.fileSystem, d.fileSystem.PathDir(d.directory), func(Store) error { return nil }); err != nil {
			return State{}, err
		}
	}
	if cause, err := readFile(d.fileSystem, d.getPath(damageName)); err == nil {
		return State{}, errors.New(string(cause))
	}
	if d.pebbleLog, state, err = openPebbleLog(d.fileSystem, d.getPath(logName), d.recordDamage); err != nil {
		return State{}, err
	}
	if state.Snapshot != nil {
		if state.SnapshotBody, err = d.ReadSnapshot(GetSnapshotIndex(state.Snapshot)); err != nil {
			return State{}, errors.Join(err, d.close())
		}
	}
	if err := d.checkWatermark(); err != nil {
		return State{}, errors.Join(err, d.close())
	}
	return state, nil
}

// recordDamage marks the store, so that the next Open moves it aside even if it can read every key.
func (d *Disk) recordDamage(cause error) error {
	return replaceFile(d.fileSystem, d.getPath(damageName), strings.NewReader(cause.Error()))
}

func (d *Disk) moveAside(cause error) error {
	if err := d.recordDamage(cause); err != nil {
		return errors.Join(cause, err)
	}
	highestNumber := slices.Max(append(d.listDamagedNumbers(), 0))
	return renameDurably(d.fileSystem, d.directory, d.getDamagedPath(highestNumber+1))
}

// listDamagedNumbers returns the numbers of the stores that were moved aside, oldest first.
func (d *Disk) listDamagedNumbers() (numbers []int) {
	names, _ := d.fileSystem.List(d.fileSystem.PathDir(d.directory))
	for _, name := range names {
		var number int
		if _, err := fmt.Sscanf(name, damagedPattern, &number); err == nil && name == fmt.Sprintf(damagedPattern, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (d *Disk) getDamagedPath(number int) string {
	return d.fileSystem.PathJoin(d.fileSystem.PathDir(d.directory), fmt.Sprintf(damagedPattern, number))
}

// removeOldDamagedStores needs a node that has caught up: until then they may hold the only copy of the ledger.
func (d *Disk) removeOldDamagedStores() {
	numbers := d.listDamagedNumbers()
	for _, number := range numbers[:max(0, len(numbers)-maxDamagedStores)] {
		_ = d.fileSystem.RemoveAll(d.getDamagedPath(number)) // the next Open tries again
	}
}

func (d *Disk) describeLatestDamage() string {
	numbers := d.listDamagedNumbers()
	if len(numbers) == 0 {
		return ""
	}
	path := d.getDamagedPath(slices.Max(numbers))
	cause, _ := readFile(d.fileSystem, d.fileSystem.PathJoin(path, damageName)) // the path alone is still useful
	return fmt.Sprintf("%s (the damaged store is kept in %s)", cause, path)
}

func (d *Disk) getPath(name string) string { return d.fileSystem.PathJoin(d.directory, name) }

// WriteSnapshot implements Store.
func (d *Disk) WriteSnapshot(index region.LedgerIndex, body []byte) error {
	d.snapshotMutex.Lock()
	defer d.snapshotMutex.Unlock()
	return WriteChecksummedFile(d.fileSystem, d.getPath(fmt.Sprintf(snapshotPattern, index)), body)
}

// ReadSnapshot implements Store.
func (d *Disk) ReadSnapshot(index region.LedgerIndex) ([]byte, error) {
	return ReadChecksummedFile(d.fileSystem, d.getPath(fmt.Sprintf(snapshotPattern, index)))
}

// RemoveSnapshotsBefore implements Store. It also removes their unfinished temporary files.
func (d *Disk) RemoveSnapshotsBefore(index region.LedgerIndex) error {
	d.snapshotMutex.Lock()
	defer d.snapshotMutex.Unlock()
	names, err := d.fileSystem.List(d.directory)
	for _, name := range names {
		if name >= fmt.Sprintf(snapshotPattern, 0) && name < fmt.Sprintf(snapshotPattern, index) {
			err = errors.Join(err, d.fileSystem.Remove(d.getPath(name)))
		}
	}
	return err
}
