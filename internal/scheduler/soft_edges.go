package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// softWait is one service's wait for its soft dependencies.
type softWait struct {
	confirmedCount  int32 // instances on confirmed machines
	unfinishedCount int32
	replacements    []region.InstanceID // idle ones that min_ready needs
	localEdges      []plan.EdgeID       // its soft edges with machine scope
	// isWaiting means that, of the dependencies with service scope, only soft ones are missing.
	isWaiting bool
	mayBeDue  bool // it is outdated by a change that may make a waiver due
	// deadline is clock.Never until, while waiting, one instance lacks no hard dependency.
	deadline clock.Instant
	// checkTime is when the clock of a target may next end the wait before deadline.
	checkTime clock.Instant
}

// softEdges proposes a waiver when a soft dependency has failed or soft_timeout has passed.
type softEdges struct {
	state *ledger.State
	plan  *plan.Plan
	speed clock.Speed

	waits             []softWait
	clocks            softClocks
	deadlines         clock.Queue[region.ServiceID]
	localDueTimes     []clock.Instant // by edge: a lower bound of when hasLocalTimeoutPassed holds
	hasLocalDependent []bool
	outdated          []region.ServiceID // isWaiting may have changed
	isOutdated        []bool
	unchecked         *bitset.BitSet // by service: a waiver may be due
	hasUnchecked      bool
}

func newSoftEdges(state *ledger.State, speed clock.Speed) *softEdges {
	compiled := state.Plan()
	e := &softEdges{
		state:             state,
		plan:              compiled,
		speed:             speed,
		waits:             make([]softWait, len(compiled.Services)),
		clocks:            newSoftClocks(state),
		localDueTimes:     slices.Repeat([]clock.Instant{clock.Never}, len(compiled.Edges)),
		hasLocalDependent: make([]bool, len(compiled.Services)),
		isOutdated:        make([]bool, len(compiled.Services)),
		unchecked:         bitset.New(uint(len(compiled.Services))),
	}
	for id := range e.waits {
		e.waits[id] = softWait{deadline: clock.Never}
	}
	for id, edge := range compiled.Edges {
		if edge.MachineScope {
			e.hasLocalDependent[edge.To] = true
		}
		if edge.MachineScope && edge.Soft {
			e.waits[edge.From].localEdges = append(e.waits[edge.From].localEdges, plan.EdgeID(id))
		}
	}
	return e
}

func (e *softEdges) markOutdated(service region.ServiceID) {
	e.waits[service].mayBeDue = true
	e.markRelieved(service)
}

// markRelieved is markOutdated for a change that makes no waiver due. A check of all edges after each
// soft dependency that becomes ready would cost the square of their number.
func (e *softEdges) markRelieved(service region.ServiceID) {
	if !e.isOutdated[service] {
		e.isOutdated[service] = true
		e.outdated = append(e.outdated, service)
	}
}

func (e *softEdges) markUnchecked(service region.ServiceID) {
	e.unchecked.Set(uint(service))
	e.hasUnchecked = true
}

// markWaitingUnchecked follows a change of the observed edges, which may close a cycle.
func (e *softEdges) markWaitingUnchecked() {
	for id := range region.ServiceID(len(e.waits)) {
		if e.waits[id].isWaiting {
			e.markUnchecked(id)
		}
	}
}

func (e *softEdges) move(service region.ServiceID, from, to condition) {
	wait := &e.waits[service]
	hadWork := wait.hasWork()
	wait.confirmedCount += countChange(from.isConfirmed, to.isConfirmed)
	wait.unfinishedCount += countChange(from.isUnfinished(), to.isUnfinished())
	if hadWork != wait.hasWork() {
		e.markOutdated(service)
	}
}

func (w *softWait) hasWork() bool {
	return w.unfinishedCount > 0 || len(w.replacements) > 0
}

func (w *softWait) mayStartTimer() bool {
	return w.isWaiting && (w.deadline == clock.Never || len(w.localEdges) > 0)
}

