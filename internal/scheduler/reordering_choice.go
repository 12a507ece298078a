package scheduler

import (
	"math/bits"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// updateReordering must precede a pass and a search for blocked starts.
func (s *reservationState) updateReordering() {
	r := s.reservations
	if !r.isOutdated {
		return
	}
	r.isOutdated, r.reordering, r.survivorOrder, r.restartOrder = false, nil, nil, nil
	if !r.isBinding() || r.unfinishedCount > maxReorderedCount {
		return
	}
	fitsSequence := r.fitsInSequence(func(u *unit) int32 { return u.silentCount })
	if !fitsSequence {
		r.reordering = s.findReordering()
	}
	if r.isSilent.Any() && (r.reordering != nil || !r.fitsInSequence(func(*unit) int32 { return 0 })) {
		if found := s.newReordering(func(region.InstanceID) bool { return false }); found.canFinish(s.getStarted(found)) {
			r.restartOrder = found
		}
	}
	maySurvive := func(id region.InstanceID) bool {
		return s.instances[id].phase != region.PhaseIdle && !s.instances[id].isConfirmed
	}
	isPresumedLost := func(index uint) bool { return maySurvive(region.InstanceID(index)) && !r.isSilent.Test(index) }
	if slices.ContainsFunc(slices.Collect(r.isUnfinished.EachSet()), isPresumedLost) &&
		(!fitsSequence || !r.fitsInSequence(func(u *unit) int32 { return u.unconfirmedCount })) {
		found := s.newReordering(maySurvive)
		if !found.canFinish(s.getStarted(found)) {
			found = s.newReorderingWithSilentStarts(maySurvive)
		}
		if found.canFinish(s.getStarted(found)) {
			r.survivorOrder = found
		}
	}
}

// findReordering returns nil if the sequence must stay in force for lack of a better order.
func (s *reservationState) findReordering() *reordering {
	isSilent := func(id region.InstanceID) bool { return s.reservations.isSilent.Test(uint(id)) }
	fitsAll := func(o *reordering) bool { return o.canFinish(s.getStarted(o)) || s.markObstructingStarts(o) }
	found := s.newReordering(isSilent)
	if fitsAll(found) {
		return found
	}
	if s.reservations.isSilent.None() && !slices.ContainsFunc(found.instances, func(id region.InstanceID) bool { return !s.instances[id].isConfirmed }) {
		hasLockedOut := found.omitLockedOut()
		if hasLockedOut && found.canFinish(s.getStarted(found)) {
			return found
		}
		return nil
	}
	found = s.newReorderingWithSilentStarts(isSilent)
	if len(found.silentStarts) > 0 && fitsAll(found) {
		return found
	}
	return nil
}

// newReorderingWithSilentStarts takes no blocked start for a survivor. It can be preempted once its machine returns, if it is still blocked then.
func (s *reservationState) newReorderingWithSilentStarts(isSilent func(region.InstanceID) bool) *reordering {
	blockages := s.state.NewBlockageCache()
	o := s.newReordering(func(id region.InstanceID) bool { return isSilent(id) && !blockages.IsBlocked(id) })
	o.silentStarts = slices.DeleteFunc(slices.Clone(o.instances), func(id region.InstanceID) bool { return !isSilent(id) })
	return o
}

// unblocksSilentStart reports whether one of silentStarts has a hard dependency on service.
func (o *reordering) unblocksSilentStart(service region.ServiceID) bool {
	isAwaited := func(id plan.EdgeID) bool { return o.plan.Edges[id].To == service && !o.plan.Edges[id].Soft }
	return slices.ContainsFunc(o.silentStarts, func(id region.InstanceID) bool {
		return slices.ContainsFunc(o.plan.GetService(id).Dependencies, isAwaited)
	})
}

// omitLockedOut sets lockedOut, and reports whether it has any instance. Their reservations would hold up others permanently.
func (o *reordering) omitLockedOut() bool {
	var startable startSet
	for previous := ^startable; startable != previous; {
		previous = startable
		for _, service := range o.services {
			var eligible, concurrent startSet
			for rest := o.members[service]; rest != 0; rest &= rest - 1 {
				bit := rest & -rest
				if !o.hasRequirements(bits.TrailingZeros64(uint64(bit)), startable) || !o.fitsTogether(o.headrooms, bit) {
					continue
				}
				eligible |= bit
				if o.fitsTogether(o.headrooms, concurrent|bit) {
					concurrent |= bit
				}
			}
			if concurrent.count() >= o.quorumCounts[service] {
				startable |= eligible
			}
		}
	}
	o.lockedOut, o.isFinishable, o.groupStarts, o.stepCount = (1<<len(o.instances)-1)&^startable, map[startSet]bool{}, nil, 0
	return o.lockedOut != 0
}
