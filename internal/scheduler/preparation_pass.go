package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	// maxPreparationSteps bounds the instances that one pass tries to prepare.
	maxPreparationSteps = 50_000
	// tasksPerThrottleItem is how many tasks without an admissible instance cost as much as one try.
	tasksPerThrottleItem = 4
)

// preparationPass is the working state of choosePreparations.
type preparationPass struct {
	*Scheduler
	stepCount     int
	disabledCells []cellID
}

// parkedPreparations wait for a change on their machine.
type parkedPreparations struct {
	queued  []queuedInstance // they lack only a free start
	others  []region.InstanceID
	isFreed bool
}

// choosePreparations ends a pass, and leaves its choice in preparer.proposed. It sees the starts and holds of
// that pass as charged, and uses no domain in which a start waits for power, unless that follows preparations.
func (s *Scheduler) choosePreparations(now clock.Instant) {
	p := s.preparer
	if p == nil {
		return
	}
	for _, id := range p.proposed { // the ledger may have dropped them
		s.refreshPreparationCandidate(id)
	}
	p.proposed, p.throttle.missedPass = nil, false
	defer p.precedence.endPass()
	if !p.precedence.isReached {
		p.candidates.copyOpenDomains(s.candidates)
	}
	if p.candidates.areAllDomainsClosed() || s.wave.exceedsStepLimit() {
		return
	}
	isDue := p.throttle.takeTurn(now, p.visitedCount/tasksPerThrottleItem)
	if !isDue {
		return
	}
	s.applyPendingHolds()
	s.resumeParkedPreparations()
	p.removeOpenRequests()
	p.candidates.closeEmptyDomains()
	p.visitedCount = 0
	pass, chargedCount := preparationPass{Scheduler: s}, s.wave.trial.Len()
	for rank := range p.pending.EachSet() {
		if p.candidates.areAllDomainsClosed() || pass.stepCount >= maxPreparationSteps {
			break
		}
		if ranked := p.tasks[rank]; !p.isSatisfied(ranked) {
			p.visitedCount++
			pass.chooseTask(ranked)
		} else {
			p.pending.Clear(rank)
		}
	}
	p.throttle.missedPass = pass.stepCount >= maxPreparationSteps
	s.wave.trial.RollBack(chargedCount)
	for _, id := range p.proposed {
		pass.addChosenWatts(id, -1)
	}
	s.needsPass = s.needsPass || p.precedence.withheld.Any()
	p.visitedCount += len(pass.disabledCells) * tasksPerThrottleItem // the next pass tries them again
	for _, id := range pass.disabledCells {
		p.candidates.enableCell(id)
	}
}

func (p *preparer) listProposed() []region.InstanceID {
	if p == nil {
		return nil
	}
	return p.proposed
}

func (s *preparationPass) chooseTask(ranked preparationTask) {
	p, id := s.preparer, ranked.service
	if !p.candidates.hasOpenDomain(id) {
		return
	}
	// A member that is being prepared cannot join its group.
	isGroupDue := s.plan.Services[id].StartTogether != manifest.TogetherNone && (s.services[id].isGateOpen || s.services[id].startingCount > 0)
	if isGroupDue || p.services[id].overdueCount > 0 && s.mayHang(id) || s.state.IsPaused() || s.state.IsStandby() {
		return
	}
	for !p.isSatisfied(ranked) && s.stepCount < maxPreparationSteps && s.canSpareServiceLimits(id) {
		instance, found := p.candidates.findNext(id)
		if !found {
			return
		}
		s.stepCount++
		s.tryInstance(instance)
	}
}

// tryInstance chooses the preparation of an instance, or hides it from findNext.
func (s *preparationPass) tryInstance(id region.InstanceID) {
	p, placement := s.preparer, s.plan.Instances[id]
	switch reason := s.state.CheckPreparation(id).Reason; {
	case s.IsLeftOut(id) || s.instances[id].isProposed:
		p.candidates.remove(id)
		return
	case reason == ledger.ReasonMachineLimit, (reason == ledger.ReasonNone || reason == ledger.ReasonBudget) && s.countSpareStarts(placement) <= 0:
		p.machines[placement.Machine].queued = append(p.machines[placement.Machine].queued, queuedInstance{id, placement.Service})
	case reason == ledger.ReasonNone || reason == ledger.ReasonBudget:
		s.tryPower(id)
		return
	default:
		p.machines[placement.Machine].others = append(p.machines[placement.Machine].others, id)
	}
	p.instances[id].isParked = true
	p.candidates.remove(id)
}

func (s *preparationPass) tryPower(id region.InstanceID) {
	p, placement := s.preparer, s.plan.Instances[id]
	for _, domain := range s.plan.GetDomainPath(placement.Machine) {
		switch s.judgePreparationPower(id, domain) {
		case powerAwaited:
			p.precedence.withheld.Clear(uint(domain))
			fallthrough
		case powerCapped:
			p.precedence.requests = append(p.precedence.requests, powerRequest{domain, s.plan.GetService(id).Prepare.Watts})
			fallthrough
		case powerBusy:
			// Smaller preparations of lower ranks would otherwise take each watt as it returns.
			p.candidates.closeDomain(domain)
			return
		case powerRefused:
			cell := p.candidates.locations[id].cell
			p.candidates.disableCell(cell)
			s.disabledCells = append(s.disabledCells, cell)
			return
		}
	}
	s.wave.trial.Charge(id.PreparationID())
	p.proposed = append(p.proposed, id)
	p.candidates.remove(id)
	p.setTaken(id, placement.Service, true)
	s.addChosenWatts(id, +1)
}

func (s *preparationPass) addChosenWatts(id region.InstanceID, sign region.Milliwatts) {
	for _, domain := range s.plan.GetDomainPath(s.plan.Instances[id].Machine) {
		s.addPreparationWatts(domain, sign*s.plan.GetService(id).Prepare.Watts, s.mayHang(s.plan.Instances[id].Service))
	}
}

// freeMachine makes the next pass look at the preparations that are parked on a machine.
func (p *preparer) freeMachine(machine region.MachineID) {
	if p == nil {
		return
	}
	if parked := &p.machines[machine]; !parked.isFreed && len(parked.queued)+len(parked.others) > 0 {
		parked.isFreed = true
		p.freed = append(p.freed, machine)
	}
}

// resumeParkedPreparations resumes only the best of the queued ones, one for each start that their machine can spare.
func (s *Scheduler) resumeParkedPreparations() {
	p := s.preparer
	resume := func(id region.InstanceID) {
		p.instances[id].isParked = false
		s.refreshPreparationCandidate(id)
	}
	compareRanks := func(a, b queuedInstance) int {
		return int(p.services[a.service].getRank()) - int(p.services[b.service].getRank())
	}
	for _, machine := range p.freed {
		parked := &p.machines[machine]
		parked.isFreed = false
		if s.state.IsMachineSaturated(machine) {
			continue
		}
		for _, id := range parked.others {
			resume(id)
		}
		parked.others = parked.others[:0]
		for resumedCount := int64(0); len(parked.queued) > 0; {
			best := slices.MinFunc(parked.queued, compareRanks)
			isPending := s.state.GetPreparation(best.instance) == ledger.PreparationPending
			if isPending && resumedCount >= s.countSpareStarts(s.plan.Instances[best.instance]) {
				break
			}
			resume(best.instance)
			if isPending {
				resumedCount++
			}
			parked.queued = slices.DeleteFunc(parked.queued, func(other queuedInstance) bool { return other == best })
		}
	}
	p.freed = p.freed[:0]
}
