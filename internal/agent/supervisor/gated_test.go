package supervisor

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func newGatedMachine(t *testing.T) (m *testMachine, isLaunchBlocked *atomic.Bool) {
	spec, isLaunchBlocked := newShellSpec(""), &atomic.Bool{}
	spec.Type, spec.Command, spec.StopCommand = manifest.TypeGated, nil, []string{"touch", "stopped"}
	m = newTestMachine(t, spec)
	m.settings.IsLaunchBlocked = func(region.Grant) bool { return isLaunchBlocked.Load() }
	m.reopen()
	return m, isLaunchBlocked
}

// newTestCaller returns a caller, and a function that waits for its release.
func newTestCaller(t *testing.T) (*Caller, func()) {
	var isReleased atomic.Bool
	release := func() error {
		isReleased.Store(true)
		return nil
	}
	return &Caller{CallerRecord: CallerRecord{Service: "db", ID: "db-0"}, Release: release}, func() { waitUntil(t, "the release", isReleased.Load) }
}

func newRefusedCaller(t *testing.T) *Caller {
	return &Caller{CallerRecord: CallerRecord{ID: "db-0"}, Release: func() error {
		t.Error("the caller was released")
		return nil
	}}
}

func TestRepeatedCallJoinsAStartAndClosesAReadyGrant(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	caller, awaitRelease := newTestCaller(t)
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
	m.reopenExpecting(region.PhaseStarting)
	if actual := m.ListCallerIDs()[0]; actual != "db-0" {
		t.Fatalf("adopted caller ID = %q, expected db-0", actual)
	}
	caller, awaitRelease = newTestCaller(t)
	m.RepeatCall(firstGrant, caller, true)
	awaitRelease()
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
	m.RepeatCall(firstGrant, newRefusedCaller(t), true)
	m.expectPhases(region.PhaseRunning, region.PhaseExited)
	if exec.Command("test", "-e", m.getDataPath("stopped")).Run() == nil {
		t.Fatal("stop_command ran, and would have ended the new call")
	}
}

// P1
func TestRepeatedCallDoesNotJoinABlockedLaunch(t *testing.T) {
	t.Parallel()
	m, isLaunchBlocked := newGatedMachine(t)
	caller, awaitRelease := newTestCaller(t)
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
	isLaunchBlocked.Store(true)
	m.RepeatCall(firstGrant, newRefusedCaller(t), true)
	m.expectPhases(region.PhaseReturned)
	second := region.Grant{Instance: 0, Generation: 2}
	m.LaunchForCaller(second, newRefusedCaller(t))
	m.expectGrantPhases(second, region.PhaseReturned)
}

// P3: while the command runs, neither a second call nor a notice closes its grant.
func TestWrappedCommandIsTrackedAcrossAgents(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	command := exec.CommandContext(t.Context(), "sleep", "infinity")
	requireSuccess(t, command.Start())
	go func() { _ = command.Wait() }() // as its supervisor would
	caller, awaitRelease := newTestCaller(t)
	requireSuccess(t, caller.TrackProcess(command.Process.Pid))
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
	m.reopenExpecting(region.PhaseStarting)
	m.RepeatCall(firstGrant, newRefusedCaller(t), true)
	m.NoteCallerExit(firstGrant)
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
	requireSuccess(t, command.Process.Kill())
	m.expectPhases(region.PhaseRunning, region.PhaseExited)
}

func TestPassedCallerIsProbedAtItsOwnAddress(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	requireSuccess(t, err)
	defer listener.Close()
	endpoint := netip.MustParseAddrPort(listener.Addr().String())
	spec := Spec{ServiceName: "db", Policy: manifest.NewPolicy(), Launch: manifest.Launch{Probe: manifest.NewProbe(manifest.ProbeTCP)}}
	spec.Type, spec.Probe.Port = manifest.TypeGated, endpoint.Port()
	m, observed := newTestMachine(t, spec), region.Grant{}
	m.reopen()
	m.Observe([]region.InstanceID{0})
	m.expectGrantPhases(observed, region.PhaseUnobserved)
	m.MatchCallers([]region.InstanceState{{}})
	m.NotePassedCaller(CallerRecord{Service: "db", ID: "db-0", Address: endpoint.Addr()})
	m.expectGrantPhases(observed, region.PhaseUnobserved, region.PhaseObserved)
	waitUntil(t, "the saved address", func() bool {
		content, _ := os.ReadFile(m.getObservedCallersPath())
		return strings.Contains(string(content), `"callers":{"0"`)
	})
	m.reopen()
	m.Observe([]region.InstanceID{0})
	m.expectGrantPhases(observed, region.PhaseObserved)
}

func TestRepeatedCallOfAnotherRevisionReturnsTheGrant(t *testing.T) {
	t.Parallel()
	for _, first := range []CallerRecord{{Service: "db", ID: "db-0", Revision: "new"}, {Service: "db", ID: "db-0", Probes: "{}"}} {
		m, _ := newGatedMachine(t)
		m.grantCaller(t, first)
		m.RepeatCall(firstGrant, newRefusedCaller(t), true)
		m.expectPhases(region.PhaseReturned)
	}
}

// G5
func TestGrantOfADeletedPodClosesBeforeTheHandover(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	m.settings.IsGateOpen = func() bool { return false }
	m.reopen()
	pod := CallerRecord{Service: "db", ID: "db-0", Sandbox: createSandbox(t)}
	m.grantCaller(t, pod)
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
	requireSuccess(t, os.Remove(pod.Sandbox.Path))
	m.waitForLastPhase(firstGrant, region.PhaseExited)
}

// G5
func TestPodWhoseProbeThePlanLacksBecomesReady(t *testing.T) {
	t.Parallel()
	pod, port := listenAsPod(t, "db-0")
	spec := newPodSpec(port)
	spec.Probe.Port, spec.Probe.IsFromPod = 1, true
	pod.Probes = fmt.Sprintf(`{"containers": [{"readinessProbe": {"tcpSocket": {"port": %d}}}]}`, port)
	m := newTestMachine(t, spec)
	m.reopen()
	m.grantCaller(t, pod)
	m.expectPhases(region.PhaseRunning)
}

// AP1, P5
func TestStartingInstanceKeepsItsProbeBehindOpenGate(t *testing.T) {
	t.Parallel()
	for _, serviceType := range []manifest.ServiceType{manifest.TypeExternal, manifest.TypeGated} {
		spec := newPodSpec(1)
		spec.Type = serviceType
		m := newTestMachine(t, spec)
		m.settings.IsGateOpen = func() bool { return true }
		m.reopen()
		starting := m.newAttempt(record{Generation: firstGrant.Generation, Phase: region.PhaseStarting, Caller: CallerRecord{Revision: "first"}})
		spec.Probe.Port = 2
		m.SetSpecs(map[region.InstanceID]Spec{0: spec})
		if starting.followPlanProbe() {
			t.Errorf("a starting %v instance got the probe of the new plan, expected that of its grant", serviceType)
		}
		starting.record.IsStopWithdrawn = true
		if !starting.followPlanProbe() {
			t.Errorf("after a withdrawn stop, a starting %v instance kept its probe, expected that of the new plan", serviceType)
		}
	}
}
