package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// replacer decides which replacements exist, and when they start.
type replacer struct {
	lostCounts []int32 // by service: its declared instances that are lost
	tracked    map[region.InstanceID]trackedReplacement
	timers     clock.Queue[region.ServiceID] // when a service becomes outdated by time alone

	blockages blockages

	// These are by service.
	hasLeftHost   bitset.BitSet // after tryLeaveHost, its placements first try the hosts whose dependencies are ready
	outdated      bitset.BitSet // its need must be judged again
	short         bitset.BitSet // it lacks replacements, and the next round of placement tries it
	waiting       bitset.BitSet // it has replacements to grant
	needs         map[region.ServiceID]replacementNeed
	recountTimes  map[region.ServiceID]clock.Instant // of scheduleRecount
	stalledCounts map[region.ServiceID]stalledCount  // of large services

	nextRoundTime clock.Instant
	hosts         *hostIndex          // nil until the first round of placement
	nextPosition  uint                // in hosts, where the rotation of placements continues
	surges        []region.Milliwatts // the result of sumTimelySurges; nil until a batch needs it
	trial         *ledger.Trial
	commands      ledger.ReplacementCommands // of the batch that is being filled
}

// trackedReplacement holds the timers of the latest attempt.
type trackedReplacement struct {
	machine                 region.MachineID
	record                  ledger.Instance
	startTime               clock.Instant
	overdueTime, backoffEnd clock.Instant
	localWaitEnd            clock.Instant // 0 until only a dependency on its host keeps it from starting
	evictionTime            clock.Instant // 0 until it conflicts with the plan
	retirementTime          clock.Instant // 0 unless it has failed attempts and is not needed
	// mayConflict spares the search of FindConflict, which a large service would repeat for each replacement at each change.
	mayConflict bool
}

func (t trackedReplacement) isOverdue(now clock.Instant) bool {
	return t.record.Phase == region.PhaseStarting && now >= t.overdueTime
}

// replacementNeed is what a service with lost instances or with replacements requires of the leader.
type replacementNeed struct {
	missingCount int                 // of the replacements that min_ready requires and that do not exist
	pending      []region.InstanceID // idle ones that min_ready requires
	// retryTime follows a round that could not place them all.
	retryTime  clock.Instant
	retryDelay time.Duration
}

func newReplacer(state *ledger.State) replacer {
	return replacer{
		lostCounts: make([]int32, len(state.Plan().Services)), tracked: map[region.InstanceID]trackedReplacement{},
		needs: map[region.ServiceID]replacementNeed{}, recountTimes: map[region.ServiceID]clock.Instant{}, trial: state.NewTrial(),
		stalledCounts: map[region.ServiceID]stalledCount{},
	}
}

// observeAllReplacements catches up without a list of changes.
func (s *Scheduler) observeAllReplacements(now clock.Instant) {
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(s.replacer.tracked)), s.state.ListReplacements()) {
		s.observeReplacement(now, id)
	}
}

// observeGate takes a change of what a gate rests on.
func (r *replacer) observeGate(service region.ServiceID) {
	if _, hasNeed := r.needs[service]; hasNeed {
		r.outdated.Set(uint(service))
	}
}

// observeReplacement catches up with the ledger's record of a replacement.
func (s *Scheduler) observeReplacement(now clock.Instant, id region.InstanceID) {
	r, service := &s.replacer, s.plan.GetServiceID(id)
	r.outdated.Set(uint(service))
	record, exists := s.state.GetInstance(id), s.state.HasReplacement(id)
	tracked, wasTracked := r.tracked[id]
	s.observeReplacementAdmission(now, id)
	s.services[service].addReplacementStarts(countChange(tracked.record.Phase == region.PhaseStarting, exists && record.Phase == region.PhaseStarting))
	if tracked.record.Phase.IsOpen() && !record.Phase.IsOpen() {
		s.unparkOriginals(id)
	}
	s.observeStability(now, id, record, exists && record.Phase.IsReady() && s.state.ReadySet().IsConfirmed(s.state.GetPlacement(id).Machine))
	if wasTracked {
		r.blockages.observeMachine(tracked.machine, true)
	}
	if !exists {
		delete(r.tracked, id)
		return
	}
	tracked.machine = s.state.GetPlacement(id).Machine
	r.blockages.observeMachine(tracked.machine, true)
	if tracked.record.Phase == region.PhaseStarting && record.Phase != region.PhaseStarting {
		s.unparkMachine(s.state.GetPlacement(id).Machine) // it has freed one of max_starts
	}
	if record.Phase == region.PhaseStarting && record.Generation != tracked.record.Generation {
		tracked.startTime, tracked.overdueTime, tracked.localWaitEnd = now, now.Add(s.GetOverdueDelay(service)), 0
		r.timers.Push(tracked.overdueTime, service)
	}
	if record.Failures > tracked.record.Failures {
		tracked.backoffEnd = now.Add(s.drawBackoff(id, record))
		r.timers.Push(tracked.backoffEnd, service)
	} else if record.Failures == 0 {
		tracked.backoffEnd = 0
	}
	_, hasConflict := s.state.FindConflict(s.plan, id)
	tracked.record, tracked.mayConflict = record, hasConflict || s.plan.Services[service].Replace == manifest.ReplaceNever
	r.tracked[id] = tracked
}

