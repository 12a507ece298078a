package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func TestOutputSurvivesTheAgentAndTheHolder(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec(`: >ready; for name in one two three; do until [ -e $name ]; do sleep 0.02; done; echo $name; echo >$name.done; done; `+idleScript))
	m.expectPhases(region.PhaseRunning)
	writeLine := func(name string) {
		m.createFile(name)
		m.readFile(name + ".done")
	}
	expectLog := func(expected string) {
		waitUntil(t, "the log "+expected, func() bool { return m.readFile("../output.log") == expected })
	}
	m.closeSupervisor()
	writeLine("one")
	expectLog("one")
	requireSuccess(t, killHolders(m.identity))
	writeLine("two")
	m.reopenExpecting(region.PhaseRunning)
	expectLog("one\ntwo")
	requireSuccess(t, killHolders(m.identity))
	writeLine("three")
	expectLog("one\ntwo\nthree")
}

// P3
func TestProcessWithoutMarkerIsAdoptedWithoutStateFiles(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec("prlimit --pid $$ --rss=unlimited --locks=unlimited --rttime=1000000 || exit; "+readyScript))
	m.expectPhases(region.PhaseRunning)
	main := m.openPIDFile("pid")
	defer killProcess(main)
	m.closeSupervisor()
	requireSuccess(t, os.RemoveAll(filepath.Join(m.settings.Directory, stateDirectoryName)))
	m.reopenExpecting(region.PhaseRunning)
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseUnready, region.PhaseExited)
	expectExited(t, true, main)
}

// P1, P5
func TestStateFilesKeepTheSettingsWithoutTheHolder(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(idleScript)
	spec.Probe.Command = []string{"sh", "-c", "echo granted >>probes; false"}
	m := launchOne(t, spec)
	m.readFile("probes")
	m.closeSupervisor()
	requireSuccess(t, killHolders(m.identity))
	requireSuccess(t, os.Remove(m.getDataPath("probes")))
	spec.Probe.Command = []string{"sh", "-c", "echo applied >>probes"}
	m.settings.Specs[0] = spec
	m.reopenExpecting(region.PhaseStarting)
	if actual := m.readFile("probes"); !strings.HasPrefix(actual, "granted") {
		t.Errorf("probes = %q, expected those of the grant", actual)
	}
}

// P3: the files may be an older copy, so only the holder proves that a grant was never launched.
func TestStateFileOfEarlierGenerationProvesNothing(t *testing.T) {
	t.Parallel()
	for hasHolder, expected := range map[bool]region.Phase{true: region.PhaseReturned, false: region.PhaseUnready} {
		spec := newExternalSpec("exit 1")
		spec.StopCommand = []string{"true"}
		m := launchOne(t, spec)
		m.expectPhases(region.PhaseExited)
		m.closeSupervisor()
		if !hasHolder {
			requireSuccess(t, killHolders(m.identity))
		}
		m.reopenExpecting(region.PhaseExited)
		next := region.Grant{Generation: 2}
		m.AdoptExternal([]region.Grant{next})
		m.expectGrantPhases(next, expected)
	}
}

// P1, P2, P5
func TestC4ProcessIsNotJudgedByLaterSettingsIfNoCopyRemains(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(idleScript)
	m := launchOne(t, spec)
	main := m.openPIDFile("pid")
	m.closeSupervisor()
	stateLoss.apply(t, m.settings.Identity, m.settings.Directory)
	spec.Probe = manifest.Probe{Kind: manifest.ProbeRunning, Running: time.Nanosecond}
	m.settings.Specs[0] = spec
	m.reopenExpecting(region.PhaseAdopted)
	<-m.Recheck()
	if actual := m.GetDiagnosis(0).ProbeFailure; !errors.Is(actual, errSettingsLost) {
		t.Errorf("ProbeFailure = %v, expected %v", actual, errSettingsLost)
	}
	killProcess(main)
	m.expectPhases(region.PhaseExited)
}

func TestReadyMessageOutlivesAStoppedHolder(t *testing.T) {
	t.Parallel()
	for name, nextFault := range map[string]func(*testMachine){
		"killed":          func(m *testMachine) { requireSuccess(m, killHolders(m.identity)) },
		"left stopped":    func(*testMachine) {},
		"agent restarted": func(m *testMachine) { m.reopenExpecting(region.PhaseStarting) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := launchOne(t, newNotifySpec(t, "create started", "await continue", "send READY=1", "create sent"))
			m.readFile("started")
			m.reopenExpecting(region.PhaseStarting) // this agent has the notify socket from the holder
			holder := m.signalMarked(m.buildMarker(region.Grant{}), unix.SIGSTOP)[0]
			waitUntil(t, "the stop of the holder", func() bool {
				status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", holder))
				return strings.Contains(string(status), "(stopped)")
			})
			m.createFile("continue")
			m.readFile("sent")
			nextFault(m)
			m.expectPhases(region.PhaseRunning)
		})
	}
}

// P5
func TestLaterProbeOnlyWithdrawsAProcessWhoseSettingsAreLost(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(readyScript)
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.closeSupervisor()
	stateLoss.apply(t, m.settings.Identity, m.settings.Directory)
	spec.Probe.Command = []string{"sh", "-c", "echo probe >>probes; test -e ready"}
	m.settings.Specs[0] = spec
	m.reopenExpecting(region.PhaseAdopted)
	waitUntil(t, "three probes", func() bool { return len(strings.Fields(m.readFile("probes"))) >= 3 })
	m.expectPhases()
	requireSuccess(t, os.Remove(m.getDataPath("ready")))
	m.expectPhases(region.PhaseWarmingUnready)
}
