package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

// b72c9077 has run port 5001 in db-5001-0. The recovered plan gives it db-5000-0.
func TestLaunchRefusesAnotherDirectoryThanThatOfALostPlan(t *testing.T) {
	t.Parallel()
	former, present := newShellSpec(readyDaemonScript), newShellSpec(readyDaemonScript)
	former.Port, former.IsRemoved, present.Port, present.InheritsDirectory = 5000, true, 5001, true
	present.Directory.Port, present.Directory.MayHaveData = present.Port, true
	m := newTestMachine(t, former, present)
	m.reopen()
	lostPath := filepath.Join(m.getInstancesDirectory(), "db-5001-0")
	requireSuccess(t, os.MkdirAll(filepath.Join(lostPath, "data", "rows"), directoryMode))
	requireSuccess(t, os.WriteFile(filepath.Join(lostPath, "last-launch"), []byte("port 05001 generation 0000000001\nmachine 0000abcd\n"), fileMode))

	grant := region.Grant{Instance: 1, Generation: region.Epoch(1).GetBaseGeneration() + 1}
	m.Launch(grant)
	waitUntil(t, "the result of the launch", func() bool { return len(m.getPhases(grant)) > 0 })
	if actual, expected := fmt.Sprint(m.GetDiagnosis(1)), "had the data directory db-5001-0, but the plan gives it db-5000-0"; !strings.Contains(actual, expected) {
		t.Fatalf("GetDiagnosis() = %s, expected %q", actual, expected)
	}

	requireSuccess(t, os.Rename(lostPath, lostPath+".old"))
	grant.Generation++
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
}
