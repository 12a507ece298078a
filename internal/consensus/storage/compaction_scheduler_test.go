package storage

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lumen.example/lumen.git/internal/testsupport"
)

// Each Open flushes one table, so at times a compaction is due before it writes its OPTIONS file.
func TestOpenThatFailsAfterItsFlushStartsNoCompaction(t *testing.T) {
	memory, model, random := vfs.NewCrashableMem(), new(Memory), rand.New(rand.NewPCG(1, 0))
	failOptionsFile := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") {
			return syscall.ENOSPC
		}
		return nil
	})
	for range 12 {
		disk, _ := openDisk(t, memory)
		// After an Open that succeeds, compactions do run.
		testsupport.WaitUntil(t, time.Minute, func() bool { return disk.database.Metrics().Levels[0].Sublevels < 4 })
		fillDisk(t, disk, model, random, 3, func(Update) {})
		closeDisk(t, disk)
		fullDisk := errorfs.Wrap(memory.CrashClone(vfs.CrashCloneCfg{}), failOptionsFile)
		if _, _, err := Open(fullDisk, testDirectory); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Open = %v, expected ENOSPC", err)
		}
	}
}
