package supervisor

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
)

// unshareMounts gives the calling goroutine, whose thread ends with it, its own mount namespace.
func unshareMounts(t *testing.T) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("cannot create a mount namespace: %v", err)
	}
	requireSuccess(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
}

// hideProcesses empties their directories in /proc for the calling goroutine.
func hideProcesses(t *testing.T, pids ...int) {
	unshareMounts(t)
	for _, pid := range pids {
		requireSuccess(t, unix.Mount("tmpfs", fmt.Sprint("/proc/", pid), "tmpfs", 0, ""))
	}
}

// P3
func TestHiddenDaemonIsAdoptedAndStopped(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec("echo $$ >pid; "+readyDaemonScript))
	m.expectPhases(region.PhaseRunning)
	main := m.openPIDFile("pid")
	m.closeSupervisor()
	hideProcesses(t, 1, main.pid)
	if pids, err := listProcesses(); !slices.Contains(pids, main.pid) {
		t.Errorf("listProcesses omits PID %d; error: %v", main.pid, err)
	}
	a := m.newAttempt(m.attempts[0].record)
	requireSuccess(t, a.adopt(nil, true))
	defer a.tree.release()
	if !a.tree.isMainAlive() || a.hasNotRun {
		t.Fatalf("the daemon was not adopted; its phase is %v", a.record.Phase)
	}
	members, err := identifyMembers([]int{main.pid}, a.tree.contains)
	requireSuccess(t, err)
	a.tree.stopMembers(t.Context(), members, killAtOnce)
	expectExited(t, true, main)
}

// IN7
func TestChildOfAHiddenDaemonIsListed(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec("sleep 600 & echo $! >child; echo $$ >pid; wait"))
	main, child := m.openPIDFile("pid"), m.openPIDFile("child")
	m.closeSupervisor()
	hideProcesses(t, main.pid)
	tree := processTree{marker: m.buildMarker(firstGrant), main: main, isChild: true}
	if pids, err := tree.listMembers(); !slices.Contains(pids, child.pid) {
		t.Errorf("listMembers() = %v, %v; expected it to include PID %d", pids, err, child.pid)
	}
}
