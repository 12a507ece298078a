package scheduler

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// preparer tracks the preparations. It is nil in a region that has none.
type preparer struct {
	candidates *candidates
	tasks      []preparationTask // in the order of a pass
	pending    bitset.BitSet     // by rank: the task may have candidates
	services   []preparedService
	instances  []preparedInstance
	machines   []parkedPreparations
	freed      []region.MachineID // those with isFreed

	open         map[region.InstanceID]openPreparation
	overdueTimes clock.Queue[region.InstanceID]
	// heldWatts is, by domain, what the open preparations hold. untimedWatts is the part of those without a timeout.
	heldWatts, untimedWatts []region.Milliwatts
	// groupSizes has, by start limit, the most members of one group that must start at once under it.
	groupSizes map[resourceID]int64

	precedence   precedence
	throttle     throttle
	visitedCount int                 // of the tasks in the last pass
	proposed     []region.InstanceID // by the last pass
}

type preparedService struct {
	quotaRank, bulkRank       uint32
	surplusCount              int32 // of the candidates that stay unprepared
	quota                     int32
	takenCount                int32 // of the instances with isTaken
	overdueCount, timelyCount int32 // of the open preparations on confirmed machines
	// overdueBalance is the number of its preparations that have become overdue, less those that have ended on time.
	overdueBalance int32
}

type preparedInstance struct {
	isTaken  bool // its machine is confirmed, and it has been prepared or started, or is being so
	isParked bool
	isOpen   bool // in preparer.open, whose lookups miss the CPU cache
}

// openPreparation is the state under which a preparation is counted in the scheduler's totals.
type openPreparation struct {
	watts                  region.Milliwatts
	overdueTime            clock.Instant
	isConfirmed, isOverdue bool
	isUntimed              bool
}

func newPreparer(s *Scheduler) *preparer {
	if !s.plan.HasPreparations() && s.state.CountOpenPreparations() == 0 {
		return nil
	}
	p := &preparer{
		candidates:   newCandidates(s.plan),
		services:     make([]preparedService, len(s.plan.Services)),
		instances:    make([]preparedInstance, len(s.plan.Instances)),
		machines:     make([]parkedPreparations, len(s.plan.Machines)),
		open:         map[region.InstanceID]openPreparation{},
		heldWatts:    make([]region.Milliwatts, len(s.plan.Domains)),
		untimedWatts: make([]region.Milliwatts, len(s.plan.Domains)),
		groupSizes:   computeGroupSizes(s),
	}
	p.rankTasks(s.plan)
	return p
}

// observePreparations takes the preparations that an entry opened or closed.
func (s *Scheduler) observePreparations(now clock.Instant, changes *ledger.Changes) {
	if s.preparer == nil {
		return
	}
	for _, id := range changes.Preparations {
		if !s.plan.Instances[id].IsRemoved {
			s.observeInstance(now, id)
		}
		s.unparkMachine(s.plan.Instances[id].Machine)
	}
}

// observePreparation is the part of observeInstance that concerns the instance's preparation.
func (s *Scheduler) observePreparation(now clock.Instant, id region.InstanceID) {
	p := s.preparer
	if p == nil {
		return
	}
	placement := s.plan.Instances[id]
	var tracked openPreparation
	wasOpen := p.instances[id].isOpen
	p.instances[id].isOpen = s.state.IsPreparing(id)
	if wasOpen {
		tracked = p.open[id]
		s.countPreparation(id, tracked, -1)
		delete(p.open, id)
	}
	switch {
	case !wasOpen || tracked.isOverdue:
	case now >= tracked.overdueTime:
		p.services[placement.Service].overdueBalance++
	case !s.state.IsPreparing(id):
		p.services[placement.Service].overdueBalance--
	}
	if s.state.IsPreparing(id) {
		if !wasOpen {
			tracked = openPreparation{isUntimed: s.mayHang(placement.Service), overdueTime: now.Add(s.getPreparationOverdueDelay(placement.Service))}
			p.overdueTimes.Push(tracked.overdueTime, id)
		}
		tracked.watts, tracked.isConfirmed, tracked.isOverdue = s.state.GetPreparationDraw(id), s.instances[id].isConfirmed, now >= tracked.overdueTime
		p.open[id] = tracked
		s.countPreparation(id, tracked, +1)
	}
	s.refreshPreparationCandidate(id)
}

