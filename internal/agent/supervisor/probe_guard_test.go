package supervisor

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport"
)

// expectProbeFailure waits until a probe of instance 0 has failed with text, and requires that firstGrant has reported nothing.
func (m *testMachine) expectProbeFailure(text string) {
	m.Helper()
	waitUntil(m, "the failure "+text, func() bool {
		return strings.Contains(fmt.Sprint(m.GetDiagnosis(0).ProbeFailure), text) || len(m.getPhases(firstGrant)) > 0
	})
	m.expectPhases()
}

// blockExit keeps SIGKILL from ending a process until the test ends, as uninterruptible sleep does.
func blockExit(t *testing.T, pid int) {
	result := make(chan unix.Errno)
	go func() {
		runtime.LockOSThread() // the end of the tracer's thread releases the process
		_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(pid), 0, unix.PTRACE_O_TRACEEXIT, 0, 0)
		result <- errno
		<-t.Context().Done()
		_ = unix.PtraceDetach(pid)
	}()
	if errno := <-result; errno != 0 {
		t.Skipf("ptrace: %v", errno)
	}
}

// P5
func TestUnkillableProbeDelaysNoReport(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(readyScript)
	spec.Probe.Command = []string{"sh", "-c", "[ -e ready ] && exit; [ -e hang ] || exit; echo $$ >probe; exec sleep 600"}
	spec.Probe.Timeout = time.Second
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.createFile("hang")
	requireSuccess(t, os.Remove(m.getDataPath("ready")))
	blockExit(t, m.openPIDFile("probe").pid)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	<-m.Recheck()
	killProcess(m.openPIDFile("pid"))
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
}

// P5
func TestRecheckOfAConfirmedMachineLeavesASlowProbeItsBound(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	spec := newShellSpec(idleScript)
	spec.Probe.Command = []string{"sh", "-c", "test ! -e hung || sleep 600"}
	spec.Probe.Timeout, spec.Probe.FailureThreshold = 2*recheckTimeout, 2
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.createFile("hung")
	<-m.RecheckConfirmed()
	if phases := m.getPhases(firstGrant); len(phases) != 1 {
		t.Errorf("phases after the recheck = %v, expected only running", phases)
	}
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
}

// P5
func TestStoppedDaemonStaysUnreadyAfterRestartAndRecheck(t *testing.T) {
	t.Parallel()
	for _, kind := range []manifest.ProbeKind{manifest.ProbeExec, manifest.ProbeRunning} {
		spec := newShellSpec(readyScript)
		spec.Probe.Kind = kind
		m := launchOne(t, spec)
		m.expectPhases(region.PhaseRunning)
		main := m.openPIDFile("pid")
		main.sendSignal(unix.SIGSTOP)
		m.expectPhases(region.PhaseRunning, region.PhaseUnready)
		m.reopenExpecting(region.PhaseUnready)
		<-m.Recheck()
		m.expectProbeFailure("a signal has stopped")
		main.sendSignal(unix.SIGCONT)
		m.expectPhases(region.PhaseRunning)
	}
}

// P1, P5
func TestEarlierListenerPassesNoProbe(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer listener.Close()
	port := getPort(listener)
	onProbePort, running, renamed := newShellSpec(idleScript), newShellSpec(idleScript), newShellSpec(idleScript)
	onProbePort.Probe.Kind, onProbePort.Probe.Port = manifest.ProbeTCP, port
	running.Probe.Kind, running.Port = manifest.ProbeRunning, port
	renamed.Probe.Kind, renamed.Port = manifest.ProbeTCP, port
	for _, specs := range [][]Spec{{onProbePort}, {running}, {renamed, {ServiceName: "former", Port: port, IsRemoved: true}}} {
		m := newTestMachine(t, specs...)
		m.reopen()
		m.Launch(firstGrant)
		m.expectProbeFailure("since before the launch")
	}
}

