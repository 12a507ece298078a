package supervisor

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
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

func TestSuccessOfEarlierBootIsOverwritten(t *testing.T) {
	t.Parallel()
	spec := newShellSpec("test ! -e fails")
	spec.Type = manifest.TypeOneshot
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseCompleted)
	m.createFile("fails")
	for range 2 { // the first Open of a boot, and a later one
		m.closeSupervisor()
		requireSuccess(t, KillAll(m.settings.Identity))
		m.settings.BootID = "boot-2"
		if actual := m.reopen(); len(actual) > 0 {
			t.Fatalf("inventory after a reboot = %v, expected none", actual)
		}
	}
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseExited)
	m.closeSupervisor()
	requireSuccess(t, KillAll(m.settings.Identity))
	m.reopenExpecting(region.PhaseExited)
}

func TestOnlyDamageWithinOneBootIsAWarning(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		nextBootID                     region.BootID
		damagesMachine, expectsWarning bool
	}{"restart": {"boot-1", false, true}, "reboot": {"boot-2", false, false}, "reboot with all files torn": {"boot-2", true, false}} {
		t.Run(name, func(t *testing.T) {
			m := newTestMachine(t, newShellSpec("true"))
			m.reopen()
			m.closeSupervisor()
			requireSuccess(t, errors.Join(os.WriteFile(m.buildPaths(0).record, nil, fileMode), os.WriteFile(m.buildPaths(1).record, make([]byte, 400), fileMode)))
			if testCase.damagesMachine {
				requireSuccess(t, os.Truncate(m.settings.getSavedPath(), 0))
			}
			var log strings.Builder
			m.settings.BootID, m.settings.Logger = testCase.nextBootID, slog.New(slog.NewTextHandler(&log, nil))
			m.reopen()
			m.closeSupervisor()
			if actual := strings.Contains(log.String(), "damaged"); actual != testCase.expectsWarning {
				t.Errorf("log = %q, expected a warning: %t", log.String(), testCase.expectsWarning)
			}
		})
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
