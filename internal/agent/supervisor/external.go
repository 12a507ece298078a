package supervisor

import (
	"cmp"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// AdoptExternal implements Runner. A launch is recorded before it begins, so the state holder's record
// of an earlier generation proves that a grant was never launched (journal/external-adoption.md).
func (s *Supervisor) AdoptExternal(grants []region.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, grant := range grants {
		switch {
		case !s.canAccept(grant):
		case s.attempts[grant.Instance] != nil && s.attempts[grant.Instance].isHeld || !s.getSpecs()[grant.Instance].Type.HasOtherSupervisor():
			s.config.Report(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
		default:
			a := s.newAttempt(s.newAdoptedRecord(grant))
			if a.canStop() && a.spec.Type != manifest.TypeGated { // if it was never launched, only a stop or a call leads to the next grant
				a.record.TimeoutAt = clock.Now().Add(cmp.Or(a.spec.StartTimeout, a.spec.StartEstimate))
			}
			a.queueRecord()
			s.runAttempt(a, a.record.Phase.IsOpen)
		}
	}
	s.hasAdopted = true
	s.saveIdleExternals()
}

// saveIdleExternals gives the next agent that proof for each external instance that this one has not run.
func (s *Supervisor) saveIdleExternals() {
	saved := s.holder.states.getLatest()
	for instance, spec := range s.getSpecs() {
		if _, isSaved := saved[instance]; !s.hasAdopted || isSaved || !spec.isExternal() {
			continue
		}
		if a := s.attempts[instance]; a == nil {
			s.holder.states.put(instance, savedState{record: s.newRecord(region.Grant{Instance: instance}, region.PhaseIdle)})
		} else if a.isRestoredClosed {
			s.holder.states.put(instance, savedState{record: a.record})
		}
	}
}
