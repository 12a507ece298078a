package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	defaultRunningDuration = time.Second
	// Before readiness the delay between probes is the start's age divided by startProbeDivisor,
	// so polling adds at most 2% to a start, within the two limits.
	startProbeDivisor  = 50
	minStartProbeDelay = 10 * time.Millisecond
	maxStartProbeDelay = 250 * time.Millisecond
	// execDelayFactor multiplies both limits for exec probes, which cost a process each.
	execDelayFactor = 4
	// finalWait lets a notification that is already queued arrive before start_timeout is enforced.
	finalWait = 100 * time.Millisecond
)

// A verdict is a conclusion from one or more probes.
type verdict struct {
	failure     error // nil if the instance is ready
	hasTimedOut bool  // a probe that began after start_timeout failed
	// inconclusiveAt, if set, is when a failed probe was due, other than the one that reaches failure_threshold.
	inconclusiveAt clock.Instant
}

var errNotAnnounced = errors.New("no READY=1 has arrived, or the duration of the running probe has not passed")

// resolveProbe replaces ProbeDefault and zero timings by their meanings.
func resolveProbe(declared manifest.Probe, port uint16) manifest.Probe {
	result, defaults := declared, manifest.NewProbe(declared.Kind)
	result.Timeout = cmp.Or(declared.Timeout, defaults.Timeout)
	result.Interval = cmp.Or(declared.Interval, defaults.Interval)
	result.FailureThreshold = cmp.Or(declared.FailureThreshold, defaults.FailureThreshold)
	if declared.Kind == manifest.ProbeDefault {
		result.Kind = manifest.ProbeTCP
		if port == 0 {
			result.Kind, result.Running = manifest.ProbeRunning, cmp.Or(declared.Running, defaultRunningDuration)
		}
	}
	return result
}

// runProbes calls deliver with each verdict until ctx ends or no other can follow. The attempt's
// record was initial when probing began. A timeout always rests on a probe that began after it, so
// an instance that became ready while the agent was absent or paused is not stopped.
func (a *attempt) runProbes(ctx context.Context, initial record, deliver func(verdict)) {
	timeoutAt := cmp.Or(initial.TimeoutAt, clock.Never)
	if a.canProbe(initial) {
		a.pollReadiness(ctx, initial, timeoutAt, deliver)
		return
	}
	var notified <-chan struct{}
	var hasRun <-chan time.Time
	switch settings := a.spec.Probe; {
	case a.spec.Type == manifest.TypeOneshot: // only its exit makes it ready
	case settings.Kind == manifest.ProbeNotify:
		notified = a.notified.done
	case !initial.IsLaunchUnknown:
		hasRun = startTimer(initial.StartedAt.Add(settings.Running))
	}
	timeout := startTimer(timeoutAt)
	for isFinal := false; ; isFinal = true {
		select {
		case <-notified:
			a.pollReadiness(ctx, initial, timeoutAt, deliver)
		case <-hasRun:
			a.pollReadiness(ctx, initial, timeoutAt, deliver)
		case <-timeout:
			if !isFinal {
				timeout = time.After(finalWait)
				continue
			}
			deliver(verdict{failure: errNotAnnounced, hasTimedOut: true})
		case <-ctx.Done():
		}
		return
	}
}

// canProbe reports whether checkReadiness decides alone. After a notify or running probe has succeeded, only its guards remain.
func (a *attempt) canProbe(r record) bool {
	return a.hasRepeatedProbe() || a.hasSpec && (r.WasReady || r.IsStopWithdrawn)
}

// checkReadiness is the only source of a successful verdict, so that each passes the same guards. mainPID may be 0.
func (a *attempt) checkReadiness(ctx context.Context, guard *portGuard, mainPID int) error {
	err := guard.checkEarlierListeners(ctx, a)
	if err == nil {
		err = a.probeOnce(ctx)
	}
	if err == nil {
		err = guard.checkCaller(ctx, a)
	}
	if err == nil {
		err = guard.checkSharedPort(ctx, a)
	}
	if err == nil {
		err = a.checkPresentAddress(ctx)
	}
	if err == nil && !a.isExternal() && mainPID != 0 {
		err = probe.CheckNotStopped(mainPID)
	}
	if err == nil {
		a.holdListenerUnits()
	}
	return err
}

