package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// preparationTask is the preparations of one service, or only those of its quota.
type preparationTask struct {
	service region.ServiceID
	isQuota bool
}

func (s *preparedService) hasQuota() bool { return s.takenCount >= s.quota }

// getRank returns the rank of a service's next preparation.
func (s *preparedService) getRank() uint32 {
	if s.hasQuota() {
		return s.bulkRank
	}
	return s.quotaRank
}

// rankTasks orders the quotas by the longest chain of starts that waits for each, and then the rest in the same way.
func (p *preparer) rankTasks(compiled *plan.Plan) {
	services := slices.DeleteFunc(sortByRemainingPath(compiled), func(id region.ServiceID) bool { return !compiled.Services[id].Prepare.IsDeclared })
	p.tasks = make([]preparationTask, 2*len(services))
	for index, id := range services {
		p.services[id] = preparedService{quota: int32(computeQuota(compiled, id)), quotaRank: uint32(index), bulkRank: uint32(len(services) + index)}
		p.tasks[index], p.tasks[len(services)+index] = preparationTask{id, true}, preparationTask{id, false}
	}
}

// planPreparations leaves the surplus unprepared, because serving does not wait for it, and extends drainSeconds by the other preparations.
func (f *forecast) planPreparations(s *Scheduler) {
	for _, id := range f.pending {
		predicted, declared := &f.services[id], &f.plan.Services[id].Prepare
		s.preparer.services[id].surplusCount = int32(predicted.surplusCount)
		count := max(0, float64(s.preparer.candidates.services[id].candidateCount)-predicted.surplusCount)
		pooledRatio := predicted.pendingCount / float64(s.services[id].idleCount)
		f.drainSeconds += pooledRatio * count * float64(declared.Watts) * declared.Estimate.Seconds() / f.capacity
	}
}

func (p *preparer) clearSurplus() {
	if p == nil {
		return
	}
	for id := range p.services {
		if service := &p.services[id]; service.surplusCount > 0 {
			service.surplusCount = 0
			p.markPending(region.ServiceID(id))
		}
	}
}

// markPending makes the next pass visit the tasks of a service that has candidates.
func (p *preparer) markPending(id region.ServiceID) {
	if service := &p.services[id]; p.candidates.services[id].candidateCount > 0 {
		p.pending.Set(uint(service.quotaRank)).Set(uint(service.bulkRank))
	}
}

// isSatisfied reports whether a task has no preparation left to choose.
func (p *preparer) isSatisfied(ranked preparationTask) bool {
	service, candidateCount := &p.services[ranked.service], p.candidates.services[ranked.service].candidateCount
	if ranked.isQuota {
		return candidateCount == 0 || service.hasQuota()
	}
	return candidateCount <= service.surplusCount
}
