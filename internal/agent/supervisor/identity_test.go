package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/agent/instancedir"
	"lumen.example/lumen.git/internal/base/region"
)

// knownUIDs is a plan that has issued the UIDs of series 0, and declares none on other machines.
type knownUIDs struct{}

func (knownUIDs) HasIssuedUID(_ string, uid region.InstanceUID) bool { return uid.Series == 0 }
func (knownUIDs) FindMachine(string, region.InstanceUID) string      { return "" }

func newLabeledSpec(script string, uid region.InstanceUID, port uint16) Spec {
	spec := newShellSpec(script)
	spec.Port, spec.Directory = port, instancedir.Request{UID: uid, Port: port, IsLabeled: true, MayHaveData: true}
	return spec
}

// launchLabeled runs spec as instance 0.
func launchLabeled(t *testing.T, spec Spec) *testMachine {
	m := newTestMachine(t, spec)
	m.settings.DataDirectories.Records = knownUIDs{}
	m.reopen()
	m.Launch(firstGrant)
	m.waitForLastPhase(firstGrant, region.PhaseRunning)
	return m
}

// newMachineWithLostPlan has run db in db-5001-0, and returns a grant of a recovered plan that lacks that UID.
func newMachineWithLostPlan(t *testing.T) (*testMachine, region.Grant) {
	m := launchLabeled(t, newLabeledSpec(readyDaemonScript, region.InstanceUID{Series: 7}, 5001))
	m.Stop(firstGrant)
	m.waitForLastPhase(firstGrant, region.PhaseExited)
	m.settings.Specs = map[region.InstanceID]Spec{1: newLabeledSpec(readyDaemonScript, region.InstanceUID{}, 5002)}
	m.reopen()
	return m, region.Grant{Instance: 1, Generation: region.Epoch(1).GetBaseGeneration() + 1}
}

func TestLaunchIsRefusedBesideUnknownDataUntilADirectoryIsChosen(t *testing.T) {
	m, grant := newMachineWithLostPlan(t)
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseExited)
	for _, actual := range []string{fmt.Sprint(m.GetDiagnosis(1)), fmt.Sprint(m.CheckLaunches())} {
		if expected := "the data in db-5001-0 may be its own"; !strings.Contains(actual, expected) {
			t.Fatalf("the diagnosis is %s, expected %q", actual, expected)
		}
	}

	spec := m.settings.Specs[1]
	spec.Directory.Choice = "db-5001-0"
	m.SetSpecs(map[region.InstanceID]Spec{1: spec})
	grant.Generation++
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
	m.expectDirectory(grant, "db-5001-0")
}

func TestRenamedDirectoryBlocksNoLaunch(t *testing.T) {
	m, grant := newMachineWithLostPlan(t)
	path := filepath.Join(m.getInstancesDirectory(), "db-5001-0")
	requireSuccess(t, os.Rename(path, path+".damaged"))
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
}

func TestGrantIsReturnedIfItsDirectoryHasAnotherNameSinceTheScan(t *testing.T) {
	m := launchLabeled(t, newLabeledSpec(readyDaemonScript, region.InstanceUID{}, 5001))
	m.Stop(firstGrant)
	m.waitForLastPhase(firstGrant, region.PhaseExited)
	requireSuccess(t, os.Rename(filepath.Join(m.getInstancesDirectory(), "db-5001-0"), filepath.Join(m.getInstancesDirectory(), "db-1-2")))
	grant := firstGrant
	for _, expected := range []region.Phase{region.PhaseReturned, region.PhaseRunning} {
		grant.Generation++
		m.Launch(grant)
		m.waitForLastPhase(grant, expected)
	}
	m.expectDirectory(grant, "db-1-2")
}

func TestAdoptedProcessWithoutSavedStateHasTheDirectoryOfItsUID(t *testing.T) {
	m := launchLabeled(t, newLabeledSpec(readyDaemonScript, region.InstanceUID{}, 5001))
	m.loseSavedState()
	m.settings.Specs[0] = newLabeledSpec(readyDaemonScript, region.InstanceUID{}, 5002)
	m.reopenExpecting(region.PhaseAdopted)
	m.expectDirectory(firstGrant, "db-5001-0")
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

func TestOpenIdentifiesAProcessOfAnEarlierEpochWithoutEnvironment(t *testing.T) {
	t.Parallel()
	launched := newLabeledSpec("exec env -i /bin/sh -c ': >ready; exec sleep 600'", region.InstanceUID{}, 0)
	m, other := launchLabeled(t, launched), launched
	m.loseSavedState()
	other.ServiceName = "other"
	m.settings.Specs, m.settings.BaseGeneration = map[region.InstanceID]Spec{firstGrant.Instance: other}, region.Epoch(1).GetBaseGeneration()+1
	m.reopenExpecting(region.PhaseAdopted)
	if saved := m.GetAdoptedSpecs()[firstGrant]; !saved.IsSameInstance(launched) {
		t.Errorf("GetAdoptedSpecs() = %v, expected service %q", m.GetAdoptedSpecs(), launched.ServiceName)
	}
}
