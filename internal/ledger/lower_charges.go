package ledger

import "slices"

// HasLowerCharges reports whether some open grant may hold less power in a domain than the active plan declares.
func (s *State) HasLowerCharges() bool {
	return len(s.plans.formerDomains) > 0 || slices.ContainsFunc(s.plans.formerWatts, func(former formerCharge) bool {
		declared := describeWatts(s.plan, former.id)
		return former.startWatts < declared.startWatts || former.runWatts < declared.runWatts
	})
}
