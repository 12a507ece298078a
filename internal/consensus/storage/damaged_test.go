package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

func TestOldDamagedStoresAreRemovedOnlyAfterCatchingUp(t *testing.T) {
	memory := vfs.NewMem()
	for number := 7; number <= 11; number++ {
		if err := CreateDirectory(memory, memory.PathJoin(testDirectory, fmt.Sprintf(damagedPattern, number))); err != nil {
			t.Fatal(err)
		}
	}
	for _, expected := range [][]int{{7, 8, 9, 10, 11}, {9, 10, 11}} {
		disk, _ := openDisk(t, memory)
		if actual := disk.listDamagedNumbers(); !slices.Equal(actual, expected) {
			t.Errorf("damaged stores = %v, expected %v", actual, expected)
		}
		index := new(uint64(5))
		update := Update{HardState: &raftpb.HardState{Commit: index}, Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: index}}}
		if err := errors.Join(disk.WriteSnapshot(5, nil), disk.Save(update)); err != nil {
			t.Fatal(err)
		}
		closeDisk(t, disk)
	}
}
