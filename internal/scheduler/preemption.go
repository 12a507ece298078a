package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// blockageInterval spaces the searches for blocked starts. Each step of a search adds blockageStepDelay,
	// which keeps it below about a tenth of a core.
	blockageInterval  = time.Second
	blockageStepDelay = time.Microsecond
	// idleBlockageInterval replaces blockageInterval after a search that had no instance to make room for, unless an entry follows.
	idleBlockageInterval = 10 * time.Second
	// repeatMargin is the time beyond its start_estimate before which a start that follows a preemption is
	// not preempted again. A dependency that keeps dying then cannot keep interrupting a log replay.
	repeatMargin = time.Minute
)

// preemption resolves the deadlocks in which blocked starts hold the capacity of what they wait for
// (journal/blocked-starts.md).
type preemption struct {
	startTimes []clock.Instant // by instance: when this scheduler saw its latest grant
	// orderTimes has when this scheduler first saw the stop order of a blocked start.
	orderTimes map[region.Grant]clock.Instant
	// suspectMachines may have a start that has lost a dependency with machine scope.
	suspectMachines *bitset.BitSet
	admissions      []admission  // of the last search
	blockedPower    blockedPower // likewise
	isOutdated      bool
	nextTime        clock.Instant // of a search if isOutdated
	repeatTime      clock.Instant // of one otherwise: while starts are blocked, time alone can permit a preemption
}

// newPreemption suspects only the machines with starts. A follower clears no suspicion, and must not search them all when it takes office.
func newPreemption(state *ledger.State) preemption {
	compiled := state.Plan()
	p := preemption{startTimes: make([]clock.Instant, len(compiled.Instances)), suspectMachines: bitset.New(uint(len(compiled.Machines))), repeatTime: clock.Never}
	for id := range region.MachineID(len(compiled.Machines)) {
		p.suspectMachines.SetTo(uint(id), state.CountMachineStarts(id) > 0)
	}
	return p
}

func (s *Scheduler) getPreemptionDeadline() clock.Instant {
	if !s.preemption.isOutdated {
		return s.preemption.repeatTime
	}
	return s.preemption.nextTime
}

func (s *Scheduler) observeLosses(changes *ledger.Changes) {
	s.preemption.isOutdated = true
	for _, id := range changes.Records {
		if placement := s.plan.Instances[id]; s.softEdges.hasLocalDependent[placement.Service] && !s.state.ReadySet().IsRecorded(id) {
			s.preemption.suspectMachines.Set(uint(placement.Machine))
		}
	}
}

// listDuePreemptions also renews the admissions.
func (s *Scheduler) listDuePreemptions(now clock.Instant) []ledger.Preemption {
	p := &s.preemption
	if now < s.getPreemptionDeadline() {
		return nil
	}
	blockages := s.state.NewBlockageCache()
	blocked, stepCount := s.listBlockedStarts(blockages)
	p.isOutdated, p.repeatTime, p.admissions, p.blockedPower = len(blocked) > 0, clock.Never, nil, blockedPower{}
	s.updateOrderTimes(now, blocked)
	if s.admitted != nil && len(blocked)+len(s.blockedStarts) > 0 {
		s.requestUpdate(now.Add(minPassInterval), false)
	}
	preemptions := s.listAnticipatedPreemptions(now, blockages)
	if len(blocked) > 0 && len(preemptions) == 0 {
		selected := s.buildNeedGraph(now, blockages, blocked).selectVictims()
		p.blockedPower = selected.sumBlockedPower()
		p.admissions, preemptions, stepCount = selected.admissions, selected.preemptions, stepCount+selected.stepCount
		s.needsPass = s.needsPass || len(p.admissions) > 0
		if selected.holders == nil && len(s.order.obstructing) == 0 {
			p.isOutdated, p.repeatTime = false, now.Add(max(minPassInterval, s.speed.ToClock(idleBlockageInterval))+blockageStepDelay*time.Duration(stepCount))
		}
	}
	p.nextTime = now.Add(max(minPassInterval, s.speed.ToClock(blockageInterval)) + blockageStepDelay*time.Duration(stepCount))
	return preemptions
}

// listAnticipatedPreemptions stops the obstructing starts while they are still blocked.
func (s *Scheduler) listAnticipatedPreemptions(now clock.Instant, blockages *ledger.BlockageCache) []ledger.Preemption {
	preemption := ledger.Preemption{IsAnticipated: true}
	for _, id := range s.order.obstructing {
		if record := s.state.GetInstance(id); blockages.IsBlocked(id) && s.mayPreempt(now, id) {
			preemption.Victims = append(preemption.Victims, region.Grant{Instance: id, Generation: record.Generation})
			preemption.AllowsRepeat = preemption.AllowsRepeat || record.WasPreempted()
		}
	}
	if len(preemption.Victims) == 0 {
		return nil
	}
	largestSurge := region.Milliwatts(-1)
	for id := range region.InstanceID(len(s.instances)) {
		if surge := getSurgeWatts(s.plan.GetService(id)); surge > largestSurge && !s.IsLeftOut(id) && s.state.MayAnticipate(id) &&
			(s.order.postponed[id] || s.isInTightDomain(s.plan.Instances[id].Machine)) {
			preemption.Beneficiary, largestSurge = id, surge
		}
	}
	if largestSurge < 0 {
		return nil
	}
	return []ledger.Preemption{preemption}
}

