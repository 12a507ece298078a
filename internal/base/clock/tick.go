package clock

import (
	"context"
	"time"
)

// A tick of an interval is a multiple of it since the start of this process. Periodic work that waits for ticks shares
// one wake-up, which costs an idle process far more than the work does (journal/idle-agent.md).
var tickOrigin = Now()

// ComputeTickDelay returns the time from now to the next tick of interval, which is positive and at most interval.
func ComputeTickDelay(now Instant, interval time.Duration) time.Duration {
	return interval - now.Sub(tickOrigin)%interval
}

// SleepUntilTick reports whether the next tick of interval came before ctx ended.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, ComputeTickDelay(Now(), interval))
}
