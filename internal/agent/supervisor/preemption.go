package supervisor

import (
	"cmp"
	"context"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Preempt implements Runner. A launched external instance without a stop_command keeps running, and its grant stays open.
func (s *Supervisor) Preempt(grant region.Grant) {
	s.requestPreemption(grant, func(a *attempt) latch { return a.preemptionRequested })
}

func (s *Supervisor) requestPreemption(grant region.Grant, getRequest func(*attempt) latch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.attempts[grant.Instance]; a != nil && a.grant == grant {
		a.requestEnd(getRequest(a))
	}
}

// getPreemptionRequest returns nil, which never receives, for an attempt that has been ready or has been handed over.
func (a *attempt) getPreemptionRequest() <-chan struct{} {
	if a.record.WasReady || a.record.IsStopWithdrawn {
		return nil
	}
	return a.preemptionRequested.done
}

// acceptPreemption rules out SIGKILL unless the service has a start_timeout: the instance may be replaying a log.
func (a *attempt) acceptPreemption() {
	a.logger.Info("stopping a blocked start, whose power or start limit another instance needs")
	if a.spec.StartTimeout == 0 {
		a.record.KillAt = clock.Never
	}
}

// terminateTree ends the processes of the attempt. With a KillAt of clock.Never it only sends SIGTERM,
// until a stop order, start_timeout or probeSurvivors begins the stop_timeout.
func (a *attempt) terminateTree(ctx context.Context) error {
	killAt := cmp.Or(a.record.CleanupKillAt, a.record.KillAt, clock.Now().Add(a.spec.StopTimeout))
	getKillTime := func() clock.Instant {
		a.saveNotification()
		return a.extendDeadline(killAt)
	}
	onSurvivors := func() {
		a.withdrawReadiness()
		if killAt != a.record.KillAt && killAt != a.record.CleanupKillAt {
			a.record.CleanupKillAt = killAt
			a.saveRecord()
		}
	}
	a.tree.saveSignalTime = func(signaledAt clock.Instant) {
		a.record.SignaledAt = signaledAt
		a.saveRecord()
	}
	terminate := func(ctx context.Context) error {
		a.tree.signaledAt = a.record.SignaledAt
		return a.tree.terminate(ctx, getKillTime, a.logger, onSurvivors)
	}
	a.tree.postponeKill = func() bool {
		if a.record.IsKillPostponed {
			return false
		}
		killAt = clock.Now().Add(a.spec.StopTimeout / 2)
		a.record.CleanupKillAt, a.record.IsKillPostponed = killAt, true
		a.saveRecord()
		return true
	}
	if killAt == clock.Never {
		untilStopOrder, cancel := context.WithCancel(ctx)
		defer cancel()
		startTimedOut := startTimer(cmp.Or(a.record.TimeoutAt, clock.Never))
		go func() {
			select {
			case <-a.stopRequested.done:
				cancel()
			case <-startTimedOut:
				cancel()
			case <-untilStopOrder.Done():
			}
		}()
		stopProbes := a.probeSurvivors(untilStopOrder, cancel)
		err := terminate(untilStopOrder)
		if stopProbes(); err == nil || ctx.Err() != nil {
			return err
		}
		killAt, a.record.SignaledAt = clock.Now().Add(a.spec.StopTimeout), 0 // it may have ignored the SIGTERM of the preemption
	}
	return terminate(ctx)
}
