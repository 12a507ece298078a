package scheduler

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// maxSelectionSteps bounds the comparisons of one selection. The needs that remain are served by the next.
const maxSelectionSteps = 2_000_000

// selection decides which needs fit without a preemption, and selects the victims for the others.
type selection struct {
	*needGraph
	now       clock.Instant
	stepLimit int
	// adjustments, added to shares.stuck, give what stays held once all starts that can finish have done so.
	adjustments map[resourceID]int64
	holders     map[resourceID][]holder // of the blocked starts that may be stopped, newest first
	admissions  []admission
	preemptions []ledger.Preemption
}

// holder is a blocked start with what its exit releases of one resource.
type holder struct {
	*blockedStart
	amount int64
}

// admission is instances that a pass grants ahead of all ranks, all or none.
type admission []region.InstanceID

func (g *needGraph) selectVictims(now clock.Instant) *selection {
	v := &selection{needGraph: g, now: now, stepLimit: g.stepCount + maxSelectionSteps, adjustments: map[resourceID]int64{}, holders: map[resourceID][]holder{}}
	slices.SortFunc(g.starts, func(a, b *blockedStart) int {
		return cmp.Or(cmp.Compare(g.preemption.startTimes[b.instance], g.preemption.startTimes[a.instance]), cmp.Compare(b.instance, a.instance))
	})
	for _, start := range g.starts {
		v.addBlockedStart(start)
	}
	for _, n := range g.needs {
		if n.isUnderway {
			v.markProgressing(n)
		}
	}
	// Each need that fits lets its waiters finish, which may make room for another.
	for admittedCount := -1; admittedCount < len(v.admissions); {
		admittedCount = len(v.admissions)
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
	return v
}

// listFullClaims is listClaims with all of start_watts, and the smallest resources first.
func (v *selection) listFullClaims(id region.InstanceID) []claim {
	claims := slices.Collect(v.shares.listClaims(id, startingCondition))
	for index := range claims {
		if claims[index].kind == domainResource {
			claims[index].amount = int64(v.plan.GetService(id).StartWatts)
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.kind, a.kind) })
	return claims
}

