package supervisor

import (
	"context"
	"time"

	"lumen.example/lumen.git/internal/agent/probe"
)

// minProbeLaunchTimeout bounds the launch of an exec probe, which waits for a CPU several times.
const minProbeLaunchTimeout = 10 * time.Second

// limitExecProbe returns a context that ends when an exec probe has timed out. The caller passes the
// probe's process to noteStart, and calls cancel once the probe has ended.
func limitExecProbe(parent context.Context, timeout time.Duration) (ctx context.Context, noteStart func(pid int), cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(parent)
	expire := func() { cancelWithCause(context.DeadlineExceeded) }
	launchTimer := time.AfterFunc(max(timeout, minProbeLaunchTimeout), expire)
	noteStart = func(pid int) {
		launchTimer.Stop()
		go func() {
			probe.AwaitExecTimeout(ctx, timeout, func() []int { return appendDescendants([]int{pid}) })
			expire()
		}()
	}
	return ctx, noteStart, func() {
		launchTimer.Stop()
		cancelWithCause(nil)
	}
}
