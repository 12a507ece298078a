package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

// newMachineWithLostPlan runs db in db-5001-0, and returns its grant under a recovered plan that gives it db-5000-0.
func newMachineWithLostPlan(t *testing.T) (*testMachine, region.Grant) {
	former, present := newShellSpec(readyDaemonScript), newShellSpec(readyDaemonScript)
	former.Port, present.Port = 5000, 5001
	m := launchOne(t, present)
	m.waitForLastPhase(firstGrant, region.PhaseRunning)
	m.Stop(firstGrant)
	waitUntil(t, "the exit", func() bool { phases := m.getPhases(firstGrant); return !phases[len(phases)-1].IsOpen() })

	former.IsRemoved, present.InheritsDirectory = true, true
	m.settings.Specs = map[region.InstanceID]Spec{0: former, 1: present}
	m.reopen()
	return m, region.Grant{Instance: 1, Generation: region.Epoch(1).GetBaseGeneration() + 1}
}

func TestLaunchRefusesAnotherDirectoryThanThatOfALostPlan(t *testing.T) {
	m, grant := newMachineWithLostPlan(t)
	m.Launch(grant)
	waitUntil(t, "the result of the launch", func() bool { return len(m.getPhases(grant)) > 0 })
	if actual, expected := fmt.Sprint(m.GetDiagnosis(1)), "had the data directory db-5001-0, but the plan gives it db-5000-0"; !strings.Contains(actual, expected) {
		t.Fatalf("GetDiagnosis() = %s, expected %q", actual, expected)
	}

	requireSuccess(t, os.Rename(filepath.Join(m.getInstancesDirectory(), "db-5001-0"), filepath.Join(m.getInstancesDirectory(), "db-5000-0")))
	grant.Generation++
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
}

func TestRenamedMachineRefusesAnotherDirectory(t *testing.T) {
	for machineName, isRefused := range map[string]bool{"M1": false, "m1-new": true} {
		m, grant := newMachineWithLostPlan(t)
		m.settings.MachineName, grant.Generation = machineName, firstGrant.Generation+1
		m.reopen()
		m.Launch(grant)
		if !isRefused {
			m.waitForLastPhase(grant, region.PhaseRunning)
			continue
		}
		waitUntil(t, "the result of the launch", func() bool { return len(m.getPhases(grant)) > 0 })
		if actual, expected := fmt.Sprint(m.GetDiagnosis(1)), "had the data directory db-5001-0"; !strings.Contains(actual, expected) {
			t.Errorf("GetDiagnosis() = %s, expected %q", actual, expected)
		}
	}
}

func TestRenamedMachineRefusesAnEmptyDirectoryAfterAPortChange(t *testing.T) {
	for _, test := range []struct {
		machineName           string
		hasSibling, isRefused bool
	}{{"m1-new", false, true}, {"m1-new", true, false}, {"m1", false, false}} {
		m, grant := newMachineWithLostPlan(t)
		formerPath := filepath.Join(m.getInstancesDirectory(), "db-5001-0")
		requireSuccess(t, os.WriteFile(filepath.Join(formerPath, "data", "rows"), nil, fileMode))
		sibling, present := newShellSpec(readyDaemonScript), newShellSpec(readyDaemonScript)
		sibling.Port, present.Port = 5001, 5002
		m.settings.MachineName, m.settings.Specs = test.machineName, map[region.InstanceID]Spec{1: present}
		if test.hasSibling {
			m.settings.Specs[0] = sibling
		}
		m.reopen()
		if test.isRefused {
			m.Launch(grant)
			waitUntil(t, "the result of the launch", func() bool { return len(m.getPhases(grant)) > 0 })
			if actual, expected := fmt.Sprint(m.GetDiagnosis(1)), "has left data in db-5001-0"; !strings.Contains(actual, expected) {
				t.Fatalf("GetDiagnosis() = %s, expected %q", actual, expected)
			}
			requireSuccess(t, os.Rename(formerPath, filepath.Join(m.getInstancesDirectory(), "db-5002-0")))
			grant.Generation++
		}
		m.Launch(grant)
		m.waitForLastPhase(grant, region.PhaseRunning)
	}
}

