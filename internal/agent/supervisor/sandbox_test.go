package supervisor

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

// createSandbox uses a regular file in place of the mount.
func createSandbox(t *testing.T) Sandbox {
	path := filepath.Join(t.TempDir(), "cni-1")
	requireSuccess(t, os.WriteFile(path, nil, 0o600))
	var status unix.Stat_t
	requireSuccess(t, unix.Stat(path, &status))
	return Sandbox{path, status.Ino}
}

func (m *testMachine) grantCaller(t *testing.T, record CallerRecord) {
	caller, awaitRelease := newTestCaller(t)
	caller.CallerRecord = record
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
}

func TestSandboxIsTheShortestMountOfItsNamespace(t *testing.T) {
	t.Parallel()
	expected, mountTable := createSandbox(t), "21 1 0:20 / /run rw - tmpfs tmpfs rw\n"
	requireSuccess(t, os.Link(expected.Path, expected.Path+"-copy"))
	for _, path := range []string{expected.Path + "-copy", expected.Path, "/absent"} {
		mountTable += fmt.Sprintf("22 21 0:4 net:[%d] %s rw shared:2 - nsfs nsfs rw\n", expected.Inode, path)
	}
	for inode, expected := range map[uint64]Sandbox{expected.Inode: expected, expected.Inode + 1: {}} {
		if actual := selectSandbox(mountTable, inode); actual != expected {
			t.Errorf("sandbox of inode %d = %+v, expected %+v", inode, actual, expected)
		}
	}
}

// P5: the listener stays, as if a pod that never calls had the address.
func TestDeletedPodPassesNoProbe(t *testing.T) {
	t.Parallel()
	pod, port := listenAsPod(t, "db-0")
	pod.Sandbox = createSandbox(t)
	m := newTestMachine(t, newPodSpec(port))
	m.reopen()
	m.grantCaller(t, pod)
	m.expectPhases(region.PhaseRunning)
	requireSuccess(t, os.Remove(pod.Sandbox.Path))
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
}

// P5
func TestDeletedSpareCallerTakesNoInstance(t *testing.T) {
	t.Parallel()
	live, port := listenAsPod(t, "live")
	deleted := CallerRecord{Service: "db", ID: "deleted", Address: live.Address, Sandbox: createSandbox(t)}
	requireSuccess(t, os.Remove(deleted.Sandbox.Path))
	m := newTestMachine(t, newPodSpec(port))
	m.reopen()
	m.grantCaller(t, newDeletedPod("failing"))
	m.NotePassedCaller(live)
	m.NotePassedCaller(deleted) // the newest is preferred
	m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseUnready}})
	m.expectPhases(region.PhaseExited)
	m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseExited}})
	if actual := m.getObservedID(0); actual != "live" {
		t.Fatalf("caller ID = %q, expected live", actual)
	}
}

// P2
func TestDepartedGrantClosesOnlyOnceItsPodIsDeleted(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	pod := CallerRecord{Service: "db", ID: "db-0", Sandbox: createSandbox(t)}
	m.grantCaller(t, pod)
	m.reopenExpecting(region.PhaseStarting)
	m.CloseDepartedGrant(firstGrant)
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
	requireSuccess(t, os.Remove(pod.Sandbox.Path))
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	m.CloseDepartedGrant(firstGrant)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
}

func TestFailingPodIsKeptWhileItExists(t *testing.T) {
	t.Parallel()
	for _, hasGrant := range []bool{false, true} {
		surplus, port := listenAsPod(t, "surplus")
		failing := newDeletedPod("failing")
		failing.Sandbox = createSandbox(t)
		listener, err := net.Listen("tcp", netip.AddrPortFrom(failing.Address, port).String())
		requireSuccess(t, err)
		m := newTestMachine(t, newPodSpec(port))
		m.reopen()
		row, readyPhase := buildRow(0, region.PhaseUnobserved), region.PhaseObserved
		if hasGrant {
			row, readyPhase = region.InstanceState{Grant: firstGrant, Phase: region.PhaseUnready}, region.PhaseRunning
			m.grantCaller(t, failing)
			m.MatchCallers([]region.InstanceState{row})
		} else {
			m.NotePassedCaller(failing)
			m.MatchCallers([]region.InstanceState{row})
			m.Observe([]region.InstanceID{0})
		}
		m.expectGrantPhases(row.Grant, readyPhase)
		listener.Close()
		m.expectGrantPhases(row.Grant, readyPhase, row.Phase)
		m.NotePassedCaller(surplus)
		if hasGrant {
			m.expectPhases(readyPhase, row.Phase, region.PhaseExited)
			m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseExited}})
		}
		waitUntil(t, "the surplus caller", func() bool { return m.getObservedID(0) == "surplus" })
		m.mutex.Lock()
		_, hasExpiryTime := m.matching.expiryTimes[failing]
		m.mutex.Unlock()
		if isKept := m.hasPassedCaller(failing); !isKept || hasExpiryTime {
			t.Errorf("with a grant: %t: the failing caller is kept: %t, and expires: %t; expected it to be kept without expiry", hasGrant, isKept, hasExpiryTime)
		}
	}
}

func TestKnownHungCallerWithoutSandboxLosesItsGrant(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	m.grantCaller(t, CallerRecord{Service: "db", ID: "db-0"})
	m.mutex.Lock()
	a := m.attempts[0]
	m.mutex.Unlock()
	m.CloseDepartedGrant(firstGrant)
	testsupport.ExpectKnownIssue(t, hasFired(a.gated.exited), "a failing pod in the host's network is taken for a deleted one")
}

// P2. The ledger releases the watts of a grant when it closes.
func TestHungUnitKeepsItsGrantUntilItsExit(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	m.grantCaller(t, CallerRecord{Service: "db", ID: "db.service"})
	m.mutex.Lock()
	a := m.attempts[0]
	m.mutex.Unlock()
	simulateSystemd(t)
	if m.CloseDepartedGrant(firstGrant); hasFired(a.gated.exited) {
		t.Fatal("the grant of a unit that the plan lacks closed before its exit")
	}
	m.NoteCallerExit(firstGrant)
	m.waitForLastPhase(firstGrant, region.PhaseExited)
}

// simulateSystemd makes isSystemdRunning true for the calling goroutine.
func simulateSystemd(t *testing.T) {
	unshareMounts(t)
	requireSuccess(t, unix.Mount("tmpfs", "/run", "tmpfs", 0, ""))
	requireSuccess(t, os.MkdirAll("/run/systemd/system", directoryMode))
}
