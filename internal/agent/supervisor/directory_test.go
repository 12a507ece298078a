package supervisor

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const readyDaemonScript = "touch ready; exec sleep 1000"

// addReplacement gives the open supervisor the spec of the first replacement of original, and returns its first grant.
func (m *testMachine) addReplacement(original region.InstanceID, spec Spec) region.Grant {
	id, specs := region.NewReplacementID(original, 1), maps.Clone(m.getSpecs())
	spec.Index = manifest.JoinIndex(region.InstanceIndex(original), 1)
	specs[id] = spec
	m.SetSpecs(specs)
	return region.Grant{Instance: id, Generation: 1}
}

func (m *testMachine) waitForLastPhase(grant region.Grant, expected region.Phase) {
	m.Helper()
	waitUntil(m, "phase "+expected.String(), func() bool {
		phases := m.getPhases(grant)
		if len(phases) > 0 && expected.IsOpen() && !phases[len(phases)-1].IsOpen() {
			m.Fatalf("phases of %v = %v, expected %v", grant, phases, expected)
		}
		return len(phases) > 0 && phases[len(phases)-1] == expected
	})
}

func (m *testMachine) expectDirectory(grant region.Grant, expected string) {
	m.Helper()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if actual := filepath.Base(filepath.Dir(m.attempts[grant.Instance].paths.dataDirectory)); actual != expected {
		m.Errorf("directory of %v = %q, expected %q", grant, actual, expected)
	}
}

func TestReplacementsHaveSeparateDirectoriesInAnyOrder(t *testing.T) {
	m := newTestMachine(t)
	m.reopen()
	higher := m.addReplacement(1, newShellSpec(readyDaemonScript))
	m.Launch(higher)
	lower := m.addReplacement(0, newShellSpec(readyDaemonScript))
	m.Launch(lower)
	m.expectDirectory(higher, "db-r20000001")
	m.expectDirectory(lower, "db-r20000000")
}

func TestAdoptedReplacementKeepsItsDirectory(t *testing.T) {
	m := newTestMachine(t)
	m.reopen()
	grant := m.addReplacement(0, newShellSpec(readyDaemonScript))
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
	m.reopen() // without the spec
	m.expectDirectory(grant, "db-r20000000")
}

func TestReplacementWithTheLongestServiceNameLaunches(t *testing.T) {
	m, spec := newTestMachine(t), newShellSpec(readyDaemonScript)
	spec.ServiceName, spec.Port = strings.Repeat("a", input.MaxNameLength), 65535
	m.reopen()
	grant := m.addReplacement(0, spec)
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
}

func TestLaunchWaitsForAnotherAttemptInItsDirectory(t *testing.T) {
	heir := newShellSpec(readyDaemonScript)
	heir.InheritsDirectory = true
	m, grant := newTestMachine(t, newShellSpec(readyDaemonScript), heir), region.Grant{Instance: 1, Generation: 1}
	m.reopen()
	m.Launch(firstGrant)
	m.waitForLastPhase(firstGrant, region.PhaseRunning)
	m.Launch(grant)
	waitUntil(t, "the launch", func() bool {
		return len(m.getPhases(grant)) > 0 || strings.Contains(m.GetDiagnosis(1).LaunchWait, "another instance")
	})
	if phases := m.getPhases(grant); len(phases) > 0 {
		t.Fatalf("phases = %v, expected none while instance 0 runs", phases)
	}
	m.Stop(firstGrant)
	m.waitForLastPhase(grant, region.PhaseRunning)
}

func TestReplacementKeepsItsLegacyDirectory(t *testing.T) {
	for legacyName, isRunning := range map[string]bool{"db-0-replacement-3": true, "db-0-replacement-0": false} {
		m := newTestMachine(t)
		m.reopen()
		grant := m.addReplacement(0, newShellSpec(readyDaemonScript))
		r := m.newRecord(grant, region.PhaseStarting)
		r.DirectoryName = legacyName
		legacy := m.newAttempt(r)
		legacy.record.DirectoryName = ""
		m.launchAttempt(legacy)
		m.waitForLastPhase(grant, region.PhaseRunning)
		if isRunning {
			m.reopen()
			m.expectDirectory(grant, legacyName)
		}
		m.Stop(grant)
		m.waitForLastPhase(grant, region.PhaseExited)
		m.reopen()
		m.addReplacement(0, newShellSpec(readyDaemonScript))
		grant.Generation++
		m.Launch(grant)
		m.expectDirectory(grant, legacyName)
		if _, err := os.Stat(filepath.Dir(m.findLogPath(grant.Instance))); err != nil {
			t.Error(err)
		}
	}
}
