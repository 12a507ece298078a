package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
)

const otherUserID = 65534

func skipUnlessRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
}

// occupySocket binds an abstract name as otherUserID until the test ends.
func occupySocket(t *testing.T, kind int, name string) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_, _ = unix.SetfsuidRetUid(otherUserID) // it affects only this thread, and reports no failure
	socket, err := unix.Socket(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0)
	_, _ = unix.SetfsuidRetUid(0)
	requireSuccess(t, err)
	t.Cleanup(func() { unix.Close(socket) })
	requireSuccess(t, unix.Bind(socket, &unix.SockaddrUnix{Name: name}))
	if _, err := listNamedSockets(name); err != nil {
		t.Skipf("cannot list sockets: %v", err)
	}
}

func TestOtherUserCannotOccupyTheLock(t *testing.T) {
	skipUnlessRoot(t)
	t.Parallel()
	settings := newTestMachine(t).settings
	requireSuccess(t, os.Chmod(settings.Directory, directoryMode))
	occupySocket(t, unix.SOCK_DGRAM, formatSocketName("lock", settings.Identity))
	release, err := AcquireAgentLock(settings.Identity, settings.Directory)
	requireSuccess(t, err)
	defer release()
	if _, err := AcquireAgentLock(settings.Identity, settings.Directory); !errors.Is(err, ErrLocked) {
		t.Errorf("second AcquireAgentLock returned %v, expected ErrLocked", err)
	}
}

func TestOtherUserCannotOccupyTheSocketsOfTheHolder(t *testing.T) {
	skipUnlessRoot(t)
	t.Parallel()
	m := newTestMachine(t, newNotifySpec(t, "create started", "await continue", "send READY=1"))
	occupySocket(t, unix.SOCK_STREAM, formatSocketName("holder", m.settings.Identity))
	occupySocket(t, unix.SOCK_DGRAM, formatSocketName("notify", m.settings.Identity))
	m.reopen()
	m.Launch(firstGrant)
	m.readFile("started")
	m.reopenExpecting(region.PhaseStarting)
	if !m.attempts[0].isHeld {
		t.Error("the next agent has not found the state holder")
	}
	m.createFile("continue")
	m.expectPhases(region.PhaseRunning)
}

func TestOwnershipReachesNameThatIsNotUTF8(t *testing.T) {
	skipUnlessRoot(t)
	directory := t.TempDir()
	path := filepath.Join(directory, "caf\xe9", "table")
	requireSuccess(t, os.MkdirAll(path, directoryMode))
	requireSuccess(t, transferOwnership(directory, &syscall.Credential{Uid: otherUserID, Gid: otherUserID}))
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil || status.Uid != otherUserID {
		t.Errorf("owner = %d, %v; expected %d", status.Uid, err, otherUserID)
	}
}
