// Package truth models what follows from a scenario's true dependencies, capacities and watts. Simulations and
// drills share it. It is deterministic, does no I/O, and takes clock time as an argument.
package truth

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	exitDelay      = 10 * time.Second
	lookupInterval = 5 * time.Second
	// maxFutileAttempts is how many attempts of an instance may fail in a row before its starts are no progress.
	maxFutileAttempts = 8
)

// EffectKind says what the caller of Starts.PopEffect must do.
type EffectKind uint8

// The kinds of Effect.
const (
	FinishStart   EffectKind = iota + 1 // the start of Instance has done its work
	FailStart                           // the process of Instance exits with an error
	SendLookup                          // Instance asks its agent for Service
	BeginCollapse                       // of Service
	EndCollapse                         // of Service
)

// Effect is a result of the model.
type Effect struct {
	Kind        EffectKind
	Instance    region.InstanceID
	Service     region.ServiceID
	FailsProbes bool // the collapse makes the instances of Service fail their probes
}

// Starts decides when the starts end of services that have an undeclared dependency, or one with a capacity.
// Before each other call, the caller must pop the effects that are due. It is not safe for concurrent use.
//
// All starts of one service progress at one rate, so each service has a clock of the work done, and a queue of the
// readings at which its starts finish. A change of rate then costs the same for 1 and for 100,000 starts.
type Starts struct {
	actual   *scenario.Scenario
	speed    clock.Speed
	services []*service
	attempts region.InstanceTable[attempt]
	now      clock.Instant

	clocks      clockHeap // the services with starts that have work left
	timers      clock.Queue[timer]
	lookups     []dueLookup // in time order, since the interval is constant
	refreshTime clock.Instant
	nextRefresh clock.Instant // the earliest refreshTime of a later change
	effects     []Effect
	// progressTime is the last time at which a slowed or resumed start was known to progress.
	progressTime clock.Instant
}

type service struct {
	id                      region.ServiceID
	minReady, instanceCount int
	loweredMinReady         int  // 0 unless an operator has stated one, which stays true under any plan
	readyCount              int  // includes instances that fail probes only because of a collapse
	isAvailable             bool // it has min_ready instances that pass their probes
	capacity                *capacity

	dependencies  []scenario.Dependency // the undeclared ones
	capacities    []*capacity           // those that its starts load
	waiters       []*service            // with BehaviorWait for this service
	startingCount int
	workClock
}

type attempt struct {
	number      uint32 // counts launches, so that no timer of an earlier one applies
	futileCount uint8
	isStarting  bool
	hasWork     bool // it is in the queue of its service
	isLookingUp bool // it is in Starts.lookups
}

// attemptKey names one attempt.
type attemptKey struct {
	instance region.InstanceID
	number   uint32
}

type dueLookup struct {
	attemptKey
	time        clock.Instant
	service     *service
	hungTargets []region.ServiceID
}

// timer fails an attempt or, if capacity is set, begins or ends a collapse.
type timer struct {
	attemptKey
	capacity *capacity
}

// NewStarts returns nil if actual has neither dependencies nor capacities.
func NewStarts(compiled *plan.Plan, actual *scenario.Scenario, speed clock.Speed) *Starts {
	if !actual.AffectsStarts() {
		return nil
	}
	s := &Starts{actual: actual, speed: speed, refreshTime: clock.Never}
	s.FollowPlan(0, compiled)
	return s
}

// FollowPlan continues under the hard edges, instance counts and min_ready of another plan.
func (s *Starts) FollowPlan(now clock.Instant, next *plan.Plan) {
	s.now = max(s.now, now)
	s.attempts.Extend(len(next.Instances))
	for id := len(s.services); id < len(next.Services); id++ {
		s.services = append(s.services, &service{id: region.ServiceID(id), workClock: workClock{heapIndex: notInHeap}})
	}
	for _, row := range s.actual.Capacities {
		limited := s.services[row.Service]
		if limited.capacity == nil {
			limited.capacity = &capacity{Capacity: row, service: limited, rate: 1, changeTime: clock.Never}
		}
		limited.capacity.load = 0
	}
	hardEdges := map[[2]region.ServiceID]bool{}
	for id, current := range s.services {
		current.minReady, current.instanceCount = next.Services[id].MinReady, len(next.Services[id].Instances)
		current.dependencies, current.capacities, current.waiters = nil, nil, nil
		for _, edgeID := range next.Services[id].Dependencies {
			if edge := next.Edges[edgeID]; !edge.Soft {
				hardEdges[[2]region.ServiceID{current.id, edge.To}] = true
				current.addLoad(s.services[edge.To].capacity)
			}
		}
	}
	for _, row := range s.actual.Dependencies {
		if !hardEdges[[2]region.ServiceID{row.Service, row.Target}] {
			s.services[row.Service].addDependency(row, s.services[row.Target])
		}
	}
	for _, current := range s.services {
		s.updateService(current)
	}
	for _, current := range slices.Clone(s.clocks) {
		s.updateWait(current)
	}
}