func TestRenamedDirectoryBlocksNoLaunch(t *testing.T) {
	m, grant := newMachineWithLostPlan(t)
	path := filepath.Join(m.getInstancesDirectory(), "db-5001-0")
	requireSuccess(t, os.Rename(path, path+".damaged"))
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
}

func TestOpenIdentifiesAProcessOfAnEarlierEpochWithoutSavedState(t *testing.T) {
	launched := newShellSpec(readyDaemonScript)
	m, other := launchOne(t, launched), launched
	m.expectPhases(region.PhaseRunning)
	m.loseSavedState()
	other.ServiceName = "other"
	m.settings.Specs, m.settings.BaseGeneration = map[region.InstanceID]Spec{firstGrant.Instance: other}, region.Epoch(1).GetBaseGeneration()+1
	m.reopen()
	if saved := m.GetAdoptedSpecs()[firstGrant]; !saved.IsSameInstance(launched) {
		t.Errorf("GetAdoptedSpecs() = %v, expected service %q", m.GetAdoptedSpecs(), launched.ServiceName)
	}
}

func TestKnownLostDirectoryOfAnEarlierReleaseIsNotDetected(t *testing.T) {
	m, grant := newMachineWithLostPlan(t)
	requireSuccess(t, os.Remove(filepath.Join(m.getInstancesDirectory(), "db-5001-0", lastLaunchFile)))
	m.Launch(grant)
	waitUntil(t, "the result of the launch", func() bool { return len(m.getPhases(grant)) > 0 })
	testsupport.ExpectKnownIssue(t, m.getPhases(grant)[0].IsOpen(), "db starts in db-5000-0, although an earlier release ran it in db-5001-0")
}

// The lost plan gave the second instance db-0-1. The recovered plan gives it the directory of the first.
func TestKnownLostDirectoryOfAnInstanceWithoutAPortIsNotDetected(t *testing.T) {
	t.Parallel()
	former, present := newShellSpec(readyDaemonScript), newShellSpec(readyDaemonScript)
	present.Index = 1
	m, grant := newTestMachine(t, former, present), region.Grant{Instance: 1, Generation: 1}
	m.reopen()
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
	m.expectDirectory(grant, "db-0-1")
	m.Stop(grant)
	m.waitForLastPhase(grant, region.PhaseExited)

	former.IsRemoved, present.InheritsDirectory = true, true
	m.settings.Specs = map[region.InstanceID]Spec{0: former, 1: present}
	m.reopen()
	grant.Generation = region.Epoch(1).GetBaseGeneration() + 1
	m.Launch(grant)
	waitUntil(t, "the result of the launch", func() bool { return len(m.getPhases(grant)) > 0 })
	_, err := os.Stat(filepath.Join(m.getInstancesDirectory(), "db-0-0"))
	testsupport.ExpectKnownIssue(t, m.getPhases(grant)[0].IsOpen() && err == nil, "db starts in db-0-0, although it ran in db-0-1")
}

func TestKnownProcessOfAnEarlierEpochWithoutEnvironmentIsAdoptedAsAnotherService(t *testing.T) {
	t.Parallel()
	launched := newShellSpec("exec env -i /bin/sh -c ': >ready; exec sleep 600'")
	m, other := launchOne(t, launched), launched
	m.expectPhases(region.PhaseRunning)
	m.loseSavedState()
	other.ServiceName = "other"
	m.settings.Specs, m.settings.BaseGeneration = map[region.InstanceID]Spec{firstGrant.Instance: other}, region.Epoch(1).GetBaseGeneration()+1
	m.reopenExpecting(region.PhaseAdopted)
	adopted, isIdentified := m.GetAdoptedSpecs()[firstGrant]
	testsupport.ExpectKnownIssue(t, !isIdentified || adopted.IsSameInstance(other), "the inventory has the process of db under the ID of another service")
}