// setPendingReplacements lets replacements start the soft_timeout of a service that has no other instance to do so.
func (e *softEdges) setPendingReplacements(service region.ServiceID, ids []region.InstanceID) {
	if wait := &e.waits[service]; len(wait.replacements)+len(ids) > 0 {
		wait.replacements = ids
		e.markOutdated(service)
	}
}

func (e *softEdges) observe(now clock.Instant, changes *ledger.Changes) {
	if e.clocks.recovery != e.state.RecoveryStart() {
		e.stopTimers()
		for _, service := range e.plan.Order {
			e.markOutdated(service)
		}
	}
	e.clocks.observe(e.state, changes)
	for _, target := range changes.Services {
		for _, id := range e.plan.Services[target].Dependents {
			if edge := e.plan.Edges[id]; edge.Soft && !edge.MachineScope && e.state.ReadySet().IsServiceReady(target) {
				e.markRelieved(edge.From)
			} else {
				e.markOutdated(edge.From)
			}
		}
	}
	for _, edge := range changes.Waivers {
		e.localDueTimes[edge] = 0 // the last check skipped the machines on which it was waived
		e.markOutdated(e.plan.Edges[edge].From)
	}
	if changes.TermStarted {
		// An earlier leader's waivers may have been lost in flight.
		for _, service := range e.plan.Order {
			e.markUnchecked(service)
		}
	}
	for _, id := range changes.Records {
		if placement := e.plan.Instances[id]; e.hasLocalDependent[placement.Service] && e.mayStartTimer(placement) {
			for _, neighbor := range e.plan.Machines[placement.Machine].Instances {
				e.observeInstance(now, neighbor)
			}
			for _, neighbor := range e.state.ListHostedReplacements(placement.Machine) {
				e.observeInstance(now, neighbor)
			}
		}
	}
}

// mayStartTimer spares a machine with many instances the visit of each, if no dependent of placement may start a timer.
func (e *softEdges) mayStartTimer(placement plan.Instance) bool {
	dependents := e.plan.Services[placement.Service].Dependents
	return len(dependents) > len(e.plan.Machines[placement.Machine].Instances) || slices.ContainsFunc(dependents, func(edge plan.EdgeID) bool {
		return e.waits[e.plan.Edges[edge].From].mayStartTimer()
	})
}

// isInstanceWaiting reports whether an idle instance lacks neither its machine nor a hard dependency, and no hold bars it.
func (e *softEdges) isInstanceWaiting(id region.InstanceID) bool {
	record, placement, ready := e.state.GetInstance(id), e.state.GetPlacement(id), e.state.ReadySet()
	return (!id.IsReplacement() || e.state.HasReplacement(id)) && record.Phase == region.PhaseIdle && !record.HasGrantHold() &&
		ready.IsConfirmed(placement.Machine) && ready.IsGateOpen(placement)
}

// observeInstance starts its service's soft_timeout if only soft dependencies hold an instance back.
func (e *softEdges) observeInstance(now clock.Instant, id region.InstanceID) {
	placement := e.state.GetPlacement(id)
	wait, service := &e.waits[placement.Service], &e.plan.Services[placement.Service]
	if !wait.mayStartTimer() || !e.isInstanceWaiting(id) {
		return
	}
	for _, edge := range wait.localEdges {
		e.scheduleLocalCheck(now, edge, e.joinLocalClock(now, e.plan.Edges[edge], placement.Machine))
	}
	if wait.deadline != clock.Never {
		return
	}
	wait.deadline = now.Add(e.speed.ToClock(service.SoftTimeout))
	e.deadlines.Push(wait.deadline, placement.Service)
	// A follower lists no waivers, and must have the same clocks when it takes over.
	for _, edge := range service.Dependencies {
		e.joinClock(now, e.plan.Edges[edge])
	}
	e.markUnchecked(placement.Service)
}

func (e *softEdges) observeInstances(now clock.Instant, wait *softWait, ids []region.InstanceID) {
	for _, id := range ids {
		if !wait.mayStartTimer() {
			return
		}
		e.observeInstance(now, id)
	}
}

