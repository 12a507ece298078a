package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// Each step of an update delays the next by updateStepDelay, which keeps updates below about a tenth of a core. A delay
	// below minUpdateDelay is omitted.
	updateStepDelay, minUpdateDelay = 200 * time.Nanosecond, time.Millisecond
	// followerUpdateLag leaves the updates of a leader to FillBatch, where a pass follows before any other change.
	followerUpdateLag = time.Second
)

// admissionState keeps the admitted set and the start order current with the ledger, the budgets and the lost machines.
type admissionState struct {
	*trackedState
	// admitted is nil until some capacity has been below its demand. Every instance is then a member, at no cost.
	admitted     *admittedSet
	order        startOrder
	tightDomains []region.DomainID
	silence      Silence
	yield        yield

	demands       []region.Milliwatts // by domain: the capacity at which every order of the declared instances fits
	maxStartWatts region.Milliwatts   // of any service
	budgets       []region.Milliwatts // those that the bottleneck rests on
	extra         extraLoads
	blockedStarts map[region.InstanceID]bool // at the last update: the starts whose power a preemption can free

	updateTime, nextUpdateTime clock.Instant // when one is due; the earliest that requestUpdate allows
	resumeTime                 clock.Instant // no pass precedes it, because the invariant may not hold until then
	priorityTime               clock.Instant // when the set follows a change of the observed edges; 0 without one
	isOrderOutdated            bool
	isServingImpossible        bool // the budgets leave out over 1% of the instances
	hasShortage                bool // they leave out any
}

func newAdmissionState(tracked *trackedState) admissionState {
	a := admissionState{trackedState: tracked, yield: newYield(tracked.state), budgets: listBudgets(tracked.state)}
	for _, id := range tracked.plan.Order {
		a.maxStartWatts = max(a.maxStartWatts, tracked.plan.Services[id].StartWatts)
	}
	return a
}

// loadDemands visits every instance, and must precede the first update.
func (s *admissionState) loadDemands() {
	s.demands = s.plan.ComputeDemands()
	s.extra.refreshFormerDraws(s.state)
}

// isAdmitted reports whether an instance or a replacement is a member that the start order does not postpone.
func (s *admissionState) isAdmitted(id region.InstanceID) bool {
	if s.admitted == nil {
		return true
	}
	record := s.admitted.getRecord(id)
	return record != nil && record.level != noLevel && !s.order.postponed[id]
}

// checkStart is the check that each proposed grant passes: that of the ledger, and isAdmitted.
func (s *admissionState) checkStart(id region.InstanceID) ledger.Rejection {
	if !s.isAdmitted(id) {
		return ledger.Rejection{Reason: ledger.ReasonNotAdmitted}
	}
	return s.state.CheckStart(id)
}

// IsLeftOut reports whether a declared instance is outside the admitted set, and does not run.
func (s *admissionState) IsLeftOut(id region.InstanceID) bool {
	return s.admitted != nil && s.admitted.records[id].level == noLevel && !s.admitted.records[id].isCharged
}

// requestUpdate has the set updated at once, unless a long update has just run. With isUrgent no pass precedes that.
func (s *admissionState) requestUpdate(now clock.Instant, isUrgent bool) {
	s.updateTime = min(s.updateTime, max(now, s.nextUpdateTime))
	if isUrgent {
		s.resumeTime = s.updateTime
	}
}

// requestOrder follows a change that can only matter to the start order.
func (s *admissionState) requestOrder(now clock.Instant) {
	if len(s.tightDomains) > 0 {
		s.requestUpdate(now, false)
	}
}

// judgeAdmission reads the ledger for a declared instance of an admitted service, or for an existing replacement.
func (s *admissionState) judgeAdmission(id region.InstanceID) admissionInput {
	record, placement := s.state.GetInstance(id), s.state.GetPlacement(id)
	machine := s.state.GetMachine(placement.Machine)
	input := admissionInput{
		isCharged:   record.Phase != region.PhaseIdle && !machine.IsUnpowered && (record.Phase != region.PhaseStarting || !s.blockedStarts[id]),
		isStopped:   record.IsHeld() && s.state.HasGrantInBoot(id),
		isConfirmed: s.state.ReadySet().IsConfirmed(placement.Machine),
		isLost:      s.yield.machines.Test(uint(placement.Machine)),
	}
	switch {
	case placement.IsRemoved, record.Phase == region.PhaseIdle && s.state.HasReleasedPower(id), input.isLost && machine.IsFenced && !machine.MayBeLate,
		needsOperator(s.state, id) && s.yield.resettableExits[id] == 0, id.IsReplacement() && (record.IsHeld() || input.isLost):
		input.class = classExcluded
	case !record.Phase.IsReady() && (id.IsReplacement() && record.IsFailing() || !id.IsReplacement() && s.isSuperseded(id)):
		input.class = classLeftover
	case input.isLost || isCrashLooping(s.state, id, int(s.plan.ReplaceAfter/maxBackoff)):
		input.class = classLate
	}
	return input
}

