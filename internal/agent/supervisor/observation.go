package supervisor

import (
	"context"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// An observation probes an instance that Lumen has not started.
type observation struct {
	attempt *attempt
	cancel  context.CancelFunc
}

// Observe implements Runner.
func (s *Supervisor) Observe(instances []region.InstanceID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, observation := range s.observations {
		if !slices.Contains(instances, id) {
			observation.cancel()
			delete(s.observations, id)
		}
	}
	for _, id := range instances {
		if s.observations[id] == nil {
			s.startObservation(id)
		}
	}
}

// startObservation needs the mutex.
func (s *Supervisor) startObservation(id region.InstanceID) {
	if s.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	r := s.newRecord(region.Grant{Instance: id}, region.PhaseIdle)
	r.Caller = s.observedCallers[id]
	a := s.newAttempt(r)
	a.gated.isShadowed = s.bindings.isShadowed[id]
	s.observations[id] = &observation{a, cancel}
	s.goroutines.Go(func() {
		defer a.withdrawn.set()
		a.observe(ctx)
	})
}

// prepareObservation reports whether a probe can show the readiness of an instance that Lumen has not started.
func (a *attempt) prepareObservation() bool {
	settings := &a.spec.Probe
	// These two probes need a process that Lumen started, so only the port can show readiness.
	if settings.Kind == manifest.ProbeNotify || settings.Kind == manifest.ProbeRunning {
		if a.spec.Port == 0 {
			return false
		}
		settings.Kind = manifest.ProbeTCP
	}
	// Every pod calls. At the machine's address, a probe's own port may be another program's.
	hasOwnPort := settings.Port != 0 && settings.Port != a.spec.Port
	return a.spec.Type != manifest.TypeGated || a.record.Caller.ID != "" || !hasOwnPort && !a.gated.isShadowed && !settings.IsFromPod
}

// awaitAssumedStart returns true once a grant would have made ready an external instance with no command and a running
// probe, such as a static pod. After a handover it gets no grant, yet a recovery needs it as the first one did.
func (a *attempt) awaitAssumedStart(ctx context.Context) bool {
	isBlocked := a.supervisor.config.IsLaunchBlocked
	if a.spec.Type != manifest.TypeExternal || len(a.spec.Command) > 0 || a.spec.Probe.Kind != manifest.ProbeRunning || isBlocked == nil {
		return false
	}
	a.withdrawn.set() // it has nothing to check again
	for isBlocked(a.grant) {
		if !clock.Sleep(ctx, maxStartProbeDelay) {
			return false
		}
	}
	return clock.Sleep(ctx, a.spec.Probe.Running)
}

// observe reports the first result at once, because the ledger may hold one of an earlier agent.
func (a *attempt) observe(ctx context.Context) {
	settings, reported := &a.spec.Probe, region.PhaseIdle
	report := func(phase region.Phase) {
		if phase != reported && ctx.Err() == nil {
			a.supervisor.mutex.Lock()
			a.gated.hasLostReadiness = reported == region.PhaseObserved
			a.supervisor.mutex.Unlock()
			reported = phase
			a.supervisor.config.Report(region.InstanceState{Grant: a.grant, Phase: phase})
		}
	}
	if !a.prepareObservation() {
		report(region.PhaseUnobserved)
		if a.awaitAssumedStart(ctx) {
			report(region.PhaseObserved)
		}
		return
	}
	var guard portGuard
	for failureCount := 0; ; {
		err := a.checkReadiness(ctx, &guard, 0)
		if err == nil {
			failureCount = 0
			report(region.PhaseObserved)
		} else {
			failureCount++
			if reported == region.PhaseIdle || failureCount >= settings.FailureThreshold {
				report(region.PhaseUnobserved)
			}
		}
		select {
		case <-time.After(computeProbeDelay(*settings, err)):
		case request := <-a.rechecks:
			if a.probeAgain(ctx, a.record) != nil {
				report(region.PhaseUnobserved)
			}
			request.checked.set()
		case <-ctx.Done():
			return
		}
	}
}
