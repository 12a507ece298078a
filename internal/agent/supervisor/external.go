package supervisor

import (
	"cmp"
	"errors"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// completenessID is the ID of no instance. An idle record under it tells the next agent that the state holder
// has a record of every open grant that was launched, which saveIdleExternals cannot say of a future replacement.
const completenessID = ^region.InstanceID(0)

var errLaunchUnknown = errors.New("not probed: no record shows whether its command has run; stop and start it")

// AdoptExternal implements Runner. A launch is recorded before it begins, so the state holder's record
// of an earlier generation proves that a grant was never launched (journal/external-adoption.md).
func (s *Supervisor) AdoptExternal(grants []region.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, grant := range grants {
		switch spec, hasSpec := s.getSpecs()[grant.Instance]; {
		case !s.canAccept(grant):
		case s.hasCompleteRecords, s.attempts[grant.Instance] != nil && s.attempts[grant.Instance].isHeld, hasSpec && !spec.isExternal():
			s.config.Report(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
		default:
			s.resumeExternal(s.newAttempt(s.newAdoptedRecord(grant)))
		}
	}
	s.hasAdopted = true
	s.saveIdleExternals()
	s.startStopBarriers()
}

// resumeExternal probes an adopted grant. Without a spec, the attempt only collects orders and rechecks for resumeDescribedExternals.
func (s *Supervisor) resumeExternal(a *attempt) {
	// A running probe cannot tell whether the command has run, so the ledger keeps the phase.
	a.record.IsLaunchUnknown = a.spec.Type == manifest.TypeExternal && a.spec.Probe.Kind == manifest.ProbeRunning && len(a.spec.Command) > 0
	if a.record.IsLaunchUnknown {
		a.updateDiagnosis(func(diagnosis *Diagnosis) { diagnosis.ProbeFailure = errLaunchUnknown })
	} else if a.hasSpec && a.canStop() && a.spec.Type != manifest.TypeGated { // if it was never launched, only a stop or a call leads to the next grant
		a.record.TimeoutAt = clock.Now().Add(cmp.Or(a.spec.StartTimeout, a.spec.StartEstimate))
	}
	a.queueRecord()
	if a.hasSpec {
		s.runAttempt(a, a.canSupervise)
	} else {
		a.awaitsSpec, s.attempts[a.grant.Instance] = true, a
		a.finished.set()
	}
}

// resumeDescribedExternals continues the adoption of the replacements whose specs have arrived. The caller holds the mutex.
func (s *Supervisor) resumeDescribedExternals() {
	for id, placeholder := range s.attempts {
		if _, hasSpec := s.getSpecs()[id]; !placeholder.awaitsSpec || !hasSpec || s.ctx.Err() != nil {
			continue
		}
		a := s.newAttempt(s.newAdoptedRecord(placeholder.grant))
		a.gated, a.rechecks, a.withdrawn = placeholder.gated, placeholder.rechecks, placeholder.withdrawn
		if a.canStop() {
			a.stopRequested, a.preemptionRequested = placeholder.stopRequested, placeholder.preemptionRequested
		}
		s.resumeExternal(a)
	}
}

// saveIdleExternals gives the next agent that proof for each external instance that this one has not run.
func (s *Supervisor) saveIdleExternals() {
	if !s.hasAdopted {
		return
	}
	saved := s.holder.states.getLatest()
	completeness := savedState{record: s.newRecord(region.Grant{Instance: completenessID}, region.PhaseIdle)}
	for instance, spec := range s.getSpecs() {
		completeness.retainsHolder = completeness.retainsHolder || spec.isExternal()
		if _, isSaved := saved[instance]; isSaved || !spec.isExternal() {
			continue
		}
		if a := s.attempts[instance]; a == nil {
			s.holder.states.put(instance, savedState{record: s.newRecord(region.Grant{Instance: instance}, region.PhaseIdle)})
		} else if a.isRestoredClosed {
			s.holder.states.put(instance, savedState{record: a.record})
		}
	}
	s.holder.states.put(completenessID, completeness)
}
