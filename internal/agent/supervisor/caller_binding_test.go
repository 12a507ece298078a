package supervisor

import (
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func (m *testMachine) getObservedID(id region.InstanceID) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.observedCallers[id].ID
}

// listenAsPod returns a caller whose address accepts connections, and their port.
func listenAsPod(t *testing.T, id string) (CallerRecord, uint16) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	endpoint := netip.MustParseAddrPort(listener.Addr().String())
	return CallerRecord{Service: "db", ID: id, Address: endpoint.Addr()}, endpoint.Port()
}

func newDeletedPod(id string) CallerRecord {
	return CallerRecord{Service: "db", ID: id, Address: netip.MustParseAddr("127.0.0.9")}
}

func newPodSpec(port uint16) Spec {
	spec := Spec{ServiceName: "db", Port: port, Policy: manifest.NewPolicy(), Launch: manifest.Launch{Probe: manifest.NewProbe(manifest.ProbeTCP)}}
	spec.Type, spec.Probe.Interval = manifest.TypeGated, 10*time.Millisecond
	return spec
}

func buildRow(id region.InstanceID, phase region.Phase) region.InstanceState {
	return region.InstanceState{Grant: region.Grant{Instance: id}, Phase: phase}
}

func TestCallerThatPrecedesThePlanGetsItsInstance(t *testing.T) {
	t.Parallel()
	m := newTestMachine(t)
	m.reopen()
	m.MatchCallers(nil)
	m.NotePassedCaller(newDeletedPod("db-0"))
	for range 2 { // the second plan that declares it follows one that does not
		m.SetSpecs(map[region.InstanceID]Spec{0: newPodSpec(0)})
		m.MatchCallers([]region.InstanceState{{}})
		if actual := m.getObservedID(0); actual != "db-0" {
			t.Fatalf("caller ID = %q, expected db-0", actual)
		}
		m.MatchCallers(nil) // as when the service gets another type
		if actual := m.getObservedID(0); actual != "" {
			t.Fatalf("caller ID of an instance that is not gated = %q, expected none", actual)
		}
	}
}

// P5
func TestPassedCallerGetsOnlyTheInstanceWithItsPort(t *testing.T) {
	t.Parallel()
	m := newTestMachine(t, newPodSpec(8001), newPodSpec(8002))
	m.reopen()
	m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseIdle), buildRow(1, region.PhaseIdle)})
	m.NotePassedCaller(CallerRecord{Service: "db", ID: "b", Port: 8002})
	m.NotePassedCaller(CallerRecord{Service: "db", ID: "c", Port: 8003})
	if actual := []string{m.getObservedID(0), m.getObservedID(1)}; !slices.Equal(actual, []string{"", "b"}) {
		t.Fatalf("caller IDs = %q, expected none and b", actual)
	}
}

func TestFailingUnidentifiedCallerLosesItsInstanceOnlyToALaterOneThatPassesTheProbe(t *testing.T) {
	t.Parallel()
	earlier, port := listenAsPod(t, "earlier")
	m := newTestMachine(t, newPodSpec(port))
	m.reopen()
	expectCaller := func(phase region.Phase, expected string) {
		t.Helper()
		m.MatchCallers([]region.InstanceState{buildRow(0, phase)})
		time.Sleep(100 * time.Millisecond) // 10 intervals of the probe
		if actual := m.getObservedID(0); actual != expected {
			t.Fatalf("caller ID in the phase %v = %q, expected %q", phase, actual, expected)
		}
	}
	m.NotePassedCaller(earlier)
	m.NotePassedCaller(newDeletedPod("first"))
	expectCaller(region.PhaseUnobserved, "first")
	later := CallerRecord{Service: "db", ID: "later", Address: netip.MustParseAddr("127.0.0.10")}
	m.NotePassedCaller(later)
	m.NotePassedCaller(newDeletedPod("ended"))
	expectCaller(region.PhaseUnobserved, "first")
	expectCaller(region.PhaseObserved, "first")
	listener, err := net.Listen("tcp", netip.AddrPortFrom(later.Address, port).String())
	requireSuccess(t, err)
	defer listener.Close()
	expectCaller(region.PhaseObserved, "first")
	m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseUnobserved)})
	waitUntil(t, "the later caller that listens", func() bool { return m.getObservedID(0) == "later" })
	expectCaller(region.PhaseUnobserved, "later")
}

func TestScaleDownGivesTheRemainingInstanceTheRemainingPod(t *testing.T) {
	t.Parallel()
	live, port := listenAsPod(t, "live")
	m := newTestMachine(t, newPodSpec(port), newPodSpec(port))
	m.reopen()
	deleted := addCgroup(t, newDeletedPod("deleted"))
	for id, record := range []CallerRecord{deleted, addCgroup(t, live, os.Getpid())} {
		caller, awaitRelease := newTestCaller(t)
		caller.CallerRecord = record
		m.LaunchForCaller(region.Grant{Instance: region.InstanceID(id), Generation: 1}, caller)
		awaitRelease()
	}
	m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseUnready}})
	removeCgroup(t, deleted)
	m.expectPhases(region.PhaseExited)
	m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseExited}})
	if actual := m.getObservedID(0); actual != "live" {
		t.Fatalf("caller ID = %q, expected live", actual)
	}
}

