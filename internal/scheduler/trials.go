package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// trial is a set of candidates that fit together once its victims have exited.
type trial struct {
	adjustments map[resourceID]int64 // beyond those of the selection
	admitted    admission
	victims     []*blockedStart
}

func newTrial() *trial { return &trial{adjustments: map[resourceID]int64{}} }

func (v *selection) addVictim(t *trial, victim *blockedStart) {
	victim.isVictim, t.victims = true, append(t.victims, victim)
	v.adjustFully(t.adjustments, victim.instance, -1)
}

func (v *selection) getShortfall(t *trial, needed claim) int64 {
	return v.shares.stuck[needed.resource] + v.adjustments[needed.resource] + t.adjustments[needed.resource] + needed.amount - needed.capacity
}

// tryCandidate adds an instance to a trial if it fits, with further victims if allowsVictims.
func (v *selection) tryCandidate(t *trial, id region.InstanceID, allowsVictims bool) (fits bool) {
	v.addBlockedStarts()
	claims, firstIndex := v.listFullClaims(id), len(t.victims)
	isLacking := func(needed claim) bool { return v.getShortfall(t, needed) > 0 }
	v.stepCount += len(claims)
	for _, needed := range claims {
		for allowsVictims && isLacking(needed) {
			victim := v.findVictim(needed.resource, v.getShortfall(t, needed), v.plan.GetServiceID(id))
			if victim == nil {
				break
			}
			v.addVictim(t, victim)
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
		awaitsBeneficiary := v.plan.GetServiceID(held.instance) == beneficiary && (v.state.CountMissingMembers(beneficiary) > 0 || !v.blockages.IsBlocked(held.instance))
		if held.isVictim || held.isRecovering || held.amount == 0 || awaitsBeneficiary {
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

// fillTrial returns up to count candidates that fit together. It prefers those that need no victim.
func (v *selection) fillTrial(candidates []region.InstanceID, count int, allowsVictims bool) *trial {
	t := newTrial()
	tryCandidates := func(instances []region.InstanceID, usesVictims bool) (refused []region.InstanceID) {
		for _, id := range instances {
			if len(t.admitted) == count || v.stepCount >= v.stepLimit {
				break
			}
			fits := v.tryCandidate(t, id, usesVictims)
			if !fits {
				refused = append(refused, id)
			}
		}
		return refused
	}
	refused := tryCandidates(candidates, false)
	if allowsVictims {
		tryCandidates(refused, true)
	}
	return t
}

// findTrial is fillTrial, and returns nil if fewer than count fit.
func (v *selection) findTrial(candidates []region.InstanceID, count int, allowsVictims bool) *trial {
	t := v.fillTrial(candidates, count, allowsVictims)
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
		t := v.findTrial(n.candidates, len(n.candidates), allowsVictims)
		if t != nil || !allowsVictims {
			return t
		}
	}
	return v.findTrial(n.candidates, n.missingCount, allowsVictims)
}