// isSuperseded reports whether an instance has a ready replacement, and either keeps failing or must not run beside that.
func (s *trackedState) isSuperseded(id region.InstanceID) bool {
	return len(s.state.ListServiceReplacements(s.plan.Instances[id].Service)) > 0 &&
		(s.state.GetInstance(id).IsFailing() || s.plan.GetService(id).Replace != manifest.ReplaceAlways) && slices.ContainsFunc(s.state.ListReplacementsOf(id), s.isServing)
}

// observeAdmission takes a change of a declared instance or of its machine.
func (s *admissionState) observeAdmission(now clock.Instant, id region.InstanceID) {
	placement := s.plan.Instances[id]
	if !s.instances[id].phase.IsOpen() {
		s.outdateFormerDraws(now)
	}
	if s.yield.machines.Test(uint(placement.Machine)) {
		s.extra.isOutdated = true
		s.requestUpdate(now, false)
	}
	if s.admitted == nil || placement.IsRemoved || s.plan.Services[placement.Service].Admission != plan.Admitted {
		return
	}
	previous, input := s.admitted.records[id].admissionInput, s.judgeAdmission(id)
	s.yield.isNew = s.yield.isNew || input.class > previous.class // a replacement may yet serve its dependents
	if s.admitted.setInput(id, input) {
		s.requestUpdate(now, true)
	} else if s.isInTightDomain(placement.Machine) {
		s.requestUpdate(now, false)
	}
}

// outdateFormerDraws follows a change that may have ended a grant of an earlier plan. The sum only falls, so it cannot limit a domain.
func (s *admissionState) outdateFormerDraws(now clock.Instant) {
	s.extra.areFormerDrawsOutdated = s.extra.formerDraws != nil
	if s.extra.areFormerDrawsOutdated && s.admitted != nil {
		s.requestUpdate(now, false)
	}
}

// observeReplacementAdmission is observeAdmission for a replacement, which may no longer exist.
func (s *admissionState) observeReplacementAdmission(now clock.Instant, id region.InstanceID) {
	s.extra.isOutdated = true
	s.requestUpdate(now, s.admitted != nil)
	if s.admitted == nil {
		return
	}
	if s.state.HasReplacement(id) {
		s.admitted.setReplacement(id, s.judgeAdmission(id))
	} else {
		s.admitted.removeReplacement(id)
	}
	if !s.plan.Instances[id.Original()].IsRemoved {
		s.observeAdmission(now, id.Original())
	}
}

func (s *admissionState) isInTightDomain(machine region.MachineID) bool {
	return len(s.tightDomains) > 0 && slices.ContainsFunc(s.plan.GetDomainPath(machine), func(id region.DomainID) bool { return slices.Contains(s.tightDomains, id) })
}

// listBudgets returns, by domain, what the budget leaves for instances.
func listBudgets(state *ledger.State) []region.Milliwatts {
	budgets := make([]region.Milliwatts, len(state.Plan().Domains))
	for id := range budgets {
		budgets[id] = getCapacity(state, region.DomainID(id))
	}
	return budgets
}

// observeCapacity takes the changes of an entry that concern no single instance.
func (s *admissionState) observeCapacity(now clock.Instant, changes *ledger.Changes) {
	if s.admitted != nil {
		for _, id := range changes.MinReadies {
			s.admitted.byService[id].outdatedRounds = allRounds
			s.requestUpdate(now, true)
		}
	}
	if len(changes.Services)+len(changes.Preempted) > 0 {
		s.requestOrder(now)
	}
	isStop := func(control ledger.Control) bool { return control.Action == ledger.ActionStop }
	if s.extra.formerDraws != nil && (len(changes.Confirmations)+len(changes.Grantable) > 0 || slices.ContainsFunc(changes.Controls, isStop)) {
		s.outdateFormerDraws(now) // Grantable has the machine of a removed instance that has exited
	}
	if !changes.BudgetChanged {
		return
	}
	if budgets := listBudgets(s.state); !slices.Equal(budgets, s.budgets) {
		s.budgets = budgets
		s.requestUpdate(now, true)
		s.updateBottleneck()
	}
}

// limitDomains has the set count the load of domains, and creates it at the first call.
func (s *admissionState) limitDomains(domains []region.DomainID) {
	isFirst := s.admitted == nil
	if isFirst {
		s.admitted = newAdmittedSet(s.trackedState)
		for _, service := range s.plan.Order {
			for _, id := range s.plan.Services[service].Instances {
				s.admitted.setInput(id, s.judgeAdmission(id))
			}
			s.admitted.changed = append(s.admitted.changed, s.plan.Services[service].Instances...)
		}
		for _, id := range s.state.ListReplacements() {
			s.admitted.setReplacement(id, s.judgeAdmission(id))
		}
	}
	s.admitted.limitDomains(domains)
	s.updateCapacities()
	if isFirst {
		s.admitted.admitStoppedInstances()
		s.admitted.admitExitedInstances()
	}
}