// P1: one process is not two ready instances.
func TestDeclaredInstanceIsNotProbedAtTheProcessOfAnAddedOne(t *testing.T) {
	t.Parallel()
	_, port := listenAsPod(t, "")
	added := region.NewReplacementID(1, 1)
	m := newTestMachine(t, newPodSpec(port))
	m.settings.Specs[added] = newPodSpec(port)
	m.reopen()
	m.MatchCallers([]region.InstanceState{buildRow(added, region.PhaseRunning), {}})
	m.Observe([]region.InstanceID{0})
	m.expectGrantPhases(region.Grant{}, region.PhaseUnobserved)
	m.MatchCallers([]region.InstanceState{{}})
	m.expectGrantPhases(region.Grant{}, region.PhaseUnobserved, region.PhaseObserved)
}

func TestStaticPodWithoutAPortIsReadyBehindAClosedGate(t *testing.T) {
	t.Parallel()
	spec := Spec{ServiceName: "vip", Policy: manifest.NewPolicy(), Launch: manifest.Launch{Probe: manifest.Probe{Running: time.Millisecond}}}
	spec.Type = manifest.TypeExternal
	m := newTestMachine(t, spec)
	m.settings.IsLaunchBlocked = func(region.Grant) bool { return false }
	m.reopen()
	m.Observe([]region.InstanceID{0})
	m.expectGrantPhases(region.Grant{}, region.PhaseUnobserved, region.PhaseObserved)
}

// HA1
func TestExecProbeWithoutTheIndexCountsOneProcessOnce(t *testing.T) {
	t.Parallel()
	spec := newPodSpec(0)
	spec.Probe.Kind, spec.Probe.Command = manifest.ProbeExec, []string{"test", "-e", "healthy"}
	m := newTestMachine(t, spec, spec)
	m.reopen()
	m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseRunning), buildRow(1, region.PhaseIdle)})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.bindings.isShadowed[1] {
		t.Error("instance 1 is probed, although the process of instance 0 would answer")
	}
}

func TestExecProbeWithoutAPortIsShadowedOnlyByAnAddedInstance(t *testing.T) {
	t.Parallel()
	spec, added := newPodSpec(0), region.NewReplacementID(1, 1)
	spec.Probe.Kind, spec.Probe.Command = manifest.ProbeExec, []string{"test", "-e", "healthy-${LUMEN_INDEX}"}
	m := newTestMachine(t, spec, spec)
	m.settings.Specs[added] = spec
	m.reopen()
	for sibling, expected := range map[region.InstanceID]bool{0: false, added: true} {
		m.MatchCallers([]region.InstanceState{buildRow(sibling, region.PhaseRunning), buildRow(1, region.PhaseIdle)})
		m.mutex.Lock()
		actual := m.bindings.isShadowed[1]
		m.mutex.Unlock()
		if actual != expected {
			t.Errorf("beside instance %d: isShadowed = %t, expected %t", sibling, actual, expected)
		}
	}
}

func (m *testMachine) hasPassedCaller(caller CallerRecord) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.bindings.passed, caller.isSameCaller)
}

// P5: another program may get the endpoint of a deleted pod.
func TestReplacedCallerIsKeptOnlyWhileItMayBeStarting(t *testing.T) {
	t.Parallel()
	for history, expected := range map[string]bool{"never ready": true, "ended": false, "called again": true} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			live, port := listenAsPod(t, "live")
			former := newDeletedPod("former")
			listener, err := net.Listen("tcp", netip.AddrPortFrom(former.Address, port).String())
			requireSuccess(t, err)
			defer listener.Close()
			phases := []region.Phase{region.PhaseObserved, region.PhaseUnobserved}
			if history == "never ready" {
				listener.Close()
				phases = phases[1:]
			}
			m := newTestMachine(t, newPodSpec(port))
			m.reopen()
			m.NotePassedCaller(former)
			m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseUnobserved)})
			m.Observe([]region.InstanceID{0})
			m.expectGrantPhases(region.Grant{}, phases[0])
			listener.Close()
			m.expectGrantPhases(region.Grant{}, phases...)
			if history == "called again" {
				m.NotePassedCaller(former)
			}
			m.NotePassedCaller(live)
			waitUntil(t, "the caller that listens", func() bool { return m.getObservedID(0) == "live" })
			if actual := m.hasPassedCaller(former); actual != expected {
				t.Fatalf("the former caller is kept: %t, expected %t", actual, expected)
			}
		})
	}
}

