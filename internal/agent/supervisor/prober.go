package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/clock"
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
}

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
	var notified <-chan struct{}
	var hasRun <-chan time.Time
	switch settings := a.spec.Probe; {
	case a.spec.Type == manifest.TypeOneshot: // only its exit makes it ready
	case settings.Kind == manifest.ProbeNotify:
		notified = a.notified.done
	case settings.Kind == manifest.ProbeRunning:
		hasRun = startTimer(initial.StartedAt.Add(settings.Running))
	default:
		a.pollReadiness(ctx, initial, timeoutAt, deliver)
		return
	}
	timeout := startTimer(timeoutAt)
	for isFinal := false; ; isFinal = true {
		select {
		case <-notified:
			a.acceptFinalReadiness(ctx, initial, deliver)
		case <-hasRun:
			a.acceptFinalReadiness(ctx, initial, deliver)
		case <-timeout:
			if !isFinal {
				timeout = time.After(finalWait)
				continue
			}
			deliver(verdict{failure: context.DeadlineExceeded, hasTimedOut: true})
		case <-ctx.Done():
		}
		return
	}
}

// acceptFinalReadiness follows a probe that is not repeated. It goes on to check that no signal has stopped the process.
func (a *attempt) acceptFinalReadiness(ctx context.Context, initial record, deliver func(verdict)) {
	deliver(verdict{})
	if !a.isExternal() {
		initial.WasReady = true
		a.pollReadiness(ctx, initial, clock.Never, deliver)
	}
}

func (a *attempt) pollReadiness(ctx context.Context, initial record, timeoutAt clock.Instant, deliver func(verdict)) {
	settings := a.spec.Probe
	wasReady, failureCount := initial.WasReady, 0
	var nextCountedAt clock.Instant
	guard := portGuard{listeners: initial.ForeignListeners}
	for {
		probedAt := clock.Now()
		err := guard.checkPort(ctx, a.getEndpoint())
		if err == nil {
			err = a.probeOnce(ctx)
		}
		if err == nil && a.spec.Type == manifest.TypeDaemon && initial.PID != 0 {
			err = probe.CheckNotStopped(initial.PID)
		}
		if ctx.Err() != nil {
			return
		}
		a.updateDiagnosis(func(diagnosis *Diagnosis) { diagnosis.ProbeFailure = err })
		switch {
		case err == nil:
			wasReady, failureCount, timeoutAt = true, 0, clock.Never
			deliver(verdict{})
		case probedAt >= timeoutAt:
			deliver(verdict{failure: err, hasTimedOut: true})
			return
		case probedAt >= nextCountedAt:
			// An instance adopted without a record may be ready, yet is probed as often as a
			// starting one. Counting one failure per interval preserves its tolerance.
			nextCountedAt = probedAt.Add(settings.Interval)
			failureCount++
			if failureCount == settings.FailureThreshold {
				deliver(verdict{failure: err})
			}
		}
		delay := settings.Interval
		if now := clock.Now(); !wasReady {
			startDelay := computeStartProbeDelay(settings.Kind, now.Sub(initial.StartedAt))
			if settings.Kind == manifest.ProbeExec { // so that costly probes leave CPU time to the starts
				startDelay = max(startDelay, now.Sub(probedAt))
			}
			delay = min(delay, startDelay, timeoutAt.Sub(now))
		}
		if !clock.Sleep(ctx, delay) {
			return
		}
	}
}

func computeStartProbeDelay(kind manifest.ProbeKind, age time.Duration) time.Duration {
	lowest, highest := minStartProbeDelay, maxStartProbeDelay
	if kind == manifest.ProbeExec {
		lowest, highest = lowest*execDelayFactor, highest*execDelayFactor
	}
	return min(max(age/startProbeDivisor, lowest), highest)
}

func (a *attempt) probeOnce(ctx context.Context) error {
	settings := a.spec.Probe
	if settings.Kind == manifest.ProbeExec {
		return a.runExecProbe(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, settings.Timeout)
	defer cancel()
	address := netip.AddrPortFrom(a.getEndpoint().Addr(), cmp.Or(settings.Port, a.getEndpoint().Port()))
	switch settings.Kind {
	case manifest.ProbeTCP:
		return probe.CheckTCP(ctx, address)
	case manifest.ProbeHTTP:
		return probe.CheckHTTP(ctx, address, settings.Target)
	case manifest.ProbeGRPC:
		return probe.CheckGRPC(ctx, address, settings.Target)
	case manifest.ProbeNotify, manifest.ProbeRunning:
		return nil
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
