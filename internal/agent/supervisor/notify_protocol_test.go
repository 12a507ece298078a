package supervisor

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// newNotifySpec returns a daemon that ignores SIGTERM, and runs the steps of runNotifySteps.
func newNotifySpec(t *testing.T, steps ...string) Spec {
	spec := newShellSpec("")
	spec.Command = append([]string{getTestExecutable(t), "steps"}, steps...)
	spec.Probe = manifest.NewProbe(manifest.ProbeNotify)
	return spec
}

func TestB5ReadyDuringAgentRestartIsKept(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newNotifySpec(t, "create started", "await continue", "send READY=1", "create sent"))
	m.readFile("started")
	m.closeSupervisor()
	m.createFile("continue")
	m.readFile("sent")
	m.reopenExpecting(region.PhaseStarting)
	m.expectPhases(region.PhaseRunning)
}

// P5
func TestC3StoppingWithdrawsReadinessAndBeginsStopTimeout(t *testing.T) {
	t.Parallel()
	spec := newNotifySpec(t, "send READY=1", "await continue", "send STOPPING=1", "send READY=1")
	spec.StopTimeout = 200 * time.Millisecond
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.createFile("continue")
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
}

func TestC3ExtendTimeoutPostponesStartAndStopTimeouts(t *testing.T) {
	t.Parallel()
	extend := fmt.Sprint("send EXTEND_TIMEOUT_USEC=", time.Hour.Microseconds())
	spec := newNotifySpec(t, extend, "sleep 4s", "send READY=1", "await stopping", extend, "create extended", "sleep 1s", "create saved", "exit")
	spec.StartTimeout, spec.StopTimeout = 3*time.Second, 100*time.Millisecond
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.createFile("stopping")
	m.readFile("extended")
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
	m.readFile("saved")
}

func TestC3ExtensionEndsAndDoesNotOutlastReadiness(t *testing.T) {
	t.Parallel()
	spec := newNotifySpec(t, "send EXTEND_TIMEOUT_USEC=1500000")
	spec.StartTimeout, spec.StopTimeout = time.Second, time.Millisecond
	launchOne(t, spec).expectPhases(region.PhaseExited)

	spec = newNotifySpec(t, fmt.Sprint("send EXTEND_TIMEOUT_USEC=", time.Hour.Microseconds()), "send READY=1")
	spec.StopTimeout = time.Millisecond
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.Stop(firstGrant)
	waitUntil(t, "the exit", func() bool { return len(m.getPhases(firstGrant)) == 3 })
}

// P5
func TestStoppedNotifyDaemonIsUnreadyByDefault(t *testing.T) {
	t.Parallel()
	spec := newNotifySpec(t, "send READY=1")
	spec.Probe.Interval = 10 * time.Millisecond
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.signalMarked(m.buildMarker(firstGrant), unix.SIGSTOP)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	m.signalMarked(m.buildMarker(firstGrant), unix.SIGCONT)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseRunning)
}

// signalMarked returns the PIDs that carry target.
func (m *testMachine) signalMarked(target marker, signal unix.Signal) []int {
	marked, err := scanMarkers()
	requireSuccess(m, err)
	for _, pid := range marked[target] {
		requireSuccess(m, unix.Kill(pid, signal))
	}
	return marked[target]
}
