package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

func TestStateFilesOfEarlierBootAreRemoved(t *testing.T) {
	m := newTestMachine(t, newShellSpec("true"))
	m.reopen()
	earlier, paths := m.newRecord(region.Grant{Instance: 9, Generation: 1}, region.PhaseCompleted), m.buildPaths(9)
	earlier.BootID = "earlier"
	requireSuccess(t, errors.Join(writeRecord(paths.record, earlier), os.WriteFile(paths.success, nil, fileMode)))
	m.reopen()
	if actual, err := os.ReadDir(filepath.Dir(paths.record)); len(actual) > 0 || err != nil {
		t.Errorf("state files = %v, %v; expected none", actual, err)
	}
}

// FuzzDecodeRecord adds the checksum, which no mutation would find.
func FuzzDecodeRecord(f *testing.F) {
	f.Add(`{"version":1,"identity_hash":5,"boot_id":"b","instance":3,"generation":2,"phase":2,"pid":7,"start_ticks":9,"was_ready":true,"kill_at":4}`)
	path := filepath.Join(f.TempDir(), "0.record")
	f.Fuzz(func(t *testing.T, encoded string) {
		expected, err := decodeRecord([]byte(formatChecksum([]byte(encoded)) + " " + encoded))
		if err != nil {
			return
		}
		requireSuccess(t, writeRecord(path, expected)) // over the previous input's record
		if actual, err := readRecord(path); actual != expected || err != nil {
			t.Fatalf("record = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}