// unparkOriginals wakes what a replacement has kept from running twice. One whose original is removed may stand for any instance.
func (s *Scheduler) unparkOriginals(id region.InstanceID) {
	originals := []region.InstanceID{id.Original()}
	if s.plan.Instances[id.Original()].IsRemoved {
		originals = s.plan.GetService(id.Original()).Instances
	}
	for _, original := range originals {
		s.unparkMachine(s.plan.Instances[original].Machine)
	}
}

func (s *Scheduler) observeReplacements(now clock.Instant, changes *ledger.Changes) {
	s.callerRounds.observe(changes)
	for _, id := range changes.Replacements {
		s.observeReplacement(now, id)
	}
	// A ready sibling permits a replacement, and a ready service retires those that fail.
	for _, service := range changes.Services {
		if _, hasNeed := s.replacer.needs[service]; hasNeed || s.replacer.lostCounts[service] > 0 {
			s.replacer.outdated.Set(uint(service))
		}
	}
	if changes.TermStarted || changes.ModeChanged { // the commands of an earlier leader may have been lost in flight
		for service := range s.replacer.needs {
			s.replacer.outdated.Set(uint(service))
		}
	}
}

func (s *Scheduler) judgeReplacementLoss(now clock.Instant, id region.InstanceID) lossCause {
	tracked := s.replacer.tracked[id]
	if tracked.record.IsHeld() { // unless its original is held too, the operator has stopped its machine
		return lostWithMachine
	}
	if tracked.mayConflict {
		if _, hasConflict := s.state.FindConflict(s.plan, id); hasConflict {
			return lostByBlockage
		}
	}
	return s.judgeLoss(s.plan.GetServiceID(id), s.state.GetPlacement(id).Machine, tracked.record, tracked.isOverdue(now))
}

// decideReplacements adds the retirements and creations that are due.
func (s *Scheduler) decideReplacements(now clock.Instant) {
	r := &s.replacer
	r.commands, r.surges = ledger.ReplacementCommands{}, nil
	for r.timers.GetDeadline() <= now {
		service := r.timers.Pop()
		r.outdated.Set(uint(service))
		for _, id := range s.state.ListServiceReplacements(service) {
			r.blockages.observeMachine(r.tracked[id].machine, true) // it may have become overdue
			if r.tracked[id].isOverdue(now) {
				s.unparkMachine(r.tracked[id].machine)
				s.needsPass = true
			}
		}
	}
	s.refreshBlockages(now)
	for service := range r.outdated.EachSet() {
		s.judgeNeed(now, region.ServiceID(service))
	}
	r.outdated.ClearAll()
	// A placement waits for the retirements, which free slots and IDs.
	if now >= r.nextRoundTime && r.short.Any() && len(r.commands.Retirements) == 0 {
		s.placeReplacements(now)
	}
	s.addCallers(now)
}

// judgeNeed keeps the fewest replacements that bring a service to min_ready, and retires the other idle ones.
func (s *Scheduler) judgeNeed(now clock.Instant, serviceID region.ServiceID) {
	r, service, ids := &s.replacer, &s.plan.Services[serviceID], s.state.ListServiceReplacements(serviceID)
	if slices.ContainsFunc(ids, func(id region.InstanceID) bool { return r.tracked[id].mayConflict }) {
		s.evictReplacements(now, serviceID)
	}
	if service.Type == manifest.TypeGated {
		s.judgeCallerNeed(serviceID)
		return
	}
	current := replacementNeed{missingCount: s.countMissingInstances(now, serviceID), retryTime: r.needs[serviceID].retryTime, retryDelay: r.needs[serviceID].retryDelay}
	var idle, failing, unneeded []region.InstanceID
	for _, id := range ids {
		switch phase, cause := r.tracked[id].record.Phase, s.judgeReplacementLoss(now, id); {
		case phase != region.PhaseIdle:
			if cause == notLost && !s.plan.Instances[id.Original()].IsRemoved && !s.displacesOriginal(id) {
				current.missingCount--
			} else if s.blocksSibling(id) {
				current.missingCount++
			}
		case !s.state.CanRetire(id):
		case cause == lostByFailure && s.awaitsSlot(id):
			s.scheduleRecount(now, serviceID)
		case !s.isStillPossible(id):
			unneeded = append(unneeded, id)
		case cause == lostByFailure:
			failing = append(failing, id)
		default:
			idle = append(idle, id)
		}
	}
	keptCount := min(len(idle), max(0, current.missingCount))
	current.pending, current.missingCount, unneeded = idle[:keptCount], current.missingCount-keptCount, append(unneeded, idle[keptCount:]...)
	// Those that fail are kept while they limit further replacements, and tried again while nothing else can serve.
	if current.missingCount > 0 {
		current.pending = slices.Concat(current.pending, failing)
	} else if s.state.ReadySet().IsServiceReady(serviceID) {
		unneeded = append(unneeded, failing...)
	}
	r.commands.Retirements = append(r.commands.Retirements, s.listDueRetirements(now, ids, unneeded)...)
	isShort := current.missingCount > 0 && r.lostCounts[serviceID] > 0 && service.Admission == plan.Admitted && !s.state.IsStandby() && !s.isUntimed
	r.short.SetTo(uint(serviceID), isShort && now >= current.retryTime)
	r.waiting.SetTo(uint(serviceID), len(current.pending) > 0)
	s.softEdges.setPendingReplacements(serviceID, current.pending)
	s.needsPass = s.needsPass || len(current.pending) > 0
	r.needs[serviceID] = current
	if current.missingCount <= 0 && len(ids) == 0 {
		delete(r.needs, serviceID)
	}
}

