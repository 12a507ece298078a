package readyset

import (
	"slices"

	"lumen/internal/plan"
)

// Equal reports whether two sets, whose plans may be separate copies, hold the same.
func (s *Set) Equal(other *Set) bool {
	return s.plan.Revision == other.plan.Revision && s.recorded.Equal(other.recorded) && s.confirmed.Equal(other.confirmed) && slices.Equal(s.services, other.services)
}

// HoldPlan lets the view pass the activation of next, which may be nil. Until then it keeps answering
// under its own plan. Service IDs are stable, so it goes on following the same services.
func (v *View) HoldPlan(next *plan.Plan) { v.nextPlan = next }

// NextPlan returns the plan that the view holds and has not reached, or nil.
func (v *View) NextPlan() *plan.Plan { return v.nextPlan }

// ReplacePlan returns the view to index 0 under another plan.
func (v *View) ReplacePlan(next *plan.Plan) {
	v.Reset()
	if v.plan, v.nextPlan = next, nil; v.logs != nil {
		v.logs = make([]changeLog, len(next.Services))
	}
}

// applyUnderNextPlan takes a delta of another plan. Indexes differ between plans, so the delta must be
// complete. Plan and content then change in one step, and no lookup sees an empty view.
func (v *View) applyUnderNextPlan(delta *Delta) error {
	if v.nextPlan == nil || delta.Plan != v.nextPlan.Revision || delta.FromIndex != 0 || delta.HeldCount != 0 ||
		delta.Index <= v.index || delta.FollowCount < len(v.services) {
		return nil
	}
	next := *v
	next.ReplacePlan(v.nextPlan)
	if err := next.Apply(delta); err != nil {
		return err
	}
	next.hasProof = v.hasProof
	*v = next
	return nil
}

// ConvertToPlan returns the interest as a source under the given plan must serve it. ok is false if
// the subscriber lacks that plan.
func (i Interest) ConvertToPlan(revision plan.Revision) (converted Interest, ok bool) {
	if i.Plan == revision {
		return i, true
	}
	i.Index, i.HeldCount = 0, 0
	return i, i.NextPlan == revision && revision.IsNewerThan(i.Plan)
}
