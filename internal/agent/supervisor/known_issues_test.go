package supervisor

import (
	"net/netip"
	"os"
	"testing"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

// TestStartingInstanceKeepsItsProbeBehindOpenGate has the same steps for a caller without a revision.
func TestKnownStartingPodGetsAChangedProbeBehindOpenGate(t *testing.T) {
	t.Parallel()
	spec := newPodSpec(1)
	m := newTestMachine(t, spec)
	m.settings.IsGateOpen = func() bool { return true }
	m.reopen()
	starting := m.newAttempt(record{Generation: firstGrant.Generation, Phase: region.PhaseStarting, Caller: CallerRecord{Service: "db", ID: "db-0", Revision: "first"}})
	spec.Probe.Port = 2
	m.SetSpecs(map[region.InstanceID]Spec{0: spec})
	testsupport.ExpectKnownIssue(t, starting.followPlanProbe(), "a starting pod gets the probe of the new plan instead of that of its grant")
}

// An agent without root cannot read the descriptors of another user's process, as it cannot those of a hidden one.
// The test is not parallel, because the child of a concurrent fork holds the listener until its execve.
func TestKnownUnitOfAnUnreadableListenerIsNotFound(t *testing.T) {
	listener, port := listenAsPod(t, "db")
	inodes := probe.ListListeners(t.Context(), netip.AddrPortFrom(listener.Address, port))
	if len(listListenerCgroups(inodes)) == 0 {
		t.Skip("the host shows no cgroup of a readable listener")
	}
	hideProcesses(t, os.Getpid())
	testsupport.ExpectKnownIssue(t, len(listListenerCgroups(inodes)) == 0, "a shutdown finds no unit of the listener")
}

func TestKnownDeletedCallerWithoutSandboxKeepsItsInstanceInARecovery(t *testing.T) {
	t.Parallel()
	m := newTestMachine(t, newPodSpec(1))
	m.settings.IsGateOpen = func() bool { return false }
	m.reopen()
	closesGrant := func(pod CallerRecord) bool {
		a := m.newAttempt(record{Generation: firstGrant.Generation, Phase: region.PhaseUnready, Caller: pod})
		a.noteDeletedPod()
		return hasFired(a.gated.exited)
	}
	sandboxed := newDeletedPod("db-0")
	sandboxed.Sandbox = createSandbox(t)
	requireSuccess(t, os.Remove(sandboxed.Sandbox.Path))
	if !closesGrant(sandboxed) {
		t.Fatal("the grant of a pod stays open after the removal of its sandbox")
	}
	testsupport.ExpectKnownIssue(t, !closesGrant(newDeletedPod("db-0")), "the grant of a deleted pod in the host's network stays open")
}
