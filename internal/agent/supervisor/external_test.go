package supervisor

import (
	"os"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func newExternalSpec(script string) Spec {
	spec := newShellSpec("echo $PPID >wrapper; " + script)
	spec.Type = manifest.TypeExternal
	return spec
}

func TestExternalGrantClosesOnlyWhenStopCommandSucceeds(t *testing.T) {
	t.Parallel()
	for script, startTimeout := range map[string]time.Duration{"exit 1": 0, "exit 0": time.Millisecond} {
		spec := newExternalSpec(script)
		spec.StartTimeout = startTimeout
		spec.StopCommand = []string{"sh", "-c", "[ -e stoppable ] || { echo >failed; exit 1; }"}
		m := launchOne(t, spec)
		m.readFile("failed")
		m.expectPhases()
		m.reopenExpecting(region.PhaseStarting)
		m.createFile("stoppable")
		m.expectPhases(region.PhaseExited)
	}
}

func TestExternalInstanceOutlivesItsCommand(t *testing.T) {
	// Without a stop_command, even a failed command leaves the grant open.
	for script, stopCommand := range map[string][]string{"exit 0": {"true"}, "exit 1": nil} {
		spec := newExternalSpec(workerScript + waitScript + script)
		spec.StopCommand = stopCommand
		m := launchOne(t, spec)
		wrapper, worker := m.openPIDFile("wrapper"), m.openPIDFile("worker")
		m.createFile("continue")
		<-wrapper.exited
		m.reopenExpecting(region.PhaseStarting)
		m.createFile("ready")
		m.expectPhases(region.PhaseRunning)
		m.closeSupervisor()
		stateLoss.apply(t, m.settings.Identity, m.settings.Directory)
		m.reopenExpecting(region.PhaseAdopted)
		m.expectPhases(region.PhaseRunning)
		expectExited(t, false, worker)
	}
}

func TestAdoptExternalResumesProbesWithoutLaunching(t *testing.T) {
	spec := newExternalSpec(": >ready")
	spec.StopCommand = []string{"true"}
	m := newTestMachine(t, spec)
	m.reopen()
	m.AdoptExternal([]region.Grant{firstGrant})
	m.expectPhases(region.PhaseUnready)
	m.createFile("ready")
	m.expectPhases(region.PhaseUnready, region.PhaseRunning)
	if _, err := os.Stat(m.getDataPath("wrapper")); err == nil {
		t.Error("AdoptExternal ran the command")
	}
}
