package supervisor

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// addMarkedGrants adds to states the grants that only their markers show. Any user can forge a marker, so
// one that only an unexpected user carries counts only where nothing contradicts it.
func (s *Supervisor) addMarkedGrants(states map[region.InstanceID]savedState, marked map[marker][]int) {
	addGrant := func(grant region.Grant) {
		if grant.Generation > states[grant.Instance].record.Generation {
			states[grant.Instance] = savedState{record: s.newAdoptedRecord(grant)}
		}
	}
	isSettled := map[region.InstanceID]bool{}
	for instance, state := range states {
		r := state.record
		isSettled[instance] = state.isHeld || r.Phase.IsOpen() && slices.Contains(marked[s.buildMarker(r.getGrant())], r.PID)
	}
	var unverified []region.Grant
	for m, pids := range marked {
		spec, _ := FindSpec(s.getSpecs(), m.grant.Instance)
		switch {
		case m != s.buildMarker(m.grant) || m.isHolder():
		case slices.ContainsFunc(pids, func(pid int) bool { return runsAsServiceUser(pid, spec) }):
			addGrant(m.grant)
			isSettled[m.grant.Instance] = true
		default:
			unverified = append(unverified, m.grant)
		}
	}
	for _, grant := range unverified {
		if !s.hasCompleteRecords && !isSettled[grant.Instance] {
			addGrant(grant)
		}
	}
}
