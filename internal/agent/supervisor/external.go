package supervisor

import (
	"cmp"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// AdoptExternal implements Runner. A launch is recorded before it begins, so an intact record of an
// earlier generation proves that a grant was never launched (journal/external-adoption.md).
func (s *Supervisor) AdoptExternal(grants []region.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, grant := range grants {
		switch {
		case !s.canAccept(grant):
		case s.attempts[grant.Instance] != nil || s.getSpecs()[grant.Instance].Type != manifest.TypeExternal:
			s.config.Report(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
		default:
			a := s.newAttempt(s.newAdoptedRecord(grant))
			if a.canStop() { // if it was never launched, only a stop leads to the next grant
				a.record.TimeoutAt = clock.Now().Add(cmp.Or(a.spec.StartTimeout, a.spec.StartEstimate))
			}
			a.saveRecord()
			s.runAttempt(a, a.record.Phase.IsOpen)
		}
	}
	// A record of generation 0 gives the next agent that proof for the first grant of this boot.
	for instance, spec := range s.getSpecs() {
		if spec.Type == manifest.TypeExternal && s.attempts[instance] == nil {
			s.newAttempt(s.newRecord(region.Grant{Instance: instance}, region.PhaseIdle)).saveRecord()
		}
	}
}
