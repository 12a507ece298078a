package supervisor

import (
	"context"
	"slices"
	"time"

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
		if s.observations[id] == nil && s.ctx.Err() == nil {
			ctx, cancel := context.WithCancel(s.ctx)
			r := s.newRecord(region.Grant{Instance: id}, region.PhaseIdle)
			r.Caller = s.observedCallers[id]
			a := s.newAttempt(r)
			s.observations[id] = &observation{a, cancel}
			s.goroutines.Go(func() {
				defer a.withdrawn.set()
				a.observe(ctx)
			})
		}
	}
}

// observe reports the first result at once, because the ledger may hold one of an earlier agent.
func (a *attempt) observe(ctx context.Context) {
	settings, reported := &a.spec.Probe, region.PhaseIdle
	report := func(phase region.Phase) {
		if phase != reported && ctx.Err() == nil {
			reported = phase
			a.supervisor.config.Report(region.InstanceState{Grant: a.grant, Phase: phase})
		}
	}
	// These two probes need a process that Lumen started, so only the port can show readiness.
	if settings.Kind == manifest.ProbeNotify || settings.Kind == manifest.ProbeRunning {
		settings.Kind = manifest.ProbeTCP
		if a.spec.Port == 0 {
			report(region.PhaseUnobserved)
			return
		}
	}
	if a.spec.Type == manifest.TypeGated && settings.Port != 0 && settings.Port != a.spec.Port && a.record.Caller.ID == "" {
		report(region.PhaseUnobserved) // at the machine's address, the port may be another program's
		return
	}
	for failureCount := 0; ; {
		if a.probeOnce(ctx) == nil {
			failureCount = 0
			report(region.PhaseObserved)
		} else {
			failureCount++
			if reported == region.PhaseIdle || failureCount >= settings.FailureThreshold {
				report(region.PhaseUnobserved)
			}
		}
		select {
		case <-time.After(settings.Interval):
		case checked := <-a.rechecks:
			if a.probeAgain(ctx) != nil {
				report(region.PhaseUnobserved)
			}
			checked.set()
		case <-ctx.Done():
			return
		}
	}
}
