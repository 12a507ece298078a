package supervisor

import (
	"context"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// A successorProbe probes the unidentified callers that could take one failing instance. Any of them may have ended
// without a notice, so none takes it before it has passed. The supervisor's mutex guards passed.
type successorProbe struct {
	candidates []CallerRecord
	passed     CallerRecord
	cancel     context.CancelFunc
}

// hasPassedAsSuccessor needs the mutex.
func (s *Supervisor) hasPassedAsSuccessor(id region.InstanceID, caller CallerRecord) bool {
	running := s.bindings.successorProbes[id]
	return running != nil && running.passed == caller
}

// setSuccessorCandidates ends all probes but those of candidatesByInstance, and starts the missing ones. It needs the mutex.
func (s *Supervisor) setSuccessorCandidates(candidatesByInstance map[region.InstanceID][]CallerRecord) {
	probes := map[region.InstanceID]*successorProbe{}
	for id, running := range s.bindings.successorProbes {
		if slices.Equal(running.candidates, candidatesByInstance[id]) {
			probes[id] = running
		} else {
			running.cancel()
		}
	}
	for id, candidates := range candidatesByInstance {
		if probes[id] == nil && len(candidates) > 0 && s.ctx.Err() == nil {
			ctx, cancel := context.WithCancel(s.ctx)
			started := &successorProbe{candidates: candidates, cancel: cancel}
			probes[id] = started
			s.goroutines.Go(func() { s.probeSuccessors(ctx, id, started) })
		}
	}
	s.bindings.successorProbes = probes
}

// probeSuccessors runs one probe at a time, however many candidates there are, until one passes.
func (s *Supervisor) probeSuccessors(ctx context.Context, id region.InstanceID, running *successorProbe) {
	for index := 0; ; index = (index + 1) % len(running.candidates) {
		r := s.newRecord(region.Grant{Instance: id}, region.PhaseIdle)
		r.Caller = running.candidates[index]
		a := s.newAttempt(r)
		s.mutex.Lock()
		if o := s.observations[id]; o != nil { // their exec probes have one marker, so each would kill the other
			a.auxiliary = o.attempt.auxiliary
		}
		s.mutex.Unlock()
		// Where no probe applies, the order of the calls is the only evidence.
		if !a.prepareObservation() || a.checkReadiness(ctx, &portGuard{}, 0) == nil {
			s.updateCallers(func() { running.passed = r.Caller })
			return
		}
		if ctx.Err() != nil || index == len(running.candidates)-1 && !clock.Sleep(ctx, a.spec.Probe.Interval) {
			return
		}
	}
}
