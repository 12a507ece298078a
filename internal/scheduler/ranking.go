package scheduler

import (
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// unranked follows every rank.
	unranked = math.MaxUint32
	// maxServiceTasks is the most tasks that a policy may give to one service.
	maxServiceTasks = 5
)

// rankedStarts holds the instances that wait to start, and the order in which a pass visits them.
type rankedStarts struct {
	*trackedState
	ranker       ranker
	tasks        []task        // by rank
	rankingCount uint32        // of the changes of that order
	eligible     bitset.BitSet // by rank: the gate is open, and there may be candidates
	blocks       []rankBlock
	machineOrder machineOrder
	candidates   *candidates
}

// taskRanks holds the indexes of one service's tasks in rankedStarts.tasks, in ascending order.
type taskRanks struct {
	ranks [maxServiceTasks]uint32
	count uint32
}

func (t *taskRanks) list() []uint32 { return t.ranks[:t.count] }

// updateRanking adopts the policy's present order.
func (s *rankedStarts) updateRanking(now clock.Instant) {
	tasks, hasChanged := s.ranker.rankTasks(now)
	if !hasChanged {
		return
	}
	if !slices.EqualFunc(s.tasks, tasks, func(a, b task) bool { return a.service == b.service }) {
		s.rankingCount++
	}
	s.tasks = tasks
	s.eligible.ClearAll()
	s.blocks = make([]rankBlock, len(tasks)/blockSize+1)
	for id := range s.services {
		s.services[id].ranks.count = 0
	}
	for rank, ranked := range tasks {
		service := &s.services[ranked.service]
		service.ranks.ranks[service.ranks.count] = uint32(rank)
		service.ranks.count++
		if service.isGateOpen && s.hasCandidates(ranked.service) {
			s.eligible.Set(uint(rank))
		}
	}
}

// refreshEligibility makes passes visit the tasks of a service if its gate is open.
func (s *rankedStarts) refreshEligibility(id region.ServiceID) {
	service := &s.services[id]
	for _, rank := range service.ranks.list() {
		s.eligible.SetTo(uint(rank), service.isGateOpen)
		s.blocks[rank/blockSize].isCurrent = false
	}
}

// getNextRank returns the rank of a service's next start.
func (s *rankedStarts) getNextRank(id region.ServiceID) uint32 {
	service := &s.services[id]
	for _, rank := range service.ranks.list() {
		if service.isGateOpen && !s.isSatisfied(s.tasks[rank]) {
			return rank
		}
	}
	return unranked
}

func (s *rankedStarts) hasCandidates(id region.ServiceID) bool {
	return s.candidates.services[id].candidateCount > 0 || len(s.services[id].urgentRetries) > 0
}

// isSatisfied reports whether a task has reached its limit.
func (s *trackedState) isSatisfied(ranked task) bool {
	service := &s.services[ranked.service]
	return ranked.activeLimit > 0 && service.activeCount >= ranked.activeLimit || ranked.keptCount > 0 && service.idleCount <= ranked.keptCount ||
		service.isTrialFull()
}
