package probe

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothSourcesShowThatAProcessIsStopped(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a) S (long name)") // it becomes the name in /proc/PID/stat
	expectResult(t, "Symlink", "<nil>", os.Symlink("/bin/sh", path))
	command := exec.CommandContext(t.Context(), path, "-c", "read line")
	if _, err := command.StdinPipe(); err != nil || command.Start() != nil {
		t.Fatalf("cannot start %s", path)
	}
	t.Cleanup(func() { _ = command.Wait() })
	pid := command.Process.Pid
	for _, test := range []struct {
		signal   unix.Signal
		event    int
		expected bool
	}{{unix.SIGSTOP, unix.WSTOPPED, true}, {unix.SIGCONT, unix.WCONTINUED, false}} {
		expectResult(t, "Kill", "<nil>", unix.Kill(pid, test.signal))
		expectResult(t, "Waitid", "<nil>", unix.Waitid(unix.P_PID, pid, &unix.Siginfo{}, test.event|unix.WNOWAIT, nil))
		for range 2 { // a check does not consume the event
			if actual, state := isStopped(pid), readProcessState(pid); actual != test.expected || (state == 'T') != test.expected {
				t.Errorf("after %v, isStopped = %t and the state is %q, expected %t", test.signal, actual, state, test.expected)
			}
		}
	}
}
