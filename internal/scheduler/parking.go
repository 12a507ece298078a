package scheduler

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// parking holds the instances that wait for a change on their machine.
type parking struct {
	hasParked []bool // by machine
	machines  []parkedInstances
	freed     []region.MachineID // those with isFreed
	// unjudged has the services that had neither a ready nor an overdue instance when their share of a machine parked one.
	unjudged     bitset.BitSet
	lastRejected rejectedPlacement
}

// rejectedPlacement is why the instances of one service could not start on one machine, in one pass.
type rejectedPlacement struct {
	localService
	passCount uint64
	rejection ledger.Rejection
}

// maxScanLength is how many of a machine's queued instances compete for a free start. A longer queue is kept sorted.
const maxScanLength = 512

type parkedInstances struct {
	// queued lack only the machine's max_starts. A free start resumes the best of them alone, since
	// resuming all would cost the square of a machine's instances.
	queued  []queuedInstance
	others  []region.InstanceID
	isFreed bool // the next pass must look at queued
	// A queue above maxScanLength was last sorted under sortedRanking, and has gained addedCount instances since.
	sortedRanking uint32
	addedCount    int32
}

type queuedInstance struct {
	instance region.InstanceID
	service  region.ServiceID
}

func (s *Scheduler) parkInstance(id region.InstanceID, reason ledger.Reason) {
	placement := s.plan.Instances[id]
	parked := &s.parking.machines[placement.Machine]
	if reason == ledger.ReasonMachineLimit && s.instances[id].failures == 0 && s.plan.Services[placement.Service].StartTogether == manifest.TogetherNone {
		parked.queued = append(parked.queued, queuedInstance{id, placement.Service})
		parked.addedCount++
	} else {
		parked.others = append(parked.others, id)
	}
	s.instances[id].isParked, s.parking.hasParked[placement.Machine] = true, true
	s.removeCandidate(id)
}

// awaitMachineShare parks an instance while only a change on its machine can raise its service's share there.
// Deferring all instances of a large service would try them thousands of times before the first is ready.
func (s *Scheduler) awaitMachineShare(id region.InstanceID) {
	placement := s.plan.Instances[id]
	if s.isJudged(placement.Service) || s.hasHoldOn(placement.Machine) {
		s.deferInstance(id)
		return
	}
	s.parking.unjudged.Set(uint(placement.Service))
	s.parkInstance(id, ledger.ReasonNone)
}

func (s *trackedState) isJudged(id region.ServiceID) bool {
	return s.services[id].overdueCount > 0 || s.state.ReadySet().CountReady(id) > 0
}

// resumeJudgedServices precedes a pass.
func (s *Scheduler) resumeJudgedServices() {
	for service := range s.parking.unjudged.EachSet() {
		if s.isJudged(region.ServiceID(service)) {
			s.resumeUnjudged(region.ServiceID(service))
		}
	}
}

func (s *Scheduler) resumeUnjudged(service region.ServiceID) {
	s.parking.unjudged.Clear(uint(service))
	for _, id := range s.plan.Services[service].Instances {
		s.unparkMachine(s.plan.Instances[id].Machine)
	}
}

func (s *Scheduler) unparkInstance(id region.InstanceID) {
	s.instances[id].isParked = false
	s.refreshCandidate(id)
}

func (s *Scheduler) unparkMachine(machine region.MachineID) {
	s.preparer.freeMachine(machine)
	if !s.parking.hasParked[machine] || s.state.IsMachineSaturated(machine) || !s.state.MayGrantCallers(machine) {
		return
	}
	parked := &s.parking.machines[machine]
	for _, id := range parked.others {
		s.unparkInstance(id)
	}
	parked.others = parked.others[:0]
	s.parking.hasParked[machine] = len(parked.queued) > 0
	if len(parked.queued) > 0 && !parked.isFreed {
		parked.isFreed = true
		s.parking.freed = append(s.parking.freed, machine)
	}
}

// resumeBestQueued precedes a pass. It resumes one queued instance for each free start.
func (s *Scheduler) resumeBestQueued(now clock.Instant) {
	for _, machine := range s.parking.freed {
		parked := &s.parking.machines[machine]
		for range min(len(parked.queued), s.plan.Machines[machine].MaxStarts-s.state.CountMachineStarts(machine)) {
			bestIndex := s.findBestQueued(parked)
			if s.machineOrder.decidesQueue(machine, s.getNextRank(parked.queued[bestIndex].service)) {
				bestIndex = s.findBestFitting(now, machine, parked.queued)
			}
			s.unparkInstance(parked.queued[bestIndex].instance)
			parked.queued = slices.Delete(parked.queued, bestIndex, bestIndex+1)
		}
	}
}

// resumeRemainingQueued ends a pass. Where a start is still free, the next pass tries all queued instances.
func (s *Scheduler) resumeRemainingQueued() {
	for _, machine := range s.parking.freed {
		parked := &s.parking.machines[machine]
		parked.isFreed = false
		if !s.state.IsMachineSaturated(machine) || s.hasHoldOn(machine) {
			for _, queued := range parked.queued {
				s.unparkInstance(queued.instance)
				s.needsPass = true
			}
			parked.queued = parked.queued[:0]
		}
	}
	s.parking.freed = s.parking.freed[:0]
}

func (s *rankedStarts) findBestQueued(parked *parkedInstances) int {
	first := max(0, len(parked.queued)-maxScanLength)
	if first > 0 && (parked.sortedRanking != s.rankingCount || parked.addedCount > maxScanLength/2) {
		slices.SortStableFunc(parked.queued, func(a, b queuedInstance) int { return cmp.Compare(s.getNextRank(b.service), s.getNextRank(a.service)) })
		parked.sortedRanking, parked.addedCount = s.rankingCount, 0
	}
	bestIndex, bestRank := first, uint32(unranked)
	for index := first; index < len(parked.queued); index++ {
		if rank := s.getNextRank(parked.queued[index].service); rank < bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	return bestIndex
}

// checkCandidate is CheckStart, except that it repeats the rejection of the candidate's last sibling on its machine. A check
// visits all local instances of each dependency with scope: machine.
func (s *Scheduler) checkCandidate(id region.InstanceID) ledger.Rejection {
	placement, last := s.plan.Instances[id], &s.parking.lastRejected
	local := localService{placement.Service, placement.Machine}
	if last.localService == local && last.passCount == s.wave.passCount && (last.rejection.Reason == ledger.ReasonLocalDependency ||
		last.rejection.Reason == ledger.ReasonMachineLimit && s.state.IsMachineSaturated(placement.Machine)) {
		return last.rejection
	}
	*last = rejectedPlacement{local, s.wave.passCount, s.checkStart(id)}
	return last.rejection
}
