package probe

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestExecProbeThatSleepsOrSpinsTimesOut(t *testing.T) {
	for _, script := range []string{"exec sleep 600", "while :; do :; done"} {
		const timeout = 300 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), maxCPUWait/2)
		command := exec.CommandContext(ctx, "sh", "-c", script)
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		startTime := time.Now()
		AwaitExecTimeout(ctx, timeout, func() []int { return []int{command.Process.Pid} })
		if elapsed := time.Since(startTime); elapsed < timeout || ctx.Err() != nil {
			t.Errorf("%s: AwaitExecTimeout returned after %v, expected soon after %v", script, elapsed, timeout)
		}
		cancel()
		_ = command.Wait() // It has been killed.
	}
}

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
			if actual, state := CheckNotStopped(pid) != nil, readProcessState(pid); actual != test.expected || (state == 'T') != test.expected {
				t.Errorf("after %v, CheckNotStopped fails: %t and the state is %q, expected %t", test.signal, actual, state, test.expected)
			}
		}
	}
}
