package supervisor

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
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

func TestFailingInstancePassesToACallerThatIsReady(t *testing.T) {
	t.Parallel()
	live, port := listenAsPod(t, "live")
	m := newTestMachine(t, newPodSpec(port))
	m.reopen()
	m.NotePassedCaller(live)
	m.NotePassedCaller(newDeletedPod("deleted"))
	m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseUnobserved)})
	waitUntil(t, "the caller that listens", func() bool { return m.getObservedID(0) == "live" })
}

func TestScaleDownGivesTheRemainingInstanceTheRemainingPod(t *testing.T) {
	t.Parallel()
	live, port := listenAsPod(t, "live")
	m := newTestMachine(t, newPodSpec(port), newPodSpec(port))
	m.reopen()
	for id, record := range []CallerRecord{newDeletedPod("deleted"), live} {
		caller, awaitRelease := newTestCaller(t)
		caller.CallerRecord = record
		m.LaunchForCaller(region.Grant{Instance: region.InstanceID(id), Generation: 1}, caller)
		awaitRelease()
	}
	m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseUnready}})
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

// P5: a pod that never calls may get the address of a deleted one.
func TestCallerThatLostItsInstanceWhileItFailedExpires(t *testing.T) {
	t.Parallel()
	m, deleted := newTestMachine(t, newPodSpec(1)), newDeletedPod("deleted")
	m.reopen()
	m.NotePassedCaller(deleted)
	m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseUnobserved)})
	m.MatchCallers(nil)
	m.mutex.Lock()
	m.matching.expiryTimes[deleted] -= clock.Instant(failedCallerLifetime)
	hadExpiryTime := m.matching.expiryTimes[deleted] > 0
	m.mutex.Unlock()
	m.MatchCallers([]region.InstanceState{{}})
	if actual := m.getObservedID(0); actual != "" || !hadExpiryTime {
		t.Fatalf("caller ID = %q with an expiry time: %t, expected none", actual, hadExpiryTime)
	}
}
