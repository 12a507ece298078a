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
