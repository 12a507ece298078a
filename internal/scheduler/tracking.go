package scheduler

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// trackedState is the ledger's state with the totals that the scheduler derives from it. It decides nothing.
type trackedState struct {
	state     *ledger.State
	plan      *plan.Plan
	speed     clock.Speed
	isUntimed bool

	disabledInferences ledger.Inferences // as in Config

	instances    []trackedInstance
	services     []trackedService
	groups       []region.ServiceID // the services with start_together
	shares       *shares
	bottleneck   bottleneck
	planDemands  planDemands
	overdueTimes overdueTimers
	idleCount    int // instances on confirmed machines
	warmingCount int // ready instances that are going to return power
	timelyCount  int // starts in the region that are expected to finish

	failingStartCounts map[region.MachineID]int32
}

func newTrackedState(state *ledger.State, config Config) *trackedState {
	compiled := state.Plan()
	instances := make([]trackedInstance, len(compiled.Instances))
	return &trackedState{
		state: state, plan: compiled, speed: config.Speed, isUntimed: config.IsUntimed, disabledInferences: config.DisabledInferences,
		instances: instances, services: make([]trackedService, len(compiled.Services)), shares: newShares(state, instances),
		failingStartCounts: map[region.MachineID]int32{},
	}
}

// condition is the state under which an instance is counted in the scheduler's totals.
type condition struct {
	phase       region.Phase // PhaseStarting from the moment at which a wave includes it
	isConfirmed bool         // its machine is
	isUnpowered bool         // its machine is, so the ledger charges nothing for it
	isOverdue   bool
	isTransient bool // it is starting, and its start_timeout or its last attempt shows that it will end even if it is overdue
	isHeld      bool // it is idle, and a hold bars its grant
	isFailing   bool // its last attempts failed
	isUnproven  bool // it was granted while its service had no ready instance
}

// isTimely reports whether the start is expected to become ready.
func (c condition) isTimely() bool {
	return c.phase == region.PhaseStarting && c.isConfirmed && !c.isOverdue && !c.isFailing
}

// isPending includes an instance on a silent machine: after a power cut the ledger still shows it running, and it will have to start again.
func (c condition) isPending() bool { return !c.isConfirmed || c.phase == region.PhaseIdle }

func (c condition) isFinished() bool { return !c.isPending() && c.phase != region.PhaseStarting }

func (c condition) isIdle() bool { return c.phase == region.PhaseIdle && c.isConfirmed }

func (c condition) isUnready() bool { return c.phase.IsUnready() && c.isConfirmed }

// isUnfinished reports whether the instance is starting, or may get a grant without an operator or a boot.
func (c condition) isUnfinished() bool {
	return c.isConfirmed && !c.isFinished() && !c.isHeld
}

// isActive reports whether the instance is ready, or is expected to become so.
func (c condition) isActive() bool { return c.isTimely() || c.isFinished() }

type trackedInstance struct {
	condition
	backoffGeneration region.Generation // of the failed attempt whose backoff is running, or 0
	lossGeneration    region.Generation // in which it last stopped being ready
	cohort            uint32            // its number while lateness times the start, or 0
	failures          uint16
	loss              lossCause
	wasOverdue        bool // its last attempt failed after it had become overdue
	isProposed        bool // in the wave in flight
	isAvailable       bool // a candidate, or in the queue of retries
	isQueued          bool // in that queue, available or not
	isUrgent          bool // in its service's urgentRetries
	isPreferred       bool // its next attempt is urgent, although it is failing
	isParked          bool
	isBlocked         bool // see judgeBlockage
	awaitsGeneration  bool
	hasOverdueTimer   bool
	isSampled         bool // in the unfinished starts of its service's sample
}

type trackedService struct {
	isGateOpen      bool
	startingCount   int32 // on confirmed machines
	overdueCount    int32
	timelyCount     int32
	activeCount     int32
	idleCount       int32 // on confirmed machines
	pooledIdleCount int32 // those of them that need the bottleneck
	quota           int32 // the activeCount that its dependents and serving should wait for
	trialLimit      int32 // the startingCount that its trial may reach; 0 without one
	ranks           taskRanks
	urgentRetries   []region.InstanceID
	lossGeneration  region.Generation               // in which it last fell below min_ready
	groupPass       uint64                          // the last pass that tried it as a group
	domainCounts    map[region.DomainID]localCounts // nil until countInDomain needs it

	windows               []*serviceWindow // those that bound its starts
	replacementStartCount int32
	unreadyCount          int32 // on confirmed machines: instances that fail their probes after they were ready

	exceedsMachineLimits bool // set for groups only
}

// observeRecord is observeInstance for a record that the last entry changed.
func (s *Scheduler) observeRecord(now clock.Instant, id region.InstanceID) {
	if s.state.GetInstance(id).Phase == region.PhaseStarting && !s.instances[id].hasOverdueTimer {
		s.beginSample(id)
	}
	s.observeInstance(now, id)
}

