package supervisor

import (
	"context"
	"errors"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/manifest"
)

// StopStatus says whether Lumen may still stop an instance, which the normal scheduler may have started again.
type StopStatus uint8

// Behind an open gate, a stop is unconfirmed without a fresh view, and obsolete without an order.
const (
	StopValid StopStatus = iota
	StopUnconfirmed
	StopObsolete
)

var (
	errStopWithdrawn = errors.New("a handover has withdrawn the stop")
	errStateUnknown  = errors.New("its stop_command has run, and it has no port or repeated probe that could show that it still runs")
)

// canWithdrawStop is false for a replacement, which the normal scheduler does not know.
func (a *attempt) canWithdrawStop() bool {
	return a.supervisor.config.GetStopStatus != nil && a.spec.Type == manifest.TypeExternal && !a.grant.Instance.IsReplacement()
}

// awaitValidStop returns nil once delay has passed and stop_command may be repeated. If the stop becomes
// obsolete instead, it returns errStopWithdrawn when the attempt that continues the grant has finished.
func (a *attempt) awaitValidStop(ctx context.Context, delay time.Duration) error {
	const pollInterval = 250 * time.Millisecond
	for retryTime := clock.Now().Add(delay); ctx.Err() == nil; clock.Sleep(ctx, pollInterval) {
		if status, successor := a.withdrawObsoleteStop(); successor != nil {
			<-successor.finished.done
			return errStopWithdrawn
		} else if status == StopValid && clock.Now() >= retryTime {
			return nil
		}
	}
	return ctx.Err()
}

// withdrawObsoleteStop continues the open grant in a new attempt, because the latches of a have fired.
// It reads the status under the mutex, so that a later order reaches the successor.
func (a *attempt) withdrawObsoleteStop() (status StopStatus, successor *attempt) {
	s := a.supervisor
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.attempts[a.grant.Instance] != a { // a newer grant waits for this one
		return StopValid, nil
	}
	if status = s.config.GetStopStatus(a.grant); status != StopObsolete {
		return status, nil
	}
	a.logger.Warn("stop_command is not repeated after a handover; the grant stays open, and probes resume")
	a.tree.release()
	r := a.record
	r.IsStopWithdrawn, r.KillAt, r.TimeoutAt, r.SignaledAt, r.CleanupKillAt, r.IsKillPostponed = true, 0, 0, 0, 0, false
	successor = s.restoreAttempt(savedState{record: r, spec: &a.spec, isHeld: a.isHeld})
	successor.hasSpec, successor.probeSource, successor.auxiliary, successor.tree.isChild = a.hasSpec, a.probeSource, a.auxiliary, a.tree.isChild
	successor.applyNotification(a.getNotification())
	successor.queueRecord()
	s.runAttempt(successor, func() bool { return true })
	return status, successor
}
