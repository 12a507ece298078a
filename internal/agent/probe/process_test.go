package probe

import (
	"context"
	"os/exec"
	"testing"
	"time"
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