func (a *attempt) pollReadiness(ctx context.Context, initial record, timeoutAt clock.Instant, deliver func(verdict)) {
	settings := a.spec.Probe
	wasReady, hasSucceeded, failureCount := initial.WasReady, false, 0
	var nextCountedAt clock.Instant
	guard := portGuard{earlierListeners: initial.ForeignListeners}
	for dueAt := clock.Now(); ; {
		probedAt := clock.Now()
		err := a.checkReadiness(ctx, &guard, initial.PID)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			a.passedAt.Store(int64(probedAt))
		}
		isRepeatedSuccess := hasSucceeded && err == nil
		if hasSucceeded = err == nil; !isRepeatedSuccess {
			a.updateDiagnosis(func(diagnosis *Diagnosis) { diagnosis.ProbeFailure = err })
		}
		switch {
		case isRepeatedSuccess: // only a failure or the end of the probes undoes a successful verdict
		case err == nil:
			wasReady, failureCount, nextCountedAt, timeoutAt = true, 0, 0, clock.Never
			deliver(verdict{})
		case probedAt >= timeoutAt:
			deliver(verdict{failure: err, hasTimedOut: true})
			return
		case probedAt >= nextCountedAt:
			// An instance adopted without a record may be ready, yet is probed as often as a
			// starting one. Counting one failure per interval preserves its tolerance.
			nextCountedAt = probedAt.Add(settings.Interval)
			if failureCount++; failureCount == settings.FailureThreshold {
				deliver(verdict{failure: err})
			} else {
				deliver(verdict{failure: err, inconclusiveAt: dueAt})
			}
		}
		delay := computeProbeDelay(settings, err)
		if now := clock.Now(); !wasReady {
			startDelay := computeStartProbeDelay(settings.Kind, now.Sub(initial.StartedAt))
			if settings.Kind == manifest.ProbeExec { // so that costly probes leave CPU time to the starts
				startDelay = max(startDelay, now.Sub(probedAt))
			}
			delay = min(delay, startDelay, timeoutAt.Sub(now))
		}
		if dueAt = clock.Now().Add(delay); !clock.Sleep(ctx, delay) {
			return
		}
	}
}

// computeProbeDelay returns the delay after a probe with the result failure. The probes of healthy instances share a wake-up,
// except exec probes, whose processes would compete for the CPUs.
func computeProbeDelay(settings manifest.Probe, failure error) time.Duration {
	if failure != nil || settings.Kind == manifest.ProbeExec {
		return settings.Interval
	}
	return clock.ComputeTickDelay(clock.Now(), settings.Interval)
}

func computeStartProbeDelay(kind manifest.ProbeKind, age time.Duration) time.Duration {
	lowest, highest := minStartProbeDelay, maxStartProbeDelay
	if kind == manifest.ProbeExec {
		lowest, highest = lowest*execDelayFactor, highest*execDelayFactor
	}
	return min(max(age/startProbeDivisor, lowest), highest)
}

func (a *attempt) probeOnce(ctx context.Context) error {
	settings, address := &a.spec.Probe, a.getProbeEndpoint()
	switch settings.Kind {
	case manifest.ProbeExec:
		return a.runExecProbe(ctx)
	case manifest.ProbeTCP, manifest.ProbeHTTP, manifest.ProbeGRPC:
		return a.sequence.Check(ctx, a.getEndpoint(), settings)
	case manifest.ProbeNotify, manifest.ProbeRunning:
		if !a.record.IsStopWithdrawn {
			return nil
		} else if address.Port() == 0 {
			return errStateUnknown
		}
		return probe.CheckTCP(ctx, address, settings.Timeout) // a failed stop_command may still have stopped it
	default:
		return fmt.Errorf("unknown probe kind %q", settings.Kind)
	}
}

// startTimer returns a channel that receives at deadline.
func startTimer(deadline clock.Instant) <-chan time.Time {
	if deadline == clock.Never {
		return nil
	}
	return time.After(deadline.Sub(clock.Now()))
}

// getProbeHistory tells an observation, which has no generation, and a grant without a record from a known start.
func (r *record) getProbeHistory() probe.History {
	switch {
	case r.Phase.IsReady():
		return probe.WasReady
	case r.WasReady || r.Generation == 0 || r.Phase == region.PhaseAdopted:
		return probe.MayBeReady
	default:
		return probe.IsStarting
	}
}
