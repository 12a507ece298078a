package readyset

import (
	"maps"
	"math/bits"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// Equal reports whether two sets, whose plans may be separate copies, hold the same.
func (s *Set) Equal(other *Set) bool {
	return s.plan.Revision == other.plan.Revision && s.recorded.Equal(other.recorded) && s.confirmed.Equal(other.confirmed) && slices.Equal(s.services, other.services) &&
		maps.EqualFunc(s.replacements, other.replacements, slices.Equal)
}

// HoldPlan lets the view pass the activation of next, which may be nil. Until then it keeps answering
// under its own plan. Service IDs are stable, so it goes on following the same services.
func (v *View) HoldPlan(next *plan.Plan) { v.nextPlan = next }

// NextPlan returns the plan that the view holds and has not reached, or nil.
func (v *View) NextPlan() *plan.Plan { return v.nextPlan }

// ReplacePlan returns the view to index 0 under another plan.
func (v *View) ReplacePlan(next *plan.Plan) {
	v.Reset()
	v.plan, v.nextPlan = next, nil
	if v.logs != nil {
		v.logs = make([]*changeLog, len(next.Services))
	}
}

// MirrorPlan takes the set of the plan that the entry at ledgerIndex has activated. Each bit that differs is an
// ordinary change, so a delta can cross the activation.
func (v *View) MirrorPlan(set *Set, ledgerIndex region.LedgerIndex) {
	v.adoptPlan(set.plan, ledgerIndex)
	v.holdServices(len(set.plan.Services))
	v.setIndex(ledgerIndex)
	v.machines.replace(set.confirmed.Words())
	var changes []uint32
	for position, expected := range NewMirror(set, ledgerIndex).services {
		state := &v.services[position]
		changes = changes[:0]
		for i, word := range expected.words {
			for difference := word ^ state.words[i]; difference != 0; difference &= difference - 1 {
				shift := bits.TrailingZeros64(difference)
				changes = append(changes, uint32(64*i+shift)<<1|uint32(word>>shift&1))
			}
		}
		if len(changes) > 0 || state.hasRecords != expected.hasRecords {
			state.hasRecords = expected.hasRecords
			v.applyChanges(uint32(position), changes, ledgerIndex)
		}
		v.mirrorReplacements(set, region.ServiceID(position))
		v.MirrorMinReady(set, region.ServiceID(position))
	}
}

// adoptPlan truncates or extends each bitmap to the instance count of next. A source and its subscribers do
// the same, and so remain equal. Any record may now be on another machine, which counts as a change of all machines.
func (v *View) adoptPlan(next *plan.Plan, ledgerIndex region.LedgerIndex) {
	v.plan, v.nextPlan, v.planIndex = next, nil, ledgerIndex
	v.dropIntersections()
	if v.machines != nil {
		v.machines.resize(len(next.Machines))
		v.machines.dropLog(ledgerIndex)
	}
	if v.logs != nil {
		v.logs = append(v.logs, make([]*changeLog, len(next.Services)-len(v.logs))...)
	}
	for position := range v.services {
		instanceCount := v.countInstances(position)
		v.services[position].resize(instanceCount)
		if v.logs != nil && v.logs[position] != nil {
			v.logs[position].truncate(instanceCount)
		}
	}
}

// truncate drops the changes of the instance indexes from instanceCount on.
func (l *changeLog) truncate(instanceCount int) {
	kept, remaining := l.changes[:0], l.changes
	for i, batch := range l.batches {
		changes := slices.DeleteFunc(remaining[:batch.changeCount], func(change uint32) bool { return int(change>>1) >= instanceCount })
		kept, remaining, l.batches[i].changeCount = append(kept, changes...), remaining[batch.changeCount:], len(changes)
	}
	l.changes = kept
}

// applyUnderNextPlan takes a delta of another plan, which must be complete unless that plan directly follows the
// view's. Plan and content change in one step, so no lookup sees an empty view.
func (v *View) applyUnderNextPlan(delta *Delta) error {
	if v.nextPlan == nil || delta.Plan != v.nextPlan.Revision || delta.Index <= v.index || !v.canUse(delta) {
		return nil
	}
	isComplete := delta.FromIndex == 0 && delta.HeldCount == 0
	if !isComplete && !delta.Plan.Follows(v.plan.Revision) {
		return nil
	}
	trial := *v
	trial.plan = v.nextPlan
	if err := trial.checkDelta(delta); err != nil {
		return err
	}
	if isComplete {
		v.ReplacePlan(trial.plan)
		v.hasProof = trial.hasProof
	} else if delta.Machines == nil && v.machines != nil {
		v.dropMachines() // under the former placements
	}
	v.adoptPlan(trial.plan, delta.Index)
	v.applyRows(delta)
	return nil
}

// ConvertToPlan returns the interest as a source under the given plan must serve it. ok is false if
// the subscriber lacks that plan.
func (i Interest) ConvertToPlan(revision plan.Revision) (converted Interest, ok bool) {
	if i.Plan == revision {
		return i, true
	}
	if !revision.Follows(i.Plan) {
		i.Index, i.HeldCount = 0, 0
	}
	return i, i.NextPlan == revision && revision.IsNewerThan(i.Plan)
}