// P1, P5
func TestListenerOfAnotherInstancePassesNoProbe(t *testing.T) {
	t.Parallel()
	endpoint := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(100 + rand.IntN(100)), byte(rand.IntN(256)), 2}), 15433)
	silent, server := newShellSpec(idleScript), newShellSpec("exec "+getTestExecutable(t)+" listen "+endpoint.String())
	silent.Port, silent.Probe.Kind = endpoint.Port(), manifest.ProbeTCP
	server.ServiceName, server.Port, server.Probe.Kind = "cache", endpoint.Port(), manifest.ProbeTCP
	m := newTestMachine(t, silent, server)
	m.settings.Address = endpoint.Addr()
	m.reopen()
	serverGrant := region.Grant{Instance: 1, Generation: 1}
	m.Launch(serverGrant)
	m.expectGrantPhases(serverGrant, region.PhaseRunning)
	requireSuccess(t, probe.CheckTCP(t.Context(), endpoint, time.Second))
	m.Launch(firstGrant)
	m.expectProbeFailure("cache/0 declares too")
}

// P5. No agent lives for the two probes of failure_threshold.
func TestAgentRestartsDoNotKeepFailingInstanceReady(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	spec := newHTTPSpec(t, func() bool { return !isFailing.Load() })
	spec.Probe.Interval, spec.Probe.Timeout = 500*time.Millisecond, 500*time.Millisecond
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	isFailing.Store(true)
	for start := time.Now(); m.reopen()[0].Phase != region.PhaseUnready; time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > 10*time.Second {
			t.Fatal("the instance is ready after 10 s of failed probes")
		}
	}
}

// P5
func TestBlockedProbeLaunchFailsAtItsTimeout(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(idleScript)
	program, _ := createLeasedProgram(t, "true")
	spec.Probe.Command, spec.Probe.Timeout = []string{program}, 300*time.Millisecond
	m, start := launchOne(t, spec), time.Now()
	m.expectProbeFailure("deadline")
	if elapsed := time.Since(start); elapsed >= minProbeLaunchTimeout {
		t.Errorf("the probe failed after %s, expected about %s", elapsed, spec.Probe.Timeout)
	}
}

func TestObservedProbeGetsNewEnvironment(t *testing.T) {
	t.Parallel()
	spec := newShellSpec("")
	spec.Probe.Command = []string{"sh", "-c", `[ "$PASSWORD" = new ]`}
	m := newTestMachine(t, spec)
	m.reopen()
	m.Observe([]region.InstanceID{0})
	m.expectGrantPhases(region.Grant{}, region.PhaseUnobserved)
	spec.Env = map[string]string{"PASSWORD": "new"}
	m.SetSpecs(map[region.InstanceID]Spec{0: spec})
	m.expectGrantPhases(region.Grant{}, region.PhaseUnobserved, region.PhaseObserved)
}

func TestUnreadyExternalInstanceGetsPlanProbeBehindOpenGate(t *testing.T) {
	t.Parallel()
	spec := newExternalSpec(": >ready")
	m := newTestMachine(t, spec)
	var isGateOpen atomic.Bool
	m.settings.IsGateOpen = isGateOpen.Load
	m.reopen()
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseRunning)
	spec.Probe.Command = []string{"true"}
	m.settings.Specs = map[region.InstanceID]Spec{0: spec}
	m.SetSpecs(m.settings.Specs)
	requireSuccess(t, os.Remove(m.getDataPath("ready")))
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	<-m.Recheck()
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	isGateOpen.Store(true)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseRunning)
	m.reopenExpecting(region.PhaseRunning)
	<-m.Recheck()
	m.expectPhases()
}

// P1, P5
func TestRunningProbeDoesNotPassWithoutKnownLaunch(t *testing.T) {
	t.Parallel()
	spec := newExternalSpec("true")
	spec.Probe.Kind = manifest.ProbeRunning
	m := newTestMachine(t, spec)
	m.reopen()
	m.AdoptExternal([]region.Grant{firstGrant})
	time.Sleep(200 * time.Millisecond)
	m.expectProbeFailure("no record shows")
}
