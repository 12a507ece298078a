package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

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
	unjudged bitset.BitSet
}

type parkedInstances struct {
	// queued lack only the machine's max_starts. A free start resumes the best of them alone, since
	// resuming all would cost the square of a machine's instances.
	queued  []queuedInstance
	others  []region.InstanceID
	isFreed bool // the next pass must look at queued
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

func (s *Scheduler) isJudged(id region.ServiceID) bool {
	return s.services[id].overdueCount > 0 || s.state.ReadySet().CountReady(id) > 0
}

// resumeJudgedServices precedes a pass.
func (s *Scheduler) resumeJudgedServices() {
	for service := range s.parking.unjudged.EachSet() {
		if s.isJudged(region.ServiceID(service)) {
			s.parking.unjudged.Clear(service)
			for _, id := range s.plan.Services[service].Instances {
				s.unparkMachine(s.plan.Instances[id].Machine)
			}
		}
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
	if s.parking.hasParked[machine] = len(parked.queued) > 0; len(parked.queued) > 0 && !parked.isFreed {
		parked.isFreed = true
		s.parking.freed = append(s.parking.freed, machine)
	}
}

// resumeBestQueued precedes a pass. It resumes one queued instance for each free start.
func (s *Scheduler) resumeBestQueued() {
	for _, machine := range s.parking.freed {
		parked := &s.parking.machines[machine]
		for range min(len(parked.queued), s.plan.Machines[machine].MaxStarts-s.state.CountMachineStarts(machine)) {
			bestIndex, bestRank := 0, uint32(unranked)
			for index, queued := range parked.queued {
				if rank := s.getNextRank(queued.service); rank < bestRank {
					bestIndex, bestRank = index, rank
				}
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
		if parked.isFreed = false; !s.state.IsMachineSaturated(machine) || s.hasHoldOn(machine) {
			for _, queued := range parked.queued {
				s.unparkInstance(queued.instance)
				s.needsPass = true
			}
			parked.queued = parked.queued[:0]
		}
	}
	s.parking.freed = s.parking.freed[:0]
}