func (s *service) addDependency(row scenario.Dependency, target *service) {
	s.dependencies = append(s.dependencies, row)
	if row.Behavior != scenario.BehaviorNone {
		s.addLoad(target.capacity)
	}
	if row.Behavior == scenario.BehaviorWait {
		target.waiters = append(target.waiters, s)
	}
}

// addLoad makes the starts of s load loaded, which may be nil.
func (s *service) addLoad(loaded *capacity) {
	if loaded != nil && !slices.Contains(s.capacities, loaded) {
		s.capacities = append(s.capacities, loaded)
		loaded.load += s.startingCount
	}
}

// LowerMinReady takes an operator's statement that the dependents of a service work with count instances of it.
func (s *Starts) LowerMinReady(now clock.Instant, id region.ServiceID, count int) {
	s.now, s.services[id].loweredMinReady = max(s.now, now), min(cmp.Or(s.services[id].loweredMinReady, count), count)
	s.updateService(s.services[id])
}

// AddReady changes the number of instances of a service that are ready, or would be without its collapse.
func (s *Starts) AddReady(now clock.Instant, id region.ServiceID, change int) {
	s.now = max(s.now, now)
	s.services[id].readyCount += change
	s.updateService(s.services[id])
}

// updateService follows a change of the instances or the collapse of a service.
func (s *Starts) updateService(changed *service) {
	isAvailable := changed.readyCount >= changed.minReady || changed.loweredMinReady > 0 && changed.readyCount >= changed.loweredMinReady
	if limit := changed.capacity; limit != nil {
		limit.hasServed = limit.hasServed || isAvailable
		isAvailable = isAvailable && (!limit.isCollapsed || !limit.FailsProbes)
		s.updateCapacity(limit)
	}
	if isAvailable != changed.isAvailable {
		changed.isAvailable = isAvailable
		for _, waiter := range changed.waiters {
			s.updateWait(waiter)
		}
	}
}

// Launch begins a start whose work takes duration at full rate, in clock time. If it returns false the model does
// not affect this start, and the caller times it. Otherwise it ends by FinishStart or FailStart, or never.
func (s *Starts) Launch(now clock.Instant, instance region.InstanceID, id region.ServiceID, duration time.Duration) (isModelled bool) {
	s.EndStart(now, instance, id, false)
	launched, state := s.services[id], s.attempts.Get(instance)
	state.number++
	state.isStarting = true
	s.addStarts(launched, +1)
	if len(launched.dependencies)+len(launched.capacities) == 0 {
		return false
	}
	key, exits, hangs := attemptKey{instance, state.number}, false, false
	var hungTargets []region.ServiceID
	for _, row := range launched.dependencies {
		isMissing := !s.services[row.Target].isAvailable
		exits, hangs = exits || isMissing && row.Behavior == scenario.BehaviorExit, hangs || isMissing && row.Behavior == scenario.BehaviorHang
		if row.SendsLookups {
			s.effects = append(s.effects, Effect{Kind: SendLookup, Instance: instance, Service: row.Target})
			if isMissing && row.Behavior == scenario.BehaviorHang {
				hungTargets = append(hungTargets, row.Target)
			}
		}
	}
	if exits {
		s.timers.Push(s.now.Add(min(duration, s.speed.ToClock(exitDelay))), timer{attemptKey: key})
	} else if !hangs && duration != scenario.Never {
		s.addWork(launched, key, duration)
	}
	if len(hungTargets) > 0 || s.isWaiting(launched) {
		s.queueLookup(dueLookup{attemptKey: key, service: launched, hungTargets: hungTargets})
	}
	return true
}

// EndStart says that instance is no longer starting, for any cause. It may be called for one that was not.
func (s *Starts) EndStart(now clock.Instant, instance region.InstanceID, id region.ServiceID, isReady bool) {
	s.now = max(s.now, now)
	state, ended := s.attempts.Get(instance), s.services[id]
	if !state.isStarting {
		return
	}
	if state.hasWork {
		s.removeWork(ended, state)
		if ended.rate > 0 {
			state.futileCount = min(state.futileCount+1, maxFutileAttempts)
		}
	}
	if isReady {
		state.futileCount = 0
	}
	state.isStarting, state.isLookingUp = false, false
	s.addStarts(ended, -1)
}

