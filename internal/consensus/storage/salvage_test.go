package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestSalvageFailsWithoutATemporaryDirectory(t *testing.T) {
	directory := t.TempDir()
	disk, _, err := Open(PrivateFileSystem, directory)
	if err != nil {
		t.Fatal(err)
	}
	closeDisk(t, disk)
	t.Setenv("TMPDIR", filepath.Join(directory, "absent"))
	if stores, err := Salvage(directory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Salvage returns %d stores and the error %v, expected the failure of $TMPDIR", len(stores), err)
	}
}

func TestSalvageReportsLostSyncedWrites(t *testing.T) {
	directory := t.TempDir()
	disk, _, err := Open(PrivateFileSystem, directory)
	if err == nil {
		err = disk.Save(Update{HardState: &raftpb.HardState{Term: new(uint64(2))}, Sync: true})
	}
	if err != nil {
		t.Fatal(err)
	}
	closeDisk(t, disk)
	requireDamage := func(isExpected bool) {
		t.Helper()
		if stores, err := Salvage(directory); err != nil || len(stores) != 1 || (stores[0].Err != nil) != isExpected {
			t.Fatalf("Salvage returns %+v and %v, expected one store with damage: %t", stores, err, isExpected)
		}
	}
	requireDamage(false)
	paths, _ := filepath.Glob(filepath.Join(directory, storeName, logName, "*.log"))
	for _, path := range paths {
		if err := os.Truncate(path, 0); err != nil {
			t.Fatal(err)
		}
	}
	requireDamage(true)
}
