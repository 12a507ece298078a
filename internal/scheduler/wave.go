package scheduler

import (
	"math/bits"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// These bound the instances that one pass tries, and so its duration and the size of a wave. A pass
// that reaches the bound continues in the next.
const (
	maxPassSteps = 20_000
	// A step that chooses or parks its instance is not repeated by the next pass, and may exceed
	// maxPassSteps. A large wave gives a machine several grants in one message (journal/write-path.md).
	maxExtraSteps = 180_000
)

// wave is the working state of a pass.
type wave struct {
	trial           *ledger.Trial
	instances       []region.InstanceID // chosen
	held            []region.InstanceID // charged for this pass only, to keep their capacity from lower ranks
	pendingHolds    []blockedGroup      // of tasks with allowsBackfill
	stepCount       int
	parkedCount     int
	passCount       uint64
	serviceDomains  serviceDomains
	time            clock.Instant
	deferrals       deferrals
	shareExceptions shareExceptions
	soleUsers       soleUsers
	overdueWaiters  map[region.DomainID]overdueWaiter
}

func (w *wave) exceedsStepLimit() bool {
	return w.stepCount > maxPassSteps+min(len(w.instances)+w.parkedCount, maxExtraSteps)
}

// checkpoint is a point in a pass that rollBack can return to.
type checkpoint struct{ chosenCount, heldCount int }

// chooseWave walks the eligible tasks in rank order. Only parked and deferred instances carry
// over between passes, so a change needs no bookkeeping about whom it may unblock.
func (s *Scheduler) chooseWave(now clock.Instant) []region.InstanceID {
	s.wave.instances, s.wave.pendingHolds, s.wave.stepCount, s.wave.parkedCount = nil, nil, 0, 0
	s.wave.passCount++
	s.wave.time = now
	s.updateSoleUsers(now)
	s.updateRanking(now)
	s.candidates.openAllDomains()
	s.chooseReplacements(now)
	s.restoreDeferrals(now)
	s.resumeJudgedServices()
	s.resumeBestQueued(now)
	s.chooseAdmissions()
	s.continueGroups()

	blockedCount := 0
	for block, word := range s.eligible.Words() {
		if word == 0 || s.isPassOver() {
			continue
		}
		hasChosen := !s.canSkipBlock(block) && s.chooseBlock(block)
		if !hasChosen {
			blockedCount += bits.OnesCount64(word)
		}
	}
	if !s.candidates.areAllDomainsClosed() || s.retries.throttle.missedPass {
		s.chooseQueuedRetries(now)
	}
	s.chooseBeyondShare(now)

	s.resumeRemainingQueued()
	s.choosePreparations(now)
	s.pacing.notePass(now, blockedCount)
	s.releaseHolds(0)
	s.wave.trial.RollBack(0)
	s.replacer.trial.RollBack(0)
	for _, id := range s.replacer.commands.Grants { // the ledger reports no change if it rejects one
		s.unparkMachine(s.state.GetPlacement(id).Machine)
		s.services[s.plan.GetServiceID(id)].addReplacementStarts(-1)
	}
	return s.wave.instances
}

func (s *Scheduler) isPassOver() bool {
	return s.candidates.areAllDomainsClosed() || s.wave.exceedsStepLimit()
}

// chooseBlock visits the tasks of a block, and reports whether one got a start.
func (s *Scheduler) chooseBlock(block int) bool {
	chosenCount := len(s.wave.instances)
	for rank := range s.listEligibleRanks(block) {
		ranked := s.tasks[rank]
		if !s.hasCandidates(ranked.service) || s.isSatisfied(ranked) {
			s.eligible.Clear(rank)
			continue
		}
		if ranked.followsPreparations {
			s.applyPrecedence()
		}
		if s.candidates.hasOpenDomain(ranked.service) {
			s.chooseTask(ranked)
		}
		s.chooseUrgentRetries(ranked)
		if s.isPassOver() {
			return true
		}
	}
	if len(s.wave.instances) > chosenCount {
		return true
	}
	s.summarizeBlock(block)
	return false
}

// countStep precedes the try of an instance, which must be skipped if the pass then exceeds its step limit.
func (s *Scheduler) countStep() {
	s.wave.stepCount++
	s.needsPass = s.needsPass || s.wave.exceedsStepLimit()
}

func (s *Scheduler) chooseTask(ranked task) {
	if s.state.CountMissingMembers(ranked.service) == 0 {
		s.applyPendingHolds()
		s.chooseInstances(ranked)
		return
	}
	s.countStep()
	if !s.wave.exceedsStepLimit() {
		s.chooseGroup(ranked)
	}
}

// chooseInstances chooses single instances of a task until no more is admissible.
func (s *Scheduler) chooseInstances(ranked task) {
	for !s.isSatisfied(ranked) && s.checkStartLimits(ranked.service).Reason == ledger.ReasonNone {
		id, found := s.candidates.findNext(ranked.service)
		if !found {
			return
		}
		s.countStep()
		if s.wave.exceedsStepLimit() {
			return
		}
		s.tryInstance(id)
	}
}

// tryInstance chooses an instance, or hides it from findNext.
func (s *Scheduler) tryInstance(id region.InstanceID) {
	rejection := s.checkCandidate(id)
	if rejection.Reason == ledger.ReasonMachineLimit && s.hasHoldOn(s.plan.Instances[id].Machine) {
		// A hold ends without an entry for its machine, so nothing would unpark the instance.
		s.deferInstance(id)
		return
	}
	if rejection.Reason != ledger.ReasonNone && rejection.Reason != ledger.ReasonBudget || s.takesKeptStart(id) || s.awaitsBacklog(id) {
		s.parkInstance(id, rejection.Reason)
		s.wave.parkedCount++
		return
	}
	exceeded := s.findExceededShare(id)
	isException := s.mayExceedShare(s.plan.Instances[id].Service)
	if exceeded == noResource {
		exceeded, isException = s.findLastQuarter(id), s.timelyCount == 0
	}
	if exceeded != noResource && isException {
		s.wave.shareExceptions.instances = append(s.wave.shareExceptions.instances, id)
	}
	if exceeded == domainResource || rejection.Reason == ledger.ReasonBudget {
		s.noteRefusal(id, rejection)
	}
	switch {
	case exceeded == machineResource:
		s.awaitMachineShare(id)
	case exceeded != noResource || s.starvesNeighbor(id) || s.delaysOverdueWaiter(id):
		s.deferCell(id)
	case rejection.Reason == ledger.ReasonNone && s.blocksDependencyRestart(id):
		s.deferCell(id)
	case rejection.Reason == ledger.ReasonNone:
		s.chooseInstance(id)
	case s.shares.fitsAfterTimelyStarts(id):
		// Smaller starts of lower ranks would otherwise take each watt as it returns.
		s.candidates.closeDomain(rejection.Domain)
	default:
		s.addOverdueWaiter(id)
		s.deferCell(id)
	}
}

func (s *Scheduler) chooseInstance(id region.InstanceID) {
	s.wave.trial.Charge(id)
	s.wave.instances = append(s.wave.instances, id)
	s.instances[id].isProposed = true
	s.refreshCondition(id)
	s.removeCandidate(id)
}

// heldCondition counts a hold as a start that will not finish, so that nothing else waits for it.
var heldCondition = condition{phase: region.PhaseStarting, isConfirmed: true, isOverdue: true}

func (s *Scheduler) holdCapacity(id region.InstanceID) {
	s.wave.trial.Charge(id)
	s.wave.held = append(s.wave.held, id)
	s.shares.add(id, heldCondition, +1)
}

func (s *Scheduler) hasHoldOn(machine region.MachineID) bool {
	return slices.ContainsFunc(s.wave.held, func(id region.InstanceID) bool { return s.plan.Instances[id].Machine == machine })
}

func (s *Scheduler) releaseHolds(keptCount int) {
	for _, id := range s.wave.held[keptCount:] {
		s.shares.add(id, heldCondition, -1)
	}
	s.wave.held = s.wave.held[:keptCount]
}

func (s *Scheduler) createCheckpoint() checkpoint {
	return checkpoint{chosenCount: len(s.wave.instances), heldCount: len(s.wave.held)}
}

func (s *Scheduler) rollBack(to checkpoint) {
	for _, id := range s.wave.instances[to.chosenCount:] {
		s.withdrawProposal(id)
	}
	s.wave.instances = s.wave.instances[:to.chosenCount]
	s.releaseHolds(to.heldCount)
	s.wave.trial.RollBack(to.chosenCount + to.heldCount)
}
