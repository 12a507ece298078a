package clock

import (
	"context"
	"time"
)

// Sleep reports whether duration passed before ctx ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// WithRunningTimeout is context.WithTimeout, except that the time for which this process is paused or starved does
// not count, apart from up to one step each time. The context's cause is context.DeadlineExceeded.
func WithRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	const stepCount = 10
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for range stepCount {
			if !Sleep(ctx, timeout/stepCount) {
				return
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
