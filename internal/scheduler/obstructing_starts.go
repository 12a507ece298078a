package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// markObstructingStarts reports whether some order fits without the blocked starts, and marks a minimal set
// of them that must give way. Once its dependency has min_ready, such a start would become ready, and its
// run_watts would lock out an instance permanently.
func (s *reservationState) markObstructingStarts(o *reordering) bool {
	started := s.getStarted(o)
	obstructing := o.blocked & started
	if !o.canFinish(started &^ obstructing) {
		return false
	}
	for rest := obstructing; rest != 0; rest &= rest - 1 {
		if fewer := obstructing &^ (rest & -rest); o.canFinish(started &^ fewer) {
			obstructing = fewer
		}
	}
	o.obstructing = obstructing
	for index, id := range o.instances {
		// A second preemption is delayed (see mayPreempt), so the start must stay blocked until then.
		record := s.state.GetInstance(id)
		if obstructing>>index&1 != 0 && record.WasPreempted() && !record.IsPreempting() && s.state.IsInstanceGrantable(id) {
			o.silentStarts = append(o.silentStarts, id)
		}
	}
	return true
}

// listAnticipatedPreemptions stops the obstructing starts while they are still blocked.
func (s *Scheduler) listAnticipatedPreemptions(now clock.Instant) []ledger.Preemption {
	o := s.reservations.reordering
	if o == nil || o.obstructing == 0 {
		return nil
	}
	preemption := ledger.Preemption{IsAnticipated: true}
	for index, id := range o.instances {
		if record := s.state.GetInstance(id); o.obstructing>>index&1 != 0 && s.mayPreempt(now, id) {
			preemption.Victims = append(preemption.Victims, region.Grant{Instance: id, Generation: record.Generation})
			preemption.AllowsRepeat = preemption.AllowsRepeat || record.WasPreempted()
		}
	}
	idle := slices.DeleteFunc(slices.Clone(o.instances), func(id region.InstanceID) bool { return !s.state.MayAnticipate(id) })
	if len(preemption.Victims) == 0 || len(idle) == 0 {
		return nil
	}
	preemption.Beneficiary = slices.MaxFunc(idle, func(a, b region.InstanceID) int {
		return int(getSurgeWatts(s.plan.GetService(a)) - getSurgeWatts(s.plan.GetService(b)))
	})
	return []ledger.Preemption{preemption}
}
