package scheduler

import (
	"time"

	"lumen/internal/clock"
	"lumen/internal/ledger"
	"lumen/internal/region"
)

// overdueMargin is the time beyond its start_estimate after which a start may be hung.
const overdueMargin = 2 * time.Minute

// condition is the state under which an instance is counted in the scheduler's totals.
type condition struct {
	phase       region.Phase // PhaseStarting from the moment at which a wave includes it
	isConfirmed bool         // its machine is
	isOverdue   bool
	isFailing   bool // its last attempts failed
	isUnproven  bool // it was granted while its service had no ready instance
}

// isTimely reports whether the start is expected to become ready.
func (c condition) isTimely() bool {
	return c.phase == region.PhaseStarting && c.isConfirmed && !c.isOverdue && !c.isFailing
}

// isActive reports whether the instance is ready, or is expected to become so.
func (c condition) isActive() bool { return c.isTimely() || c.getStage() == stageFinished }

type trackedInstance struct {
	grantTime clock.Instant
	condition
	backoffGeneration region.Generation // of the failed attempt whose backoff is running, or 0
	failures          uint16
	isProposed        bool // in the wave in flight
	isAvailable       bool // a candidate, or in the queue of retries
	isQueued          bool // in that queue, available or not
	isUrgent          bool // in its service's urgentRetries
	isParked          bool
	awaitsGeneration  bool
	hasOverdueTimer   bool
}

type trackedService struct {
	isGateOpen    bool
	startingCount int32 // on confirmed machines
	overdueCount  int32
	activeCount   int32
	quota         int32 // the activeCount that satisfies a task with isQuota
	ranks         taskRanks
	durations     observedDurations
	urgentRetries []region.InstanceID
	groupPass     uint64 // the last pass that tried it as a group
}

// observeInstance catches up with the ledger's record of an instance and of its machine.
func (s *Scheduler) observeInstance(now clock.Instant, id region.InstanceID) {
	tracked, record := &s.instances[id], s.state.GetInstance(id)
	isStarting := record.Phase == region.PhaseStarting
	if isStarting && !tracked.hasOverdueTimer {
		timeout := s.speed.ToClock(s.plan.GetService(id).StartEstimate + overdueMargin)
		s.overdueTimes.Push(now.Add(timeout), region.Grant{Instance: id, Generation: record.Generation})
		s.observeGrant(now, id)
	} else if tracked.hasOverdueTimer && record.Phase.IsReady() {
		s.observeReady(now, id)
	}
	tracked.hasOverdueTimer = isStarting
	tracked.isProposed = tracked.isProposed && record.Phase == region.PhaseIdle
	s.observeFailures(now, id, record)
	s.refreshCondition(id)
	s.refreshCandidate(id)
	s.softEdges.observeInstance(now, id)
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
	if tracked.isProposed {
		current.phase = region.PhaseStarting
	}
	if current.phase == region.PhaseStarting {
		current.isOverdue, current.isUnproven = tracked.isOverdue, tracked.isUnproven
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
	s.reservations.move(id, previous.getStage(), current.getStage())
	service := s.plan.Instances[id].Service
	s.softEdges.move(service, previous, current)
	change := countChange(previous.isActive(), current.isActive())
	if s.services[service].activeCount += change; change < 0 {
		s.refreshEligibility(service)
	}
}

func (s *Scheduler) countCondition(id region.InstanceID, counted condition, sign int32) {
	if !counted.phase.DrawsStartWatts() {
		return
	}
	s.shares.add(id, counted, int64(sign))
	service := &s.services[s.plan.Instances[id].Service]
	if counted.phase == region.PhaseStarting && counted.isConfirmed {
		service.startingCount += sign
	}
	if counted.isOverdue && counted.isConfirmed {
		service.overdueCount += sign
	}
	if counted.isTimely() {
		s.timelyCount += int(sign)
	}
}

func (s *Scheduler) expireOverdueTimers(now clock.Instant) {
	for s.overdueTimes.GetDeadline() <= now {
		grant := s.overdueTimes.Pop()
		if record := s.state.GetInstance(grant.Instance); record.Phase == region.PhaseStarting && record.Generation == grant.Generation {
			current := s.instances[grant.Instance].condition
			current.isOverdue = true
			s.setCondition(grant.Instance, current)
			s.needsPass = true
		}
	}
}

// IsOverdue reports whether an instance has been starting for 2 minutes beyond its estimate.
func (s *Scheduler) IsOverdue(id region.InstanceID) bool { return s.instances[id].isOverdue }

// refreshCandidate decides whether passes should try an instance. What depends on its machine is
// not checked here: a pass finds that out, and parks the instance.
func (s *Scheduler) refreshCandidate(id region.InstanceID) {
	tracked, reason := &s.instances[id], s.state.CheckRecord(id)
	if reason == ledger.ReasonGeneration && !tracked.awaitsGeneration {
		tracked.awaitsGeneration = true
		s.retries.awaitingGeneration = append(s.retries.awaitingGeneration, id)
	}
	if reason != ledger.ReasonNone || tracked.isProposed || tracked.isParked || tracked.backoffGeneration != 0 || s.IsLeftOut(id) {
		s.removeCandidate(id)
		return
	}
	if tracked.isAvailable = true; tracked.failures > 0 {
		s.queueRetry(id)
	} else {
		s.candidates.add(id)
	}
	s.refreshEligibility(s.plan.Instances[id].Service)
}

func (s *Scheduler) removeCandidate(id region.InstanceID) {
	s.instances[id].isAvailable = false
	s.candidates.remove(id)
}

func (s *Scheduler) parkInstance(id region.InstanceID) {
	machine := s.plan.Instances[id].Machine
	s.instances[id].isParked = true
	s.parked[machine] = append(s.parked[machine], id)
	s.removeCandidate(id)
}

func (s *Scheduler) unparkMachine(machine region.MachineID) {
	if len(s.parked[machine]) == 0 || s.state.IsMachineSaturated(machine) || !s.state.IsMachineGrantable(machine) {
		return
	}
	for _, id := range s.parked[machine] {
		s.instances[id].isParked = false
		s.refreshCandidate(id)
	}
	s.parked[machine] = s.parked[machine][:0]
}