// observeInstance catches up with the ledger's record of an instance and of its machine.
func (s *Scheduler) observeInstance(now clock.Instant, id region.InstanceID) {
	tracked, record := &s.instances[id], s.state.GetInstance(id)
	isStarting := record.Phase == region.PhaseStarting
	if tracked.cohort != 0 {
		s.observeStartEnd(now, id, record)
	} else if isStarting && s.state.ReadySet().IsConfirmed(s.plan.Instances[id].Machine) {
		s.lateness.joinCohort(now, id, !tracked.isConfirmed)
	}
	if isStarting && !tracked.hasOverdueTimer {
		s.preemption.startTimes[id] = now
		s.startOverdueTimer(now, region.Grant{Instance: id, Generation: record.Generation})
	}
	tracked.hasOverdueTimer = isStarting
	tracked.isProposed = tracked.isProposed && record.Phase == region.PhaseIdle
	s.observeFailures(now, id, record)
	if tracked.isSampled && (!isStarting || !s.state.ReadySet().IsConfirmed(s.plan.Instances[id].Machine)) {
		s.endSample(id, record.Phase.IsReady())
		s.updateBaseline(s.plan.Instances[id].Service)
	}
	wasHeld := tracked.isHeld
	s.refreshCondition(id)
	if tracked.isHeld != wasHeld && len(s.tightDomains) > 0 { // the start order omits what waits for a stopped instance
		s.requestUpdate(now, true)
	}
	s.observeAdmission(now, id)
	s.refreshCandidate(id)
	s.observePreparation(now, id)
	s.refreshLoss(id)
	s.replacer.blockages.observeMachine(s.plan.Instances[id].Machine, s.isStuck(id))
	s.softEdges.observeInstance(now, id)
}

// countConfirmedInstances counts the admitted instances on confirmed machines, and on all others.
func (s *Scheduler) countConfirmedInstances() (confirmedCount, unconfirmedCount int) {
	for _, id := range s.plan.Order {
		count := int(s.softEdges.waits[id].confirmedCount)
		confirmedCount, unconfirmedCount = confirmedCount+count, unconfirmedCount+len(s.plan.Services[id].Instances)-count
	}
	return confirmedCount, unconfirmedCount
}

func (s *Scheduler) withdrawProposal(id region.InstanceID) {
	s.instances[id].isProposed = false
	s.refreshCondition(id)
	s.refreshCandidate(id)
}

func (s *Scheduler) refreshCondition(id region.InstanceID) {
	tracked, placement := &s.instances[id], s.plan.Instances[id]
	record := s.state.GetInstance(id)
	current := condition{phase: record.Phase, isFailing: record.IsFailing(), isConfirmed: s.state.ReadySet().IsConfirmed(placement.Machine)}
	current.isUnpowered = !current.isConfirmed && s.state.GetMachine(placement.Machine).IsUnpowered
	if tracked.isProposed {
		current.phase = region.PhaseStarting
	}
	current.isHeld = current.phase == region.PhaseIdle && record.HasGrantHold()
	if current.phase == region.PhaseStarting {
		current.isOverdue, current.isUnproven = tracked.isOverdue, tracked.isUnproven
		current.isTransient = tracked.wasOverdue || s.plan.Services[placement.Service].StartTimeout > 0
		if tracked.phase != region.PhaseStarting {
			current.isUnproven = s.state.ReadySet().CountReady(placement.Service) == 0
		}
	}
	s.setCondition(id, current)
}

func (s *Scheduler) setCondition(id region.InstanceID, current condition) {
	previous := s.instances[id].condition
	if previous == current {
		return
	}
	s.instances[id].condition = current
	s.countCondition(id, previous, -1)
	s.countCondition(id, current, +1)
	service := s.plan.Instances[id].Service
	s.softEdges.move(service, previous, current)
	if change := countChange(previous.isIdle(), current.isIdle()); change != 0 {
		s.idleCount += int(change)
		s.services[service].idleCount += change
		if s.bottleneck.includes(s.plan.Instances[id]) {
			s.services[service].pooledIdleCount += change
		}
	}
	s.services[service].unreadyCount += countChange(previous.isUnready(), current.isUnready())
	change := countChange(previous.isActive(), current.isActive())
	s.services[service].activeCount += change
	if change < 0 {
		s.refreshEligibility(service)
		if s.services[service].activeCount == 0 {
			s.samples[service].restart()
			s.lateness.progress[service].forgetDurations()
		}
	}
}

func (s *trackedState) countCondition(id region.InstanceID, counted condition, sign int32) {
	s.addToDomainCounts(id, counted, sign)
	if !counted.phase.DrawsStartWatts() || counted.isUnpowered {
		return
	}
	s.shares.add(id, counted, int64(sign))
	service := &s.services[s.plan.Instances[id].Service]
	if counted.phase == region.PhaseStarting && counted.isConfirmed {
		service.startingCount += sign
		service.addWindowLoad(sign)
		if counted.isFailing {
			s.failingStartCounts[s.plan.Instances[id].Machine] += sign
		}
	}
	if counted.isOverdue && counted.isConfirmed {
		service.overdueCount += sign
	}
	if counted.isFinished() {
		s.warmingCount += int(sign)
	}
	if counted.isTimely() {
		s.timelyCount += int(sign)
		service.timelyCount += sign
	}
}

// refreshCandidate decides whether passes should try an instance. What depends on its machine is
// not checked here: a pass finds that out, and parks the instance.
func (s *Scheduler) refreshCandidate(id region.InstanceID) {
	tracked, reason := &s.instances[id], s.state.CheckRecord(id)
	if reason == ledger.ReasonGeneration && !tracked.awaitsGeneration {
		tracked.awaitsGeneration = true
		s.retries.awaitingGeneration = append(s.retries.awaitingGeneration, id)
	}
	if reason != ledger.ReasonNone || tracked.isProposed || tracked.isParked || tracked.backoffGeneration != 0 || !s.isAdmitted(id) {
		s.removeCandidate(id)
		return
	}
	tracked.isAvailable = true
	if tracked.failures > 0 {
		s.queueRetry(id)
	} else {
		s.candidates.add(id)
	}
	s.refreshEligibility(s.plan.Instances[id].Service)
}

func (s *rankedStarts) removeCandidate(id region.InstanceID) {
	if s.instances[id].isAvailable {
		s.instances[id].isAvailable = false
		s.candidates.remove(id)
	}
}
