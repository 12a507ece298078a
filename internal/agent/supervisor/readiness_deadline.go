package supervisor

import (
	"cmp"
	"errors"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// The count of failed probes ends with the agent. record.UnreadyAt outlives it, so that no series of
// restarts keeps a hung instance ready.

var errReadinessExpired = errors.New("no probe has succeeded in the time that failure_threshold allows")

// computeFailureDuration returns the longest time from the start of a probe to the end of count consecutive ones.
func computeFailureDuration(settings manifest.Probe, count int) time.Duration {
	return time.Duration(max(count-1, 0))*(settings.Interval+settings.Timeout) + settings.Timeout
}

func (a *attempt) mayBeListed() bool {
	return a.record.Phase.IsReady() || a.record.Phase == region.PhaseAdopted
}

// noteFailedProbe starts the deadline when the first of consecutive failures was due, so a late agent does not extend it.
func (a *attempt) noteFailedProbe(dueAt clock.Instant) {
	if a.record.UnreadyAt == 0 && a.mayBeListed() {
		settings := a.getProbeSource().spec.Probe
		a.record.UnreadyAt = dueAt.Add(computeFailureDuration(settings, settings.FailureThreshold))
		a.saveRecord()
	}
	a.isDeadlineTentative = false
}

// noteInterruptedProbe counts the probe that the previous agent may have left unfinished as a failure. That
// has an effect only after a real failure, or another restart.
func (a *attempt) noteInterruptedProbe() {
	if a.record.UnreadyAt == 0 && a.mayBeListed() && a.canProbe(a.record) {
		settings := a.getProbeSource().spec.Probe
		a.record.UnreadyAt = clock.Now().Add(computeFailureDuration(settings, settings.FailureThreshold-1))
		a.isDeadlineTentative = true
	}
}

// deferSlowRecheck reports whether the deadline can replace a recheck that would cut a probe short, and then starts it.
func (a *attempt) deferSlowRecheck() bool {
	source := a.getProbeSource()
	settings, passedAt := source.spec.Probe, clock.Instant(source.passedAt.Load())
	deadline := passedAt.Add(time.Duration(settings.FailureThreshold) * (settings.Interval + settings.Timeout))
	if settings.Timeout <= recheckTimeout || passedAt == 0 || !a.mayBeListed() || deadline < clock.Now().Add(recheckTimeout) {
		return false
	}
	a.record.UnreadyAt, a.isDeadlineTentative = min(cmp.Or(a.record.UnreadyAt, deadline), deadline), false
	a.saveRecord()
	return true
}

// startReadinessTimer returns nil if no deadline applies.
func (a *attempt) startReadinessTimer() <-chan time.Time {
	if a.record.UnreadyAt == 0 || a.isDeadlineTentative || a.record.IsProbeUnverified || !a.hasSpec || !a.mayBeListed() {
		return nil
	}
	return startTimer(a.record.UnreadyAt)
}

// GetFirstReadyTimes returns when each adopted grant first became ready, as far as an earlier agent has saved that.
func (s *Supervisor) GetFirstReadyTimes() map[region.Grant]clock.Instant { return s.firstReadyTimes }

// GetUnreadyTimeouts returns the unready_timeout with which each known grant was launched.
func (s *Supervisor) GetUnreadyTimeouts() map[region.Grant]time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeouts := map[region.Grant]time.Duration{}
	for _, a := range s.attempts {
		if a.hasSpec {
			timeouts[a.grant] = a.spec.UnreadyTimeout
		}
	}
	return timeouts
}
