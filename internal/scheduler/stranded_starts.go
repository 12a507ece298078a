package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// preemptStrandedStarts makes room for services that no blocked start waits for. A start is stranded if it is
// blocked and overdue, and nothing that it waits for is progressing. It may then hold its capacity permanently.
// This ends a selection, and visits every idle instance, so it waits until nothing is starting on time.
func (v *selection) preemptStrandedStarts() {
	if v.timelyCount > 0 || len(v.preemptions) > 0 || !slices.ContainsFunc(v.starts, v.isStranded) {
		return
	}
	v.takesOnlyStranded = true
	for resource, holders := range v.holders {
		v.holders[resource] = slices.DeleteFunc(holders, func(held holder) bool { return !v.isStranded(held.blockedStart) })
	}
	v.stepLimit = v.stepCount + maxSelectionSteps
	for _, service := range v.plan.Order {
		if tracked := &v.services[service]; tracked.idleCount > 0 && tracked.isGateOpen {
			v.preemptForService(service)
		}
	}
}

func (v *selection) isStranded(start *blockedStart) bool {
	return !start.isVictim && !start.isRecovering && v.getCondition(v.now, start.instance).isOverdue && v.blockages.IsBlocked(start.instance)
}

// preemptForService makes room for one instance of a service, or for its quorum, unless one fits already.
func (v *selection) preemptForService(service region.ServiceID) {
	n := &need{needKey: needKey{service, memberScope}}
	if v.state.CountMissingMembers(service) > 0 {
		n.scope = minReadyScope
	}
	v.expandNeed(n)
	if n.isUnderway || n.hungCount >= conclusiveHangCount {
		return
	}
	if n.isGroup {
		v.commitTrial(v.findGroupTrial(n, true))
		return
	}
	isWithinShare := func(id region.InstanceID) bool { return v.findExceededShare(id) == noResource }
	if v.state.CheckStartLimits(service).Reason == ledger.ReasonServiceLimit || !slices.ContainsFunc(n.candidates, isWithinShare) {
		hasPreempted := v.preemptSibling(n)
		if hasPreempted {
			return
		}
	}
	// A crash loop that fits must not keep a healthy sibling from getting room.
	n.candidates = slices.DeleteFunc(n.candidates, func(id region.InstanceID) bool {
		return v.instances[id].isFailing && v.findTrial([]region.InstanceID{id}, 1, false) != nil
	})
	v.commitTrial(v.findTrial(n.candidates, 1, true))
}

// preemptSibling stops a stranded start of a need's own service if a candidate then fits. No claim covers that service's max_starts or share.
func (v *selection) preemptSibling(n *need) (hasPreempted bool) {
	if len(n.candidates) == 0 {
		return false
	}
	v.addBlockedStarts()
	index := slices.IndexFunc(v.starts, func(start *blockedStart) bool {
		return v.plan.GetServiceID(start.instance) == n.service && v.isStranded(start) && v.mayPreempt(v.now, start.instance)
	})
	if index < 0 {
		return false
	}
	t := newTrial()
	v.addVictim(t, v.starts[index])
	for _, id := range n.candidates {
		fits := v.tryCandidate(t, id, true)
		if fits {
			v.commitTrial(t)
			v.preemptions[len(v.preemptions)-1].IsAnticipated = true
			return true
		}
	}
	v.starts[index].isVictim = false
	return false
}
