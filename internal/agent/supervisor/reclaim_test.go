package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// completeOneshot returns a machine on which firstGrant has completed, and the specs of a plan that reuses its ID there.
func completeOneshot(t *testing.T) (*testMachine, map[region.InstanceID]Spec) {
	t.Parallel()
	spec := newShellSpec("true")
	spec.Type = manifest.TypeOneshot
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseCompleted)
	<-m.attempts[firstGrant.Instance].finished.done
	spec.Service, spec.ServiceName = 1, "other"
	return m, map[region.InstanceID]Spec{firstGrant.Instance: spec}
}

func (m *testMachine) expectNoState() {
	m.Helper()
	inventory := m.reopen()
	m.closeSupervisor()
	files, err := os.ReadDir(filepath.Join(m.settings.Directory, stateDirectoryName))
	if len(inventory) > 0 || len(files) > 0 || err != nil {
		m.Errorf("inventory = %v, state files = %v, error = %v; expected none", inventory, files, err)
	}
}

func TestPlanChangeDeletesTheStateOfAReclaimedInstance(t *testing.T) {
	m, specs := completeOneshot(t)
	m.SetSpecs(specs)
	m.expectNoState()
}

func TestOpenDeletesTheStateOfAReclaimedInstance(t *testing.T) {
	for name, isHostedAgain := range map[string]bool{"on another machine": false, "on this machine": true} {
		t.Run(name, func(t *testing.T) {
			m, specs := completeOneshot(t)
			m.settings.Specs = nil
			if isHostedAgain {
				m.settings.Specs = specs
			}
			m.settings.BaseGeneration = firstGrant.Generation // the grant is of a later plan
			m.reopenExpecting(region.PhaseCompleted)
			m.settings.BaseGeneration++
			m.expectNoState()
		})
	}
}

func TestOpenKeepsTheSavedSpecOfARunningGrant(t *testing.T) {
	t.Parallel()
	launched := newShellSpec(readyScript)
	m, other := launchOne(t, launched), launched
	m.expectPhases(region.PhaseRunning)
	other.ServiceName = "other"
	m.settings.Specs = map[region.InstanceID]Spec{firstGrant.Instance: other}
	m.reopen()
	if saved, isAdopted := m.GetAdoptedSpecs()[firstGrant]; !isAdopted || !saved.IsSameInstance(launched) {
		t.Errorf("GetAdoptedSpecs() = %v, expected service %q", m.GetAdoptedSpecs(), launched.ServiceName)
	}
}