func (s *Starts) addStarts(changed *service, change int) {
	changed.startingCount += change
	for _, loaded := range changed.capacities {
		loaded.load += change
		s.updateCapacity(loaded)
	}
}

func (s *Starts) isStarting(key attemptKey) bool {
	state := s.attempts.Get(key.instance)
	return state.number == key.number && state.isStarting
}

func (s *Starts) isWaiting(dependent *service) bool {
	return slices.ContainsFunc(dependent.dependencies, s.causesWait)
}

func (s *Starts) causesWait(row scenario.Dependency) bool {
	return row.Behavior == scenario.BehaviorWait && !s.services[row.Target].isAvailable
}

// updateWait stops or resumes the starts of a service, whose lookups begin again with a wait.
func (s *Starts) updateWait(dependent *service) {
	wasWaiting := dependent.rate == 0
	s.setRate(dependent, s.computeRate(dependent))
	if !wasWaiting && dependent.rate == 0 {
		for key := range dependent.work.ListValues() {
			if s.isStarting(key) && !s.attempts.Get(key.instance).isLookingUp {
				s.queueLookup(dueLookup{attemptKey: key, service: dependent})
			}
		}
	}
}

func (s *Starts) queueLookup(due dueLookup) {
	due.time, s.attempts.Get(due.instance).isLookingUp = s.now.Add(s.speed.ToClock(lookupInterval)), true
	s.lookups = append(s.lookups, due)
}

func (s *Starts) repeatLookups(due dueLookup) {
	if !s.isStarting(due.attemptKey) {
		return
	}
	for _, row := range due.service.dependencies {
		if row.SendsLookups && (s.causesWait(row) || slices.Contains(due.hungTargets, row.Target)) {
			s.effects = append(s.effects, Effect{Kind: SendLookup, Instance: due.instance, Service: row.Target})
		}
	}
	s.attempts.Get(due.instance).isLookingUp = false
	if len(due.hungTargets) > 0 || s.isWaiting(due.service) {
		s.queueLookup(due)
	}
}

// GetDeadline returns the time at which PopEffect next has work, or clock.Never.
func (s *Starts) GetDeadline() clock.Instant {
	if len(s.effects) > 0 {
		return s.now
	}
	deadline := min(s.refreshTime, s.timers.GetDeadline(), s.clocks.getDeadline())
	if len(s.lookups) > 0 {
		deadline = min(deadline, s.lookups[0].time)
	}
	return deadline
}

// PopEffect returns the next effect that is due by now. The caller may call any method before the next PopEffect.
func (s *Starts) PopEffect(now clock.Instant) (effect Effect, exists bool) {
	for len(s.effects) == 0 {
		deadline := s.GetDeadline()
		if deadline > now {
			return Effect{}, false
		}
		s.now = max(s.now, deadline)
		switch deadline {
		case s.clocks.getDeadline():
			s.finishWork(s.clocks[0])
		case s.timers.GetDeadline():
			s.expireTimer(deadline, s.timers.Pop())
		case s.refreshTime:
			s.refreshRates()
		default:
			due := s.lookups[0]
			s.lookups = s.lookups[1:]
			s.repeatLookups(due)
		}
	}
	effect = s.effects[0]
	if len(s.effects) == 1 {
		s.effects = s.effects[:0] // keeps the memory
	} else {
		s.effects = s.effects[1:]
	}
	return effect, true
}

func (s *Starts) expireTimer(deadline clock.Instant, expired timer) {
	if expired.capacity == nil && s.isStarting(expired.attemptKey) {
		s.effects = append(s.effects, Effect{Kind: FailStart, Instance: expired.instance})
	} else if expired.capacity != nil && expired.capacity.changeTime == deadline {
		s.toggleCollapse(expired.capacity)
	}
}

// GetProgressTime returns the last time up to now at which a start did work that the scenario's durations do not
// foresee, so that the run has not stalled. It visits the services that are starting.
func (s *Starts) GetProgressTime(now clock.Instant) clock.Instant {
	if slices.ContainsFunc(s.clocks, func(starting *service) bool { return starting.rate > 0 && starting.viableCount > 0 }) {
		s.progressTime = now
	}
	return s.progressTime
}