func (e *softEdges) updateTimers(now clock.Instant) {
	for _, service := range e.outdated {
		e.isOutdated[service] = false
		wait, isWaiting := &e.waits[service], e.waits[service].hasWork() && lacksOnlySoftDependencies(e.state, service)
		if isWaiting && (wait.mayBeDue || !wait.isWaiting) {
			e.markUnchecked(service)
		}
		wait.mayBeDue = false
		if isWaiting != wait.isWaiting {
			wait.isWaiting, wait.deadline = isWaiting, clock.Never
			e.observeInstances(now, wait, e.plan.Services[service].Instances)
		}
		e.observeInstances(now, wait, wait.replacements)
	}
	e.outdated = e.outdated[:0]
	for e.deadlines.GetDeadline() <= now {
		e.markUnchecked(e.deadlines.Pop())
	}
}

func (e *softEdges) stopTimers() {
	for id := range e.waits {
		e.waits[id].isWaiting, e.waits[id].deadline = false, clock.Never
	}
}

func lacksOnlySoftDependencies(state *ledger.State, service region.ServiceID) bool {
	compiled := state.Plan()
	if state.IsPaused() || state.IsLeftToScheduler(&compiled.Services[service]) { // no soft dependency has a chance to start
		return false
	}
	ready, dependencies := state.ReadySet(), compiled.Services[service].Dependencies
	isMissingHard := func(id plan.EdgeID) bool {
		edge := compiled.Edges[id]
		return !edge.Soft && !edge.MachineScope && !ready.IsServiceReady(edge.To)
	}
	isMissingSoft := func(id plan.EdgeID) bool {
		return compiled.Edges[id].Soft && state.HasCause(ledger.Waiver{Edge: id, Cause: ledger.WaivedByTimeout})
	}
	return slices.ContainsFunc(dependencies, isMissingSoft) && !slices.ContainsFunc(dependencies, isMissingHard)
}

func (e *softEdges) getDeadline() clock.Instant { return e.deadlines.GetDeadline() }

func (e *softEdges) listDueWaivers(now clock.Instant, progress *progressSearch) (waivers []ledger.Waiver, localWaivers []ledger.LocalWaiver) {
	if !e.hasUnchecked {
		return nil, nil
	}
	for service := range e.unchecked.EachSet() {
		if !e.waits[service].isWaiting {
			continue
		}
		for _, edge := range e.plan.Services[service].Dependencies {
			waiver := ledger.Waiver{Edge: edge, Cause: ledger.WaivedByFailure}
			switch {
			case progress.scheduler.isDeadlocked(edge, waivers):
				waiver.Cause = ledger.WaivedByCycle
			case !e.hasTimeoutPassed(now, edge, progress):
			case e.plan.Edges[edge].MachineScope && e.state.HasRules(ledger.Version3):
				localWaivers = append(localWaivers, ledger.LocalWaiver{Edge: edge, Machines: e.listTimedOutMachines(now, edge)})
			default:
				waiver.Cause = ledger.WaivedByTimeout
			}
			if e.state.AcceptsWaiver(waiver) {
				waivers = append(waivers, waiver)
			}
		}
	}
	e.unchecked.ClearAll()
	e.hasUnchecked = false
	return waivers, localWaivers
}

// hasTimeoutPassed reports whether its own deadline or the clock of an edge's target ends the dependent's wait. If that may
// happen later, it schedules another check.
func (e *softEdges) hasTimeoutPassed(now clock.Instant, id plan.EdgeID, progress *progressSearch) bool {
	edge := e.plan.Edges[id]
	wait := &e.waits[edge.From]
	if wait.deadline == clock.Never || e.state.IsWaivedEverywhere(id) || edge.MachineScope && !e.hasLocalTimeoutPassed(now, id) {
		return false
	}
	if now >= wait.deadline {
		return true
	}
	checkTime := now
	if !edge.MachineScope {
		checkTime = e.joinClock(now, edge)
	}
	if now >= checkTime {
		if !progress.hasTimelyStart(edge.To) {
			return true
		}
		checkTime = now.Add(e.speed.ToClock(progressCheckInterval))
	}
	if checkTime < wait.deadline && (wait.checkTime <= now || checkTime < wait.checkTime) {
		wait.checkTime = checkTime
		e.deadlines.Push(checkTime, edge.From)
	}
	return false
}
