package supervisor

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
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
		grant := m.launchLegacyReplacement(0, 1, legacyName)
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

// launchLegacyReplacement saves no name of the directory, as fef1084 did.
func (m *testMachine) launchLegacyReplacement(original region.InstanceID, generation region.Generation, directoryName string) region.Grant {
	grant := m.addReplacement(original, newShellSpec("echo $LUMEN_INDEX >>users; "+readyDaemonScript))
	grant.Generation = generation
	r := m.newRecord(grant, region.PhaseStarting)
	r.DirectoryName = directoryName
	legacy := m.newAttempt(r)
	legacy.record.DirectoryName = ""
	m.launchAttempt(legacy)
	m.waitForLastPhase(grant, region.PhaseRunning)
	_ = os.Remove(filepath.Join(m.getInstancesDirectory(), m.buildPaths(grant.Instance).directoryName)) // it made no link either
	return grant
}

func TestLegacyDirectoriesReturnToTheirReplacements(t *testing.T) {
	t.Parallel()
	for _, bootIDs := range [][]region.BootID{{"boot-1"}, {"boot-1", "boot-2"}, {"boot-2"}} {
		m := newTestMachine(t)
		m.reopen()
		grants := []region.Grant{m.launchLegacyReplacement(0, 2, "db-0-replacement-0"), m.launchLegacyReplacement(1, 1, "db-0-replacement-1")}
		for _, grant := range grants {
			m.Stop(grant)
			m.waitForLastPhase(grant, region.PhaseExited)
		}
		for _, m.settings.BootID = range bootIDs {
			m.reopen()
		}
		for _, grant := range slices.Backward(grants) {
			spec := newShellSpec(`[ "$(cat users)" = $LUMEN_INDEX ] && : >checked && exec sleep 1000`)
			spec.Probe.Command, grant.Generation = []string{"test", "-e", "checked"}, 3
			m.addReplacement(grant.Instance.Original(), spec)
			m.Launch(grant)
			m.waitForLastPhase(grant, region.PhaseRunning)
		}
	}
}
