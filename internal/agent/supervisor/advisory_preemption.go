package supervisor

import (
	"context"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// AdvisePreemption implements Runner.
func (s *Supervisor) AdvisePreemption(grant region.Grant) {
	s.requestPreemption(grant, func(a *attempt) latch { return a.preemptionAdvised })
}

// getPreemptionAdvice returns nil, which never receives, for an attempt that declines an advisory preemption or has accepted one.
func (a *attempt) getPreemptionAdvice() <-chan struct{} {
	notification := a.getNotification()
	if a.spec.Type != manifest.TypeDaemon || !a.hasSpec || a.record.Phase != region.PhaseStarting || a.record.WasReady || a.record.PreemptedAt != 0 ||
		notification.IsReady || notification.ExtendedTo != 0 {
		return nil
	}
	return a.preemptionAdvised.done
}

// acceptPreemptionAdvice sends SIGTERM once, and leaves the attempt under supervision: a process that ignores the signal may still become ready.
func (a *attempt) acceptPreemptionAdvice(ctx context.Context) {
	if a.getPreemptionAdvice() == nil { // a message has arrived since the select began
		return
	}
	a.logger.Info("sending SIGTERM to a start that the ledger has preempted")
	a.record.PreemptedAt = clock.Now()
	a.saveRecord()
	signalContext, cancel := context.WithCancel(ctx)
	defer cancel()
	_ = a.tree.terminate(signalContext, func() clock.Instant { return clock.Never }, a.logger, cancel) // the cancellation ends it after the signals
}

// isPreempted reports whether an exit is the effect of an advisory preemption, and so no failed attempt.
func (r *record) isPreempted() bool { return r.PreemptedAt != 0 && !r.WasReady }

// awaitPreemptedExit delays the probes for stop_timeout, so that a process that is exiting gets no ready record.
func (a *attempt) awaitPreemptedExit(ctx context.Context, r record) {
	if r.isPreempted() {
		clock.Sleep(ctx, r.PreemptedAt.Add(a.spec.StopTimeout).Sub(clock.Now()))
	}
}

// probeSurvivors calls onPassed if the processes that outlast an advisory preemption finish the start. Without their main process
// they cannot be ready, so they would hold the grant permanently. It returns the function that ends the probes.
func (a *attempt) probeSurvivors(ctx context.Context, onPassed func()) (stop func()) {
	if !a.record.isPreempted() {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	probes := a.startProbing(ctx)
	go func() {
		for ctx.Err() == nil {
			select {
			case v := <-probes.verdicts:
				if v.failure == nil {
					onPassed()
				}
			case <-ctx.Done():
			}
		}
	}()
	return func() {
		cancel()
		probes.stop()
	}
}
