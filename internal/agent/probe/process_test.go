package probe

import (
	"context"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/testsupport"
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

func TestStoppedProcessFailsUntilItContinues(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // the context's end kills it
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		expectResult(t, signal.String(), "<nil>", command.Process.Signal(signal))
		testsupport.WaitUntil(t, time.Minute, func() bool { return (CheckNotStopped(command.Process.Pid) != nil) == (signal == syscall.SIGSTOP) })
	}
}
