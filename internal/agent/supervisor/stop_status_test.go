package supervisor

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// launchWithFailingStop gives spec a stop_command that fails once. Its retry is unconfirmed until withdrawStop, which waits for the withdrawal.
func launchWithFailingStop(t *testing.T, spec Spec) (m *testMachine, withdrawStop func()) {
	spec.StopCommand = []string{"sh", "-c", "[ -e runs ]; status=$?; echo run >>runs; exit $status"}
	m = newTestMachine(t, spec)
	var isObsolete atomic.Bool
	m.settings.GetStopStatus = func(region.Grant) StopStatus {
		if isObsolete.Swap(false) {
			return StopObsolete
		}
		return StopUnconfirmed
	}
	m.reopen()
	m.Launch(firstGrant)
	return m, func() {
		isObsolete.Store(true)
		waitUntil(t, "the withdrawal or the end of the stop", func() bool { return !isObsolete.Load() || !m.isRunning(0) })
	}
}

// IN9, HA2
func TestObsoleteStopCommandIsNotRepeated(t *testing.T) {
	t.Parallel()
	for name, restartsAgent := range map[string]bool{"one agent": false, "agent restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, withdrawStop := launchWithFailingStop(t, newExternalSpec("exit 1"))
			if m.readFile("runs"); restartsAgent {
				m.reopenExpecting(region.PhaseStarting)
			}
			if withdrawStop(); restartsAgent {
				m.reopenExpecting(region.PhaseStarting)
			}
			m.Preempt(firstGrant)
			m.createFile("ready")
			m.expectPhases(region.PhaseRunning)
			if runs := m.readFile("runs"); runs != "run" {
				t.Errorf("runs of stop_command = %q, expected one", runs)
			}
		})
	}
}

// IN9, HA2
func TestForkedDaemonIsListedAfterAWithdrawnStopUntilTheNextOrder(t *testing.T) {
	t.Parallel()
	m, withdrawStop := launchWithFailingStop(t, newExternalSpec("sleep 600 & echo $! >daemon"))
	daemon, wrapperPID := m.openPIDFile("daemon"), parseNumbers([]string{m.readFile("wrapper")})[0]
	waitUntil(t, "the exit of the wrapper", func() bool { return readSessionID(wrapperPID) < 0 })
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
	m.Stop(firstGrant)
	withdrawStop()
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseRunning)
	expectExited(t, false, daemon)
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
	if runs := m.readFile("runs"); runs != "run\nrun" {
		t.Errorf("runs of stop_command = %q, expected two", runs)
	}
}

// P5
func TestRunningProbeProvesNothingAfterAWithdrawnStop(t *testing.T) {
	t.Parallel()
	spec := newExternalSpec("exit 0")
	spec.Probe = manifest.NewProbe(manifest.ProbeRunning)
	m, withdrawStop := launchWithFailingStop(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.Stop(firstGrant)
	withdrawStop()
	waitUntil(t, "a probe", func() bool {
		return errors.Is(m.GetDiagnosis(0).ProbeFailure, errStateUnknown) || len(m.getPhases(firstGrant)) > 2
	})
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
}

// HA1, P5
func TestProbesResumeOnceAnAnnouncedAndWithdrawnStopHasEnded(t *testing.T) {
	t.Parallel()
	spec := newNotifySpec(t, "send READY=1", "await runs", "send STOPPING=1", "await saved", "exit")
	spec.Type, spec.Command = manifest.TypeExternal, append([]string{"sh", "-c", `echo $PPID >wrapper; "$@" &`, "sh"}, spec.Command...)
	_, spec.Port = listenAsPod(t, "successor")
	m, withdrawStop := launchWithFailingStop(t, spec)
	wrapperPID := parseNumbers([]string{m.readFile("wrapper")})[0]
	waitUntil(t, "the exit of the wrapper", func() bool { return readSessionID(wrapperPID) < 0 })
	m.expectPhases(region.PhaseRunning)
	m.Stop(firstGrant)
	m.mutex.Lock()
	stopAnnounced := m.attempts[0].stopAnnounced
	m.mutex.Unlock()
	waitUntil(t, "STOPPING=1", func() bool { return hasFired(stopAnnounced) })
	withdrawStop()
	time.Sleep(announcedStopPollInterval * 3 / 2)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	m.createFile("saved")
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseRunning)
	m.mutex.Lock()
	if hasFired(m.attempts[0].withdrawn) {
		t.Error("the ready attempt is still withdrawn, so Recheck would skip it (IN17)")
	}
	m.mutex.Unlock()
	m.reopenExpecting(region.PhaseRunning)
	<-m.Recheck()
	m.expectPhases()
}
