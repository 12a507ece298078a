package scheduler

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// maxSelectionSteps bounds the comparisons of one selection. The needs that remain are served by the next.
const maxSelectionSteps = 2_000_000

// selection decides which needs fit without a preemption, and selects the victims for the others.
type selection struct {
	*needGraph
	stepLimit int
	// adjustments, added to shares.stuck, give what stays held once all starts that can finish have done so.
	adjustments map[resourceID]int64
	// holders has the blocked starts that may be stopped, newest first. It is nil until a candidate is tried.
	holders           map[resourceID][]holder
	takesOnlyStranded bool // other starts are no holders
	admissions        []admission
	admittedCount     int // of the needs
	preemptions       []ledger.Preemption
}

// holder is a blocked start with what its exit releases of one resource.
type holder struct {
	*blockedStart
	amount int64
}

// admission is instances that a pass grants ahead of all ranks, all or none.
type admission []region.InstanceID

func (g *needGraph) selectVictims() *selection {
	v := &selection{needGraph: g, stepLimit: g.stepCount + maxSelectionSteps, adjustments: map[resourceID]int64{}}
	for _, start := range g.starts {
		start.isVictim = v.isExiting(v.now, start.instance)
	}
	for _, n := range g.needs {
		if n.isUnderway {
			v.markProgressing(n)
		}
	}
	// Each need that fits lets its waiters finish, which may make room for another.
	for admittedCount := -1; admittedCount < v.admittedCount; {
		admittedCount = v.admittedCount
		for _, n := range g.needs {
			v.admitIfFitting(n)
		}
	}
	v.stepLimit = v.stepCount + maxSelectionSteps
	for _, n := range g.needs {
		v.admitIfFitting(n)
		if len(n.candidates) > 0 && v.isAwaited(n, map[*need]bool{}) {
			v.preemptFor(n)
		}
	}
	v.preemptStrandedStarts()
	return v
}

// listFullClaims is listClaims with all of start_watts, and the smallest resources first.
func (v *selection) listFullClaims(id region.InstanceID) []claim {
	claims := slices.Collect(v.shares.listClaims(id, startingCondition))
	for index := range claims {
		if claims[index].kind == domainResource {
			claims[index].amount = int64(v.plan.GetService(id.Original()).StartWatts)
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.kind, a.kind) })
	return claims
}

// addBlockedStarts precedes each use of adjustments or holders. It takes most of the time of a selection, and none is
// needed while the starts wait for instances that run, as in a collapse.
func (v *selection) addBlockedStarts() {
	if v.holders != nil {
		return
	}
	v.holders = map[resourceID][]holder{}
	slices.SortFunc(v.starts, func(a, b *blockedStart) int {
		return cmp.Or(cmp.Compare(v.getStartTime(b.instance), v.getStartTime(a.instance)), cmp.Compare(b.instance, a.instance))
	})
	v.adjustForReplacements()
	for _, start := range v.starts {
		v.addBlockedStart(start)
	}
}

func (v *selection) addBlockedStart(start *blockedStart) {
	id := start.instance
	if !v.getCondition(v.now, id).isOverdue {
		v.adjustSurge(id, +1)
	}
	if start.isVictim {
		v.adjustFully(v.adjustments, id, -1)
	} else if v.mayPreempt(v.now, id) && (!v.takesOnlyStranded || v.isStranded(start)) {
		for _, held := range v.listFullClaims(id) {
			v.holders[held.resource] = append(v.holders[held.resource], holder{start, held.amount})
		}
	}
}

func (v *selection) adjustSurge(id region.InstanceID, sign int64) {
	for held := range v.shares.listClaims(id, startingCondition) {
		v.adjustments[held.resource] += sign * held.amount
	}
}

func (v *selection) adjustFully(adjustments map[resourceID]int64, id region.InstanceID, sign int64) {
	for _, held := range v.listFullClaims(id) {
		adjustments[held.resource] += sign * held.amount
	}
}

// markProgressing also marks all that waits for a need. Its blocked starts then count as starts that will finish.
func (v *selection) markProgressing(n *need) {
	if n.isProgressing {
		return
	}
	n.isProgressing = true
	for _, start := range n.waiters {
		if !start.isRecovering && !start.isVictim {
			start.isRecovering = true
			v.adjustSurge(start.instance, -1)
		}
	}
	for _, parent := range n.parents {
		v.markProgressing(parent)
	}
}

// isAwaited reports whether some blocked start waits for a need, and for nothing that is progressing.
func (v *selection) isAwaited(n *need, isVisited map[*need]bool) bool {
	if n.isProgressing || isVisited[n] {
		return false
	}
	isVisited[n] = true
	return slices.ContainsFunc(n.waiters, func(start *blockedStart) bool { return !start.isRecovering }) ||
		slices.ContainsFunc(n.parents, func(parent *need) bool { return v.isAwaited(parent, isVisited) })
}