func (s *trackedState) getPreparationOverdueDelay(service region.ServiceID) time.Duration {
	return s.speed.ToClock(s.plan.Services[service].Prepare.Estimate + overdueMargin)
}

// countPreparation makes the shares treat a preparation as a start whose watts are all surge.
func (s *Scheduler) countPreparation(id region.InstanceID, counted openPreparation, sign int64) {
	placement, watts := s.plan.Instances[id], counted.watts*region.Milliwatts(sign)
	for _, domain := range s.plan.GetDomainPath(placement.Machine) {
		s.addPreparationWatts(domain, watts, counted.isUntimed)
	}
	if counted.isOverdue && counted.isConfirmed {
		s.preparer.services[placement.Service].overdueCount += int32(sign)
	}
	if counted.isConfirmed && !counted.isOverdue {
		s.preparer.services[placement.Service].timelyCount += int32(sign)
		return
	}
	for held := range s.shares.listClaims(id, condition{phase: region.PhaseStarting, isConfirmed: counted.isConfirmed}) {
		if held.kind == domainResource {
			held.amount = int64(counted.watts)
		}
		s.shares.stuck[held.resource] += sign * held.amount
		s.shares.suspect[held.resource] += sign * held.amount
	}
}

func (s *Scheduler) addPreparationWatts(domain region.DomainID, watts region.Milliwatts, isUntimed bool) {
	s.shares.surge[domain] += watts
	s.preparer.heldWatts[domain] += watts
	if isUntimed {
		s.preparer.untimedWatts[domain] += watts
	}
}

func (s *Scheduler) refreshPreparationCandidate(id region.InstanceID) {
	p, service := s.preparer, s.plan.Instances[id].Service
	if declared := &s.plan.Services[service]; !declared.Prepare.IsDeclared || declared.Admission != plan.Admitted { // it has no rank
		return
	}
	isPending := s.state.GetPreparation(id) == ledger.PreparationPending && s.instances[id].phase == region.PhaseIdle
	p.setTaken(id, service, s.instances[id].isConfirmed && !isPending)
	if isPending && s.instances[id].isConfirmed && !p.instances[id].isParked && !s.IsLeftOut(id) {
		p.candidates.add(id)
	} else {
		p.candidates.remove(id)
	}
	p.markPending(service)
}

func (p *preparer) setTaken(id region.InstanceID, service region.ServiceID, isTaken bool) {
	p.services[service].takenCount += countChange(p.instances[id].isTaken, isTaken)
	p.instances[id].isTaken = isTaken
	if p.services[service].takenCount == 0 { // a new recovery
		p.services[service].overdueBalance = 0
	}
}

func (s *Scheduler) expirePreparationTimers(now clock.Instant) {
	for p := s.preparer; p != nil && p.overdueTimes.GetDeadline() <= now; {
		id := p.overdueTimes.Pop()
		if s.state.IsPreparing(id) {
			s.observePreparation(now, id)
			s.unparkMachine(s.plan.Instances[id].Machine)
			s.needsPass = true
		}
	}
}

func (p *preparer) findOpen(id region.InstanceID) (open openPreparation, exists bool) {
	if p != nil {
		open, exists = p.open[id]
	}
	return open, exists
}

func (p *preparer) getOverdueDeadline() clock.Instant {
	if p == nil || len(p.open) == 0 {
		return clock.Never
	}
	return p.overdueTimes.GetDeadline()
}

func (p *preparer) getPassDeadline() clock.Instant {
	if p == nil {
		return clock.Never
	}
	return p.throttle.getDeadline()
}