// listBlockedStarts returns those on confirmed machines, and the number of rows that it visited.
func (s *Scheduler) listBlockedStarts(blockages *ledger.BlockageCache) (blocked []region.InstanceID, stepCount int) {
	collect := func(instances []region.InstanceID) {
		for _, id := range instances {
			if s.instances[id].isConfirmed && blockages.IsBlocked(id) {
				blocked = append(blocked, id)
			}
		}
		stepCount += len(instances)
	}
	for _, id := range s.plan.Order {
		if service := &s.services[id]; service.startingCount > 0 && (!service.isGateOpen && s.lacksHardDependency(id) || s.state.CountMissingMembers(id) > 0) {
			collect(s.plan.Services[id].Instances)
		}
	}
	for _, group := range s.groups {
		if s.services[group].overdueCount == 0 {
			continue // its members may not need the missing one
		}
		for _, id := range s.plan.Services[group].Instances {
			if s.instances[id].isOverdue && s.instances[id].isConfirmed && blockages.MayAwaitMember(id) {
				blocked = append(blocked, id)
			}
		}
	}
	for index := range s.preemption.suspectMachines.EachSet() {
		machine, previousCount := region.MachineID(index), len(blocked)
		hasStarts := s.state.CountMachineStarts(machine) > 0
		if hasStarts && s.state.ReadySet().IsConfirmed(machine) {
			collect(s.plan.Machines[machine].Instances)
			hasStarts = len(blocked) > previousCount
		}
		s.preemption.suspectMachines.SetTo(index, hasStarts)
	}
	blocked = append(blocked, s.listBlockedReplacements(blockages)...)
	slices.Sort(blocked)
	return slices.Compact(blocked), stepCount + len(s.plan.Order) + len(s.replacer.tracked)
}

// lacksHardDependency is false for a gate that only unheard machines have closed, as a failover does to every gate.
func (s *trackedState) lacksHardDependency(id region.ServiceID) bool {
	return slices.ContainsFunc(s.plan.Services[id].Dependencies, func(edge plan.EdgeID) bool {
		return !s.plan.Edges[edge].Soft && !s.state.ReadySet().IsServiceReady(s.plan.Edges[edge].To)
	})
}

func (s *Scheduler) updateOrderTimes(now clock.Instant, blocked []region.InstanceID) {
	previous := s.preemption.orderTimes
	s.preemption.orderTimes = map[region.Grant]clock.Instant{}
	for _, id := range blocked {
		if record := s.state.GetInstance(id); record.IsPreempting() || record.IsStopping() {
			grant := region.Grant{Instance: id, Generation: record.Generation}
			orderTime, isKnown := previous[grant]
			if !isKnown {
				orderTime = now
			}
			s.preemption.orderTimes[grant] = orderTime
		}
	}
}

// isExiting reports whether a blocked start has a stop order, and has not ignored it for its stop_timeout.
func (s *Scheduler) isExiting(now clock.Instant, id region.InstanceID) bool {
	orderTime, hasOrder := s.preemption.orderTimes[region.Grant{Instance: id, Generation: s.state.GetInstance(id).Generation}]
	return hasOrder && now.Sub(orderTime) <= s.speed.ToClock(s.plan.GetService(id.Original()).StopTimeout)+blockageInterval
}

// isPreemptible reports whether an instance is a blocked start that a preemption would end.
func isPreemptible(compiled *plan.Plan, blockages *ledger.BlockageCache, id region.InstanceID) bool {
	return blockages.IsBlocked(id) && !compiled.GetService(id.Original()).MayIgnorePreemption
}

// mayPreempt takes a blocked start.
func (s *Scheduler) mayPreempt(now clock.Instant, id region.InstanceID) bool {
	record := s.state.GetInstance(id)
	hasHadItsTime := now.Sub(s.getStartTime(id)) >= s.speed.ToClock(s.plan.GetService(id.Original()).StartEstimate+repeatMargin)
	return !record.IsPreempting() && !record.IsStopping() && s.state.IsInstanceGrantable(id) &&
		(!record.WasPreempted() || hasHadItsTime)
}

// chooseAdmissions begins a pass. What blocked starts wait for is exempt from the shares and from the holds
// of groups, which could otherwise wait for those starts in turn.
func (s *Scheduler) chooseAdmissions() {
	s.preemption.admissions = slices.DeleteFunc(s.preemption.admissions, func(admitted admission) bool {
		start, service := s.createCheckpoint(), s.plan.Instances[admitted[0]].Service
		if !s.services[service].isGateOpen || s.state.CountMissingMembers(service) > len(admitted) {
			return true
		}
		for _, id := range admitted {
			if s.instances[id].backoffGeneration != 0 || s.instances[id].isProposed || s.checkStart(id).Reason != ledger.ReasonNone {
				s.rollBack(start)
				return false
			}
			s.chooseInstance(id)
		}
		return true
	})
}
