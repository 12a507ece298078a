package supervisor

import (
	"context"
	"os"
	"time"
)

func hasFired(l latch) bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// awaitStopTurn waits for delay before a run of stop_command. It returns false if the caller's supervisor has shown that
// the start has ended, because the command would then reach the next one.
func (a *attempt) awaitStopTurn(ctx context.Context, delay time.Duration) bool {
	if delay == 0 && a.gated.isStopResumed { // the notices of the agent's absence come first
		delay = minStopRetryDelay
	}
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-a.gated.repeats:
			return false
		case <-a.gated.exited.done:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil && !hasFired(a.gated.exited)
}

// cancelAtRestart returns a context that ends once the caller has started again.
func (a *attempt) cancelAtRestart(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	go func() {
		if awaitSignal(ctx, a.gated.restarted.done) == nil {
			cancel()
		}
	}()
	return ctx, cancel
}

func (a *attempt) isSystemdUnit() bool {
	return a.gated.isUnit && isSystemdRunning()
}

func isSystemdRunning() bool {
	_, err := os.Stat("/run/systemd/system") // as sd_booted
	return err == nil
}

// requeueUnit has a unit call again after a preemption or a start_timeout. Restart= does not follow a stop job.
func (a *attempt) requeueUnit(ctx context.Context) {
	if !a.record.IsStopTemporary || hasFired(a.stopRequested) || !a.isSystemdUnit() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxStopRetryDelay)
	defer cancel()
	if err := a.runLoggedCommand(ctx, []string{"/bin/systemctl", "start", "--no-block", "--", a.gated.callerID}); err != nil {
		a.logger.Error("cannot start a stopped unit again; run systemctl start", "unit", a.gated.callerID, "error", err)
	}
}
