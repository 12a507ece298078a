package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
)

const testDirectory = "/node/raft"

func openDisk(t *testing.T, fileSystem vfs.FS) (*Disk, State) {
	t.Helper()
	disk, state, err := Open(fileSystem, testDirectory)
	if err != nil {
		t.Fatal(err)
	}
	return disk, state
}

func closeDisk(t *testing.T, disk *Disk) {
	t.Helper()
	if err := disk.Close(); err != nil {
		t.Fatal(err)
	}
}

func loadState(t *testing.T, fileSystem vfs.FS) State {
	t.Helper()
	disk, state := openDisk(t, fileSystem)
	closeDisk(t, disk)
	return state
}

func formatState(state State) string {
	text := fmt.Sprintf("term %d, commit %d, snapshot %d %q, damage %q, entries",
		state.HardState.GetTerm(), state.HardState.GetCommit(), GetSnapshotIndex(state.Snapshot), state.SnapshotBody, state.Damage)
	for _, entry := range state.Entries {
		text += fmt.Sprintf(" %d:%.8x", entry.GetIndex(), entry.GetData())
	}
	return text
}

// drawUpdate returns an append, an overwrite, a compaction or a received snapshot that is valid after state.
func drawUpdate(random *rand.Rand, state State) Update {
	commit := state.HardState.GetCommit()
	lastIndex := uint64(GetSnapshotIndex(state.Snapshot)) + uint64(len(state.Entries))
	update := Update{Sync: random.IntN(3) > 0}
	if kind := random.IntN(6); kind < 2 || state.Snapshot == nil {
		if kind == 0 || state.Snapshot == nil {
			commit, update.DiscardLog = commit+1+random.Uint64N(3), true
		}
		update.Snapshot, update.Sync = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(commit)}}, true
	} else {
		firstIndex := commit + 1 + random.Uint64N(lastIndex-commit+1)
		for offset := range 1 + random.Uint64N(5) {
			data := make([]byte, 8+random.IntN(8000))
			for index := range data {
				data[index] = byte(random.Uint32())
			}
			update.Entries = append(update.Entries, &raftpb.Entry{Index: new(firstIndex + offset), Data: data})
		}
		commit += random.Uint64N(2)
	}
	update.HardState = &raftpb.HardState{Term: new(state.HardState.GetTerm() + 1), Commit: &commit}
	return update
}

func saveWithSnapshot(store Store, update Update) error {
	index := GetSnapshotIndex(update.Snapshot)
	if index > 0 {
		if err := store.WriteSnapshot(index, fmt.Appendf(nil, "body %d", index)); err != nil {
			return err
		}
	}
	return errors.Join(store.Save(update), store.RemoveSnapshotsBefore(index))
}

// fillDisk applies count random updates to disk and, synced, to model. It calls onSaved after each.
func fillDisk(t *testing.T, disk *Disk, model *Memory, random *rand.Rand, count int, onSaved func(Update)) {
	for range count {
		update := drawUpdate(random, model.Load())
		if err := errors.Join(saveWithSnapshot(disk, update), saveWithSnapshot(model, update), model.Save(Update{Sync: true})); err != nil {
			t.Fatal(err)
		}
		onSaved(update)
	}
}

// P3: a power cut before any file operation leaves the last synced state or a later one, undamaged.
func TestPowerCutKeepsEverySyncedUpdate(t *testing.T) {
	type crash struct {
		fileSystem *vfs.MemFS
		syncedTerm uint64
	}
	var (
		mutex      sync.Mutex
		crashes    []crash
		syncedTerm atomic.Uint64 // each update has the next term
		model      Memory
	)
	memory, crashRandom, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(1, 2))
	crashing := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if term := syncedTerm.Load(); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			survival := vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * crashRandom.IntN(2), RNG: crashRandom}
			crashes = append(crashes, crash{memory.CrashClone(survival), term})
		}
		return nil
	}))
	expectedByTerm := []string{formatState(State{})}
	for range 2 {
		disk, _ := openDisk(t, crashing)
		fillDisk(t, disk, &model, random, 30, func(update Update) {
			expectedByTerm = append(expectedByTerm, formatState(model.Load()))
			if update.Sync {
				syncedTerm.Store(update.HardState.GetTerm())
			}
		})
		closeDisk(t, disk)
	}
	for index, crash := range crashes {
		state := loadState(t, crash.fileSystem)
		if expected := expectedByTerm[max(crash.syncedTerm, state.HardState.GetTerm())]; formatState(state) != expected {
			t.Fatalf("after crash %d of %d:\n  actual %s\nexpected %s", index, len(crashes), formatState(state), expected)
		}
	}
	t.Logf("checked %d crash points", len(crashes))
}