// admitIfFitting admits the next start of a need that is not progressing, if that needs no further victim.
func (v *selection) admitIfFitting(n *need) {
	var t *trial
	switch {
	case n.missingCount <= 0 || n.hungCount >= conclusiveHangCount:
		n.candidates = nil
	case len(n.candidates) == 0 || n.isUnderway || n.isAdmitted:
	case n.isGroup:
		t = v.findGroupTrial(n, false)
	default:
		t = v.findTrial(n.candidates, v.computeConcurrency(n), false)
	}
	if t != nil {
		v.admit(n, t)
		// A crash loop that fits must not keep a healthy sibling from getting room.
		n.candidates = slices.DeleteFunc(n.candidates, func(id region.InstanceID) bool {
			return n.isProgressing || v.getCondition(v.now, id).isFailing || !n.isGroup && slices.Contains(t.admitted, id)
		})
		n.isAdmitted = true
	}
}

// admit counts as progress unless it is one more attempt of a crash loop.
func (v *selection) admit(n *need, t *trial) {
	if n.isGroup {
		v.admissions = append(v.admissions, t.admitted)
	} else if n.timelyCount == 0 && !t.admitted[0].IsReplacement() { // replacements go first anyway
		v.admissions = append(v.admissions, t.admitted[:1])
	}
	v.admittedCount++
	if !slices.ContainsFunc(t.admitted, func(id region.InstanceID) bool { return v.getCondition(v.now, id).isFailing }) {
		v.markProgressing(n)
	}
}

// preemptFor makes room for the missing members of a group at once, or for each missing instance in turn
// and for enough of them at once.
func (v *selection) preemptFor(n *need) {
	var last *trial
	if n.isGroup && v.exceedsServiceLimits(n) {
		v.releaseMembers(n, false)
	} else if n.isGroup {
		last = v.findGroupTrial(n, true)
		v.commitTrial(last)
		if last == nil && !n.isAdmitted && len(n.candidates) >= n.missingCount && v.idleCount > int(v.services[n.service].idleCount) {
			v.releaseMembers(n, true)
		}
	} else {
		if count := v.computeConcurrency(n); count > 1 {
			v.commitTrial(v.fillTrial(n.candidates, count, true))
		}
		for index, servedCount := 0, 0; index < len(n.candidates) && servedCount < n.missingCount; index++ {
			t := v.findTrial(n.candidates[index:index+1], 1, true)
			if t != nil {
				v.commitTrial(t)
				last, servedCount = t, servedCount+1
			}
		}
	}
	if last != nil {
		v.admit(n, last)
	}
}

// commitTrial proposes the victims of a trial, which may be nil.
func (v *selection) commitTrial(t *trial) {
	if t != nil && len(t.victims) > 0 {
		v.proposePreemption(t.admitted[len(t.admitted)-1], t.victims)
	}
}

func (v *selection) proposePreemption(beneficiary region.InstanceID, victims []*blockedStart) {
	preemption := ledger.Preemption{Beneficiary: beneficiary}
	for _, victim := range victims {
		record := v.state.GetInstance(victim.instance)
		v.adjustFully(v.adjustments, victim.instance, -1)
		preemption.Victims = append(preemption.Victims, region.Grant{Instance: victim.instance, Generation: record.Generation})
		preemption.AllowsRepeat = preemption.AllowsRepeat || record.WasPreempted()
	}
	v.preemptions = append(v.preemptions, preemption)
}

// exceedsServiceLimits reports whether a group needs more concurrent starts than a service-level limit
// admits. It can only have begun under another plan, or beside members that were ready.
func (v *selection) exceedsServiceLimits(n *need) bool {
	return isAboveServiceLimits(v.state, n.service, n.missingCount+int(v.services[n.service].startingCount))
}

// releaseMembers stops the members of a quorum that cannot fit, which would otherwise keep their capacity
// from other services permanently. If that may yet change, needsOverdue gives it the time to.
func (v *selection) releaseMembers(n *need, needsOverdue bool) {
	v.addBlockedStarts()
	var victims []*blockedStart
	for _, start := range n.waiters {
		if v.plan.GetServiceID(start.instance) == n.service && !start.isVictim && !start.isRecovering &&
			(!needsOverdue || v.getCondition(v.now, start.instance).isOverdue) && v.mayPreempt(v.now, start.instance) {
			start.isVictim, victims = true, append(victims, start)
		}
	}
	if len(victims) > 0 {
		v.proposePreemption(n.candidates[0], victims)
	}
}
