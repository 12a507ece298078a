package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// getCondition also takes a replacement, for which it sets only what the search for blocked starts reads.
func (s *Scheduler) getCondition(now clock.Instant, id region.InstanceID) condition {
	if !id.IsReplacement() {
		return s.instances[id].condition
	}
	tracked := s.replacer.tracked[id]
	return condition{
		phase: tracked.record.Phase, isConfirmed: s.state.ReadySet().IsConfirmed(s.state.GetPlacement(id).Machine),
		isOverdue: tracked.isOverdue(now), isFailing: tracked.record.IsFailing(),
	}
}

// getStartTime returns when this scheduler saw the latest grant of an instance or a replacement.
func (s *Scheduler) getStartTime(id region.InstanceID) clock.Instant {
	if id.IsReplacement() {
		return s.replacer.tracked[id].startTime
	}
	return s.preemption.startTimes[id]
}

// listBlockedReplacements is listBlockedStarts for the replacements.
func (s *Scheduler) listBlockedReplacements(blockages *ledger.BlockageCache) (blocked []region.InstanceID) {
	for id, tracked := range s.replacer.tracked {
		if tracked.record.Phase == region.PhaseStarting && s.state.ReadySet().IsConfirmed(s.state.GetPlacement(id).Machine) && blockages.IsBlocked(id) {
			blocked = append(blocked, id)
		}
	}
	return blocked
}

// addReplacements counts the replacements toward a need, and returns those that lack only capacity.
func (g *needGraph) addReplacements(n *need) (candidates []region.InstanceID) {
	for _, id := range g.state.ListServiceReplacements(n.service) {
		switch current := g.getCondition(g.now, id); {
		case !current.isConfirmed:
		case current.phase.IsReady():
			n.missingCount--
		case g.blockages.IsBlocked(id):
			n.missingCount--
			n.addChildren(g.listAwaitedNeeds(id)...)
		case current.phase == region.PhaseStarting && !current.isOverdue:
			n.missingCount--
			n.timelyCount++
		case !slices.Contains(g.replacer.needs[n.service].pending, id):
		case g.lacksOnlyCapacity(id):
			candidates = append(candidates, id)
		default:
			n.addChildren(g.listAwaitedNeeds(id)...)
		}
	}
	if g.replacer.needs[n.service].missingCount > 0 { // one that has yet to be placed waits for the same gate
		for _, id := range g.plan.Services[n.service].Dependencies {
			if edge := g.plan.Edges[id]; !edge.MachineScope && g.blockages.IsEdgeLost(edge, 0) {
				n.addChildren(g.getNeed(edge.To, minReadyScope))
			}
		}
	}
	return candidates
}

// adjustForReplacements makes a selection count their starts as it counts the others. The shares take all that a
// replacement draws for steady, and know none of its start limits.
func (v *selection) adjustForReplacements() {
	for id, tracked := range v.replacer.tracked {
		if !tracked.record.Phase.DrawsStartWatts() {
			continue
		}
		current := v.getCondition(v.now, id)
		for held := range v.shares.listClaims(id, current) {
			if isStuck := current.isOverdue || !current.isConfirmed; held.kind == domainResource && !isStuck {
				v.adjustments[held.resource] -= held.amount
			} else if held.kind != domainResource && isStuck {
				v.adjustments[held.resource] += held.amount
			}
		}
	}
}

// blockedPower is what a preemption could free for the replacements of the services that blocked starts wait for.
type blockedPower struct {
	isAwaited map[region.ServiceID]bool
	watts     map[region.DomainID]region.Milliwatts // beyond getReturningHeadroom
}

func (g *needGraph) sumBlockedPower() blockedPower {
	power := blockedPower{map[region.ServiceID]bool{}, map[region.DomainID]region.Milliwatts{}}
	for _, n := range g.needs {
		power.isAwaited[n.service] = power.isAwaited[n.service] || n.scope == minReadyScope
	}
	for _, start := range g.starts {
		service := g.plan.GetService(start.instance.Original())
		watts := service.StartWatts
		if !g.getCondition(g.now, start.instance).isOverdue {
			watts -= getSurgeWatts(service)
		}
		for _, domain := range g.plan.GetDomainPath(g.state.GetPlacement(start.instance).Machine) {
			power.watts[domain] += watts
		}
	}
	return power
}

func (p *blockedPower) getWatts(service region.ServiceID, domain region.DomainID) region.Milliwatts {
	if p.isAwaited[service] {
		return p.watts[domain]
	}
	return 0
}
