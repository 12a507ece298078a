package supervisor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/manifest"
)

// recheckTimeout bounds the time for which one slow probe keeps its whole machine suspended.
const recheckTimeout = 3 * time.Second

// A recheck asks an attempt to check its instance, and then to set checked.
type recheck struct {
	checked     latch
	isConfirmed bool // as in Runner.RecheckConfirmed
}

// Recheck implements Runner.
func (s *Supervisor) Recheck() <-chan struct{} { return s.startRechecks(false) }

// RecheckConfirmed implements Runner.
func (s *Supervisor) RecheckConfirmed() <-chan struct{} { return s.startRechecks(true) }

func (s *Supervisor) startRechecks(isConfirmed bool) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var checks sync.WaitGroup
	for _, a := range s.attempts {
		checks.Go(func() { a.awaitRecheck(isConfirmed) })
	}
	for _, observation := range s.observations {
		checks.Go(func() { observation.attempt.awaitRecheck(isConfirmed) })
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(s.getSpecs())), func(spec Spec) bool { return spec.isExternal() }) {
		checks.Go(func() { // the proof of saveIdleExternals must precede the first grant
			select {
			case <-s.holder.states.flush():
			case <-time.After(recheckTimeout):
			}
		})
	}
	done := make(chan struct{})
	go func() {
		checks.Wait()
		close(done)
	}()
	return done
}

// Recheck implements Runner for emulated instances, which cannot end unnoticed.
func (EmulationInspector) Recheck() <-chan struct{} {
	checked := newLatch()
	checked.set()
	return checked.done
}

// RecheckConfirmed implements Runner.
func (e EmulationInspector) RecheckConfirmed() <-chan struct{} { return e.Recheck() }

// awaitRecheck returns once the attempt has checked its instance, or has reported that it is not ready.
func (a *attempt) awaitRecheck(isConfirmed bool) {
	if a.isLaunching.Load() {
		return
	}
	checked := newLatch()
	select {
	case a.rechecks <- recheck{checked, isConfirmed}:
	case <-a.withdrawn.done:
	}
	select {
	case <-checked.done:
	case <-a.withdrawn.done:
	}
}

// hasRepeatedProbe reports whether a probe can show at any time that the instance is ready.
func (a *attempt) hasRepeatedProbe() bool {
	kind := a.spec.Probe.Kind
	return a.spec.Type != manifest.TypeOneshot && kind != manifest.ProbeNotify && kind != manifest.ProbeRunning
}

// probeAgain runs the one probe that decides a recheck.
func (a *attempt) probeAgain(ctx context.Context, r record) error {
	ctx, cancel := clock.WithRunningTimeout(ctx, recheckTimeout)
	defer cancel()
	return a.checkReadiness(ctx, &portGuard{earlierListeners: r.ForeignListeners}, r.PID)
}

// probing is one run of an attempt's probes.
type probing struct {
	verdicts <-chan verdict
	stop     func() // returns when no verdict can follow; it does not wait for the processes of an exec probe
}

// startProbing begins with a recheck if one is pending.
func (a *attempt) startProbing(ctx context.Context) probing {
	ctx, cancel := context.WithCancel(ctx)
	verdicts, initial, source, isRecheck := make(chan verdict), a.record, a.getProbeSource(), len(a.pendingRechecks) > 0
	deliver := func(v verdict) {
		select {
		case verdicts <- v:
		case <-ctx.Done():
		}
	}
	var prober sync.WaitGroup
	prober.Go(func() {
		a.awaitPreemptedExit(ctx, initial)
		if isRecheck {
			deliver(verdict{failure: source.probeAgain(ctx, initial)})
		}
		source.runProbes(ctx, initial, deliver)
	})
	return probing{verdicts: verdicts, stop: func() {
		cancel()
		prober.Wait()
	}}
}

// finishRechecks follows the handling of a verdict.
func (a *attempt) finishRechecks() {
	for _, checked := range a.pendingRechecks {
		checked.set()
	}
	a.pendingRechecks = nil
}