// hasHardDependencies reports whether those with region scope are ready.
func (s *trackedState) hasHardDependencies(service region.ServiceID) bool {
	return !slices.ContainsFunc(s.plan.Services[service].Dependencies, func(id plan.EdgeID) bool {
		edge := s.plan.Edges[id]
		return !edge.Soft && !edge.MachineScope && !s.state.ReadySet().IsServiceReady(edge.To)
	})
}

// displacesOriginal reports whether a replacement keeps an original from starting that is no longer lost, so the two count once.
func (s *trackedState) displacesOriginal(id region.InstanceID) bool {
	return s.plan.GetService(id.Original()).Replace == manifest.ReplaceAfterFence && s.instances[id.Original()].loss == notLost
}

// isStillPossible reports whether an idle replacement may yet be granted where it is.
func (s *trackedState) isStillPossible(id region.InstanceID) bool {
	// A machine that is merely unheard after a failover keeps its replacement.
	return s.state.ReadySet().IsConfirmed(s.state.GetPlacement(id).Machine) && s.state.IsAdmissible(id) && s.instances[id.Original()].loss != notLost
}

// chooseReplacements begins a pass. Replacements go first because they are few, and min_ready needs each.
func (s *Scheduler) chooseReplacements(now clock.Instant) {
	r := &s.replacer
	for service := range r.waiting.EachSet() {
		if !s.services[service].isGateOpen {
			continue
		}
		for _, id := range r.needs[region.ServiceID(service)].pending {
			if now >= r.tracked[id].backoffEnd && !s.hasFullWindow(region.ServiceID(service)) {
				s.tryReplacement(now, id)
			}
		}
	}
}

func (s *Scheduler) tryReplacement(now clock.Instant, id region.InstanceID) {
	r := &s.replacer
	switch rejection := s.checkStart(id); rejection.Reason {
	case ledger.ReasonNone:
		r.trial.Charge(id)
		s.services[s.plan.GetServiceID(id)].addReplacementStarts(+1) // until the end of the pass
		r.commands.Grants = append(r.commands.Grants, id)
	case ledger.ReasonGeneration:
		s.retries.hasAwaitingReplacement = true
	case ledger.ReasonNotAdmitted:
		if s.limitsReplacements(id) || s.awaitsAdmission(id) {
			s.scheduleRecount(now, s.plan.GetServiceID(id))
		} else {
			r.commands.Retirements = append(r.commands.Retirements, id)
		}
	case ledger.ReasonLocalDependency, ledger.ReasonMachineLimit:
		leavesHost := s.isHostBlocked(now, s.state.GetPlacement(id).Machine, s.plan.GetServiceID(id)) || s.tryLeaveHost(now, id)
		if leavesHost {
			r.commands.Retirements = append(r.commands.Retirements, id)
		}
	case ledger.ReasonBudget:
		if s.getAttainableHeadroom(now, s.plan.GetServiceID(id), rejection.Domain) >= s.plan.GetService(id.Original()).StartWatts {
			s.candidates.closeDomain(rejection.Domain) // or smaller starts would take each watt as it returns
		} else {
			r.commands.Retirements = append(r.commands.Retirements, id) // it may fit elsewhere
		}
	}
}

func (r *replacer) getDeadline() clock.Instant {
	if r.outdated.Any() || r.blockages.outdated.Any() {
		return 0
	}
	if r.short.Any() {
		return min(r.timers.GetDeadline(), r.nextRoundTime)
	}
	return r.timers.GetDeadline()
}