func TestDamagedStoreIsMovedAsideAndNamed(t *testing.T) {
	for _, test := range []struct{ directory, nameFragment string }{
		{"store", "snapshot-"}, {"store/log", ".sst"}, {"store/log", ".log"}, {"store/log", "MANIFEST-"},
	} {
		t.Run(test.nameFragment, func(t *testing.T) {
			memory, model, random := vfs.NewMem(), new(Memory), rand.New(rand.NewPCG(2, 0))
			for range 2 {
				disk, _ := openDisk(t, memory)
				fillDisk(t, disk, model, random, 30, func(Update) {})
				closeDisk(t, disk)
			}
			directory := memory.PathJoin(testDirectory, test.directory)
			names, _ := memory.List(directory)
			for _, name := range names {
				if contents, _ := readFile(memory, memory.PathJoin(directory, name)); strings.Contains(name, test.nameFragment) && len(contents) > 0 {
					contents[len(contents)/20] ^= 1
					if err := replaceFile(memory, memory.PathJoin(directory, name), strings.NewReader(string(contents))); err != nil {
						t.Fatal(err)
					}
				}
			}
			for range 2 { // a restart still names the file
				state := loadState(t, memory)
				t.Log(state.Damage)
				if state.HardState != nil || !strings.Contains(state.Damage, test.nameFragment) {
					t.Fatalf("state = %s, expected an empty one whose damage names %q", formatState(state), test.nameFragment)
				}
			}
			if kept, _ := memory.List(memory.PathJoin(testDirectory, "damaged-1", logName)); len(kept) == 0 {
				t.Error("the damaged store was not kept")
			}
		})
	}
}

func TestHostErrorFailsWritesAndOpenButIsNoDamage(t *testing.T) {
	memory, model := vfs.NewCrashableMem(), new(Memory)
	var isFailing atomic.Bool
	failSyncs := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			return syscall.EIO
		}
		return nil
	})
	disk, _ := openDisk(t, errorfs.Wrap(memory, failSyncs))
	fillDisk(t, disk, model, rand.New(rand.NewPCG(3, 0)), 1, func(Update) {})
	isFailing.Store(true)
	saveError := disk.Save(Update{HardState: &raftpb.HardState{Term: new(uint64(9))}, Sync: true})
	snapshotError := disk.WriteSnapshot(region.LedgerIndex(99), nil)
	restarted := memory.CrashClone(vfs.CrashCloneCfg{})
	_, _, openError := Open(errorfs.Wrap(restarted, failSyncs), testDirectory)
	for _, err := range []error{saveError, snapshotError, openError} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("error = %v, expected EIO", err)
		}
	}
	if actual, expected := formatState(loadState(t, restarted.CrashClone(vfs.CrashCloneCfg{}))), formatState(model.Load()); actual != expected {
		t.Errorf("state after the failure = %s, expected %s", actual, expected)
	}
}

func TestStoreIsNeitherSharedNorOverwritten(t *testing.T) {
	memory := vfs.NewMem()
	disk, _ := openDisk(t, memory)
	if _, _, err := Open(memory, testDirectory); err == nil {
		t.Error("a second Open succeeded")
	}
	if err := Create(memory, testDirectory, nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("Create over a store = %v, expected fs.ErrExist", err)
	}
	if err := disk.database.Set([]byte{versionKey}, []byte("2"), nil); err != nil {
		t.Fatal(err)
	}
	closeDisk(t, disk)
	if _, _, err := Open(memory, testDirectory); !errors.Is(err, diskformat.ErrVersion) {
		t.Errorf("Open of a newer format = %v, expected diskformat.ErrVersion", err)
	}
}