func (s *admissionState) updateCapacities() {
	for id, load := range s.admitted.loads {
		if capacity := s.budgets[id] - s.extra.charges[id]; load != nil && capacity != load.capacity {
			load.capacity, load.isChanged = capacity, true
		}
	}
}

// getSlack returns what a domain leaves if every instance and replacement runs, after the largest surge.
func (s *admissionState) getSlack(id region.DomainID) region.Milliwatts {
	return s.budgets[id] - s.demands[id] - s.extra.charges[id] - s.extra.replacementDemands[id]
}

// updateMembers takes further domains whose load the set must count.
func (s *admissionState) updateMembers(limited ...region.DomainID) (stepCount int) {
	stepCount = s.extra.refreshLoads(s.state, s.yield.machines)
	for id := range region.DomainID(len(s.budgets)) {
		if s.getSlack(id) < 0 && (s.admitted == nil || !s.admitted.isLimited(id)) && !slices.Contains(limited, id) {
			limited = append(limited, id)
		}
	}
	if s.extra.areFormerDrawsOutdated && (s.admitted != nil || len(limited) > 0) {
		s.extra.refreshFormerDraws(s.state)
		stepCount += len(s.instances) + s.extra.refreshLoads(s.state, s.yield.machines)
	}
	if len(limited) > 0 {
		s.limitDomains(limited)
	}
	if s.admitted == nil {
		return stepCount
	}
	s.updateCapacities()
	s.admitted.stepCount = stepCount
	s.admitted.updateMembers()
	s.tightDomains, s.isOrderOutdated = s.admitted.listTightDomains(), true
	leftOutCount := 0
	for _, id := range s.plan.Order {
		if service := &s.admitted.byService[id]; !service.lacksDependency {
			leftOutCount += int(service.leftOutCount)
		}
	}
	s.hasShortage, s.isServingImpossible = leftOutCount > 0, 100*leftOutCount > len(s.instances)
	return s.admitted.stepCount
}

func (s *admissionState) delayNextUpdate(now clock.Instant, stepCount int) {
	if delay := updateStepDelay * time.Duration(stepCount); delay >= minUpdateDelay {
		s.nextUpdateTime = max(now, s.nextUpdateTime).Add(delay)
	}
}

// updateAdmittedSet takes the argument of updateMembers.
func (s *Scheduler) updateAdmittedSet(now clock.Instant, limited ...region.DomainID) {
	stepCount := 0
	if s.admitted == nil {
		stepCount, limited = s.updateMembers(limited...), nil
	}
	if s.admitted != nil {
		stepCount += s.updateBlockedStarts(now) + s.updatePriorities(now)
		stepCount += s.updateMembers(limited...)
	}
	s.updateTime, s.nextUpdateTime, s.resumeTime = cmp.Or(s.priorityTime, clock.Never), now, 0
	s.delayNextUpdate(now, stepCount)
	s.placeAfterYield(now)
	s.needsPass = true // also without a set: a group no longer waits for a member that has yielded
	if s.admitted == nil {
		return
	}
	for _, id := range s.admitted.changed {
		s.refreshAdmission(id)
	}
	s.admitted.changed = nil
}

// updateBlockedStarts has the set count a start as idle while a preemption can end it, so that it displaces none of its dependencies.
func (s *Scheduler) updateBlockedStarts(now clock.Instant) (stepCount int) {
	blockages, previous := s.state.NewBlockageCache(), s.blockedStarts
	blocked, stepCount := s.listBlockedStarts(blockages)
	s.blockedStarts = map[region.InstanceID]bool{}
	for _, id := range blocked {
		if isPreemptible(s.plan, blockages, id) {
			s.blockedStarts[id] = true
		}
	}
	for _, id := range slices.Concat(blocked, slices.Sorted(maps.Keys(previous))) {
		switch {
		case previous[id] == s.blockedStarts[id]:
		case id.IsReplacement():
			s.observeReplacementAdmission(now, id)
		default:
			s.observeAdmission(now, id)
		}
	}
	return stepCount
}

// updateStartOrder precedes each batch. Followers never need it.
func (s *Scheduler) updateStartOrder(now clock.Instant) {
	if !s.isOrderOutdated {
		return
	}
	previous := s.order.postponed
	s.order, s.isOrderOutdated, s.admitted.stepCount = startOrder{}, false, 0
	if len(s.tightDomains) > 0 {
		s.order = s.admitted.findStartOrder(s.tightDomains)
		s.delayNextUpdate(now, s.admitted.stepCount)
	}
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(previous)), slices.Sorted(maps.Keys(s.order.postponed))) {
		if previous[id] != s.order.postponed[id] {
			s.refreshAdmission(id)
		}
	}
}

// refreshAdmission follows a change of isAdmitted.
func (s *Scheduler) refreshAdmission(id region.InstanceID) {
	s.replacer.observeGate(s.plan.GetServiceID(id))
	if !id.IsReplacement() {
		s.refreshCandidate(id)
		if s.preparer != nil {
			s.refreshPreparationCandidate(id)
		}
	}
}