func (v *selection) addBlockedStart(start *blockedStart) {
	id := start.instance
	if !v.instances[id].isOverdue {
		v.adjustSurge(id, +1)
	}
	start.isVictim = v.isExiting(v.now, id)
	if start.isVictim {
		v.adjustFully(v.adjustments, id, -1)
	} else if v.mayPreempt(v.now, id) {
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

// trial is a set of candidates that fit together once its victims have exited.
type trial struct {
	adjustments map[resourceID]int64 // beyond those of the selection
	admitted    admission
	victims     []*blockedStart
}

func (v *selection) getShortfall(t *trial, needed claim) int64 {
	return v.shares.stuck[needed.resource] + v.adjustments[needed.resource] + t.adjustments[needed.resource] + needed.amount - needed.capacity
}

// tryCandidate adds an instance to a trial if it fits, with further victims if allowsVictims.
func (v *selection) tryCandidate(t *trial, id region.InstanceID, allowsVictims bool) (fits bool) {
	claims, firstIndex := v.listFullClaims(id), len(t.victims)
	isLacking := func(needed claim) bool { return v.getShortfall(t, needed) > 0 }
	v.stepCount += len(claims)
	for _, needed := range claims {
		for allowsVictims && isLacking(needed) {
			victim := v.findVictim(needed.resource, v.getShortfall(t, needed), v.plan.Instances[id].Service)
			if victim == nil {
				break
			}
			victim.isVictim, t.victims = true, append(t.victims, victim)
			v.adjustFully(t.adjustments, victim.instance, -1)
		}
	}
	// A later victim may have made an earlier one unnecessary. If the instance does not fit, all are.
	fits = !slices.ContainsFunc(claims, isLacking)
	for index := len(t.victims) - 1; index >= firstIndex; index-- {
		victim := t.victims[index]
		v.adjustFully(t.adjustments, victim.instance, +1)
		if fits && slices.ContainsFunc(claims, isLacking) {
			v.adjustFully(t.adjustments, victim.instance, -1)
		} else {
			victim.isVictim, t.victims = false, slices.Delete(t.victims, index, index+1)
		}
	}
	if fits {
		t.admitted = append(t.admitted, id)
		v.adjustFully(t.adjustments, id, +1)
	}
	return fits
}

// findVictim returns the newest holder that covers shortfall, or else the largest, which gives the fewest
// victims. One that has been preempted before is the last choice.
func (v *selection) findVictim(resource resourceID, shortfall int64, beneficiary region.ServiceID) (victim *blockedStart) {
	var bestScore int64
	for _, held := range v.holders[resource] {
		v.stepCount++
		if held.isVictim || held.isRecovering || held.amount == 0 || v.plan.Instances[held.instance].Service == beneficiary {
			continue
		}
		score := min(held.amount, shortfall)
		if !v.state.GetInstance(held.instance).WasPreempted() {
			score += shortfall
		}
		if score > bestScore {
			victim, bestScore = held.blockedStart, score
		}
		if score == 2*shortfall {
			break
		}
	}
	return victim
}

// findTrial returns count candidates that fit together, or nil. It prefers those that need no victim.
func (v *selection) findTrial(candidates []region.InstanceID, count int, allowsVictims bool) *trial {
	t := &trial{adjustments: map[resourceID]int64{}}
	tryCandidates := func(instances []region.InstanceID, usesVictims bool) (refused []region.InstanceID) {
		for _, id := range instances {
			if len(t.admitted) == count || v.stepCount >= v.stepLimit {
				break
			}
			if fits := v.tryCandidate(t, id, usesVictims); !fits {
				refused = append(refused, id)
			}
		}
		return refused
	}
	if refused := tryCandidates(candidates, false); allowsVictims {
		tryCandidates(refused, true)
	}
	if len(t.admitted) == count {
		return t
	}
	for _, victim := range t.victims {
		victim.isVictim = false
	}
	return nil
}

// findGroupTrial tries all members of a whole group, and a quorum only if those can never fit.
func (v *selection) findGroupTrial(n *need, allowsVictims bool) *trial {
	if v.isWholeGroup(n.service) && len(n.candidates) > n.missingCount {
		if t := v.findTrial(n.candidates, len(n.candidates), allowsVictims); t != nil || !allowsVictims {
			return t
		}
	}
	return v.findTrial(n.candidates, n.missingCount, allowsVictims)
}

// admitIfFitting admits the next start of a need that is not progressing, if that needs no further victim.
func (v *selection) admitIfFitting(n *need) {
	var t *trial
	switch {
	case n.missingCount <= 0 || n.hungCount >= conclusiveHangCount:
		n.candidates = nil
	case len(n.candidates) == 0 || n.isUnderway:
	case n.isGroup:
		t = v.findGroupTrial(n, false)
	default:
		t = v.findTrial(n.candidates, 1, false)
	}
	if t != nil {
		v.admit(n, t)
		n.candidates = nil
	}
}

// admit counts as progress unless it is one more attempt of a crash loop.
func (v *selection) admit(n *need, t *trial) {
	v.admissions = append(v.admissions, t.admitted)
	if !slices.ContainsFunc(t.admitted, func(id region.InstanceID) bool { return v.instances[id].isFailing }) {
		v.markProgressing(n)
	}
}

// preemptFor makes room for the missing members of a group at once, or for each missing instance in turn.
func (v *selection) preemptFor(n *need) {
	var last *trial
	if n.isGroup && v.exceedsServiceLimits(n) {
		v.releaseMembers(n)
	} else if n.isGroup {
		last = v.findGroupTrial(n, true)
		v.commitTrial(last)
	} else {
		for index, servedCount := 0, 0; index < len(n.candidates) && servedCount < n.missingCount; index++ {
			if t := v.findTrial(n.candidates[index:index+1], 1, true); t != nil {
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
		v.proposePreemption(t.admitted[0], t.victims)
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
	return v.isAboveServiceLimits(n.service, n.missingCount+int(v.services[n.service].startingCount))
}

// releaseMembers stops the members that would otherwise wait for ever with the start limit of other services.
func (v *selection) releaseMembers(n *need) {
	var victims []*blockedStart
	for _, start := range n.waiters {
		if v.plan.Instances[start.instance].Service == n.service && !start.isVictim && !start.isRecovering && v.mayPreempt(v.now, start.instance) {
			start.isVictim, victims = true, append(victims, start)
		}
	}
	if len(victims) > 0 {
		v.proposePreemption(n.candidates[0], victims)
	}
}