// P5
func TestReplacedCallerOfAnUnreadyGrantIsForgotten(t *testing.T) {
	t.Parallel()
	live, port := listenAsPod(t, "live")
	m := newTestMachine(t, newPodSpec(port))
	m.reopen()
	caller, awaitRelease := newTestCaller(t)
	caller.CallerRecord = newDeletedPod("deleted")
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
	m.NotePassedCaller(live)
	m.NotePassedCaller(CallerRecord{Service: "db", ID: "ended", Address: netip.MustParseAddr("127.0.0.10")})
	m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseUnready}})
	m.expectPhases(region.PhaseExited)
	if m.hasPassedCaller(caller.CallerRecord) {
		t.Fatal("the former caller is kept")
	}
	m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseExited}})
	waitUntil(t, "the caller that listens", func() bool { return m.getObservedID(0) == "live" })
}

// P5, with a plan and a pod of the third release.
func TestCallerGetsTheProbeOfItsRevision(t *testing.T) {
	t.Parallel()
	caller, port := listenAsPod(t, "db-0")
	spec, revisionProbe := newPodSpec(port), newPodSpec(port).Probe
	revisionProbe.Port = 1
	spec.Probe.Revisions = map[string]manifest.Probe{"new": revisionProbe}
	for revision, expected := range map[string]region.Phase{"old": region.PhaseObserved, "new": region.PhaseUnobserved} {
		m := newTestMachine(t, spec)
		m.reopen()
		caller.Revision = revision
		m.NotePassedCaller(caller)
		m.MatchCallers([]region.InstanceState{{}})
		m.Observe([]region.InstanceID{0})
		m.expectGrantPhases(region.Grant{}, expected)
	}
}

func TestTasksWithoutAPortAreProbedBesideEachOther(t *testing.T) {
	t.Parallel()
	spec := newPodSpec(0)
	spec.Probe.Kind, spec.Probe.Command = manifest.ProbeExec, []string{"true"}
	m := newTestMachine(t, spec, spec)
	m.reopen()
	m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseIdle), buildRow(1, region.PhaseIdle)})
	m.NotePassedCaller(CallerRecord{Service: "db", ID: "a", Process: identifyProcess(t, os.Getpid())})
	second := startSleep(t)
	m.NotePassedCaller(CallerRecord{Service: "db", ID: "b", Process: identifyProcess(t, second.Process.Pid)})
	m.Observe([]region.InstanceID{0, 1})
	m.expectGrantPhases(region.Grant{Instance: 0}, region.PhaseObserved)
	m.expectGrantPhases(region.Grant{Instance: 1}, region.PhaseObserved)
	requireSuccess(t, second.Process.Kill())
	m.expectGrantPhases(region.Grant{Instance: 1}, region.PhaseObserved, region.PhaseUnobserved)
}

// P1
func TestTwoCallersWithOneProbeTargetGetOneInstance(t *testing.T) {
	t.Parallel()
	for second, expected := range map[CallerRecord]string{
		{Service: "db", ID: "b"}: "", {Service: "db", ID: "b", Address: podAddress}: "b", {Service: "db", ID: "db@b.service"}: "db@b.service",
	} {
		m := newTestMachine(t, newPodSpec(5432), newPodSpec(5432))
		m.reopen()
		m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseIdle), buildRow(1, region.PhaseIdle)})
		m.NotePassedCaller(CallerRecord{Service: "db", ID: "a"})
		m.NotePassedCaller(second)
		if actual := m.getObservedID(1); actual != expected {
			t.Errorf("after the call of %+v, the caller ID of instance 1 = %q, expected %q", second, actual, expected)
		}
	}
}

// P5
func TestPodWithSeveralHostPortsGetsOnlyAnInstanceWithOneOfThem(t *testing.T) {
	t.Parallel()
	m := newTestMachine(t, newPodSpec(8001), newPodSpec(8002))
	m.reopen()
	m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseIdle), buildRow(1, region.PhaseIdle)})
	m.NotePassedCaller(CallerRecord{Service: "db", ID: "new", Address: podAddress, HostPorts: "9090 8002"})
	if first, second := m.getObservedID(0), m.getObservedID(1); first != "" || second != "new" {
		t.Errorf("caller IDs at ports 8001 and 8002 = %q and %q, expected none and new", first, second)
	}
}

// P5
func TestPodOfANamesakeGetsNoInstanceBehindOpenGate(t *testing.T) {
	t.Parallel()
	spec := newPodSpec(0)
	spec.OwnerKind = "StatefulSet"
	m := newTestMachine(t, spec)
	m.reopen()
	m.MatchCallers([]region.InstanceState{{}})
	for _, step := range [][2]string{{"ReplicaSet", ""}, {"StatefulSet", "StatefulSet"}} {
		m.NotePassedCaller(CallerRecord{Service: "db", ID: step[0], OwnerKind: step[0]})
		if actual := m.getObservedID(0); actual != step[1] {
			t.Errorf("after the call of a pod of a %s, the caller ID = %q, expected %q", step[0], actual, step[1])
		}
	}
}
