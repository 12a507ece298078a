package scheduler

import (
	"math"

	"lumen/internal/clock"
	"lumen/internal/region"
)

// unranked is the rank of a task that the policy has omitted.
const unranked = math.MaxUint32

// taskRanks holds the indexes of one service's tasks in Scheduler.tasks.
type taskRanks struct{ quota, whole uint32 }

// updateRanking adopts the policy's present order.
func (s *Scheduler) updateRanking(now clock.Instant) {
	tasks, hasChanged := s.ranker.rankTasks(now)
	if !hasChanged {
		return
	}
	s.tasks = tasks
	s.eligible.ClearAll()
	for id := range s.services {
		s.services[id].ranks = taskRanks{unranked, unranked}
	}
	for rank, ranked := range tasks {
		service := &s.services[ranked.service]
		if ranked.isQuota {
			service.ranks.quota = uint32(rank)
		} else {
			service.ranks.whole = uint32(rank)
		}
		if service.isGateOpen && s.hasCandidates(ranked.service) {
			s.eligible.Set(uint(rank))
		}
	}
}

// refreshEligibility makes passes visit the tasks of a service if its gate is open.
func (s *Scheduler) refreshEligibility(id region.ServiceID) {
	service := &s.services[id]
	for _, rank := range [...]uint32{service.ranks.quota, service.ranks.whole} {
		if rank != unranked {
			s.eligible.SetTo(uint(rank), service.isGateOpen)
		}
	}
}

func (s *Scheduler) hasCandidates(id region.ServiceID) bool {
	return s.candidates.services[id].candidateCount > 0 || len(s.services[id].urgentRetries) > 0
}

// isSatisfied reports whether a task is limited to a quota that has been reached.
func (s *Scheduler) isSatisfied(ranked task) bool {
	return ranked.isQuota && s.services[ranked.service].activeCount >= s.services[ranked.service].quota
}
