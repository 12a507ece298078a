package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/scheduler/rollout"
)

// journal/rollouts.md has the measurements behind these values.
const (
	// maxRolloutInstances is the size of the largest region whose order is checked by rollouts.
	maxRolloutInstances = 3000
	// Another order replaces that of the rules if it gains minRolloutGain, or minPriorityGain in a region with several priorities.
	minRolloutGain, minPriorityGain = 0.02, 0.05
)

func (s *trackedState) isLargeRegion() bool { return len(s.instances) > maxRolloutInstances }

// improveOrder returns the order of the rules, unless rollouts find one that is clearly better. The rules treat
// starts as a fluid at one bottleneck, which a small region is not.
func (r *adaptiveRanker) improveOrder(now clock.Instant, byRules []task) []task {
	s := r.scheduler
	r.lastUnconfirmedCount = 0
	if s.isLargeRegion() || s.idleCount == 0 || s.hasShortage || r.hasCycle {
		return byRules
	}
	_, r.lastUnconfirmedCount = s.countConfirmedInstances()
	model := s.buildModel(now, &r.forecast)
	isPending := make([]bool, len(s.services))
	for _, job := range model.Jobs {
		isPending[job.Service] = isPending[job.Service] || job.State == rollout.Idle
	}
	for id := range model.Services {
		model.Services[id].IsUrgent = r.priorities[id] == 0 || r.phases.hasStalled
	}
	convertOrder := func(tasks []task) (order []rollout.Task) {
		for _, ranked := range tasks {
			if isPending[ranked.service] {
				order = append(order, rollout.Task{
					Service: int(ranked.service), ActiveLimit: int(ranked.activeLimit), KeptCount: int(ranked.keptCount), AllowsBackfill: ranked.allowsBackfill, Phase: int(ranked.phase),
				})
			}
		}
		return order
	}
	minGain := minRolloutGain
	if slices.ContainsFunc(r.services, func(id region.ServiceID) bool { return r.priorities[id] != r.priorities[r.services[0]] }) {
		minGain = minPriorityGain
	}
	r.searchCount++
	better := model.FindBetterOrder(convertOrder(byRules), column.Map(r.listAlternatives(), convertOrder), minGain, r.searchCount)
	if better == nil {
		r.lastChoice = nil
		return byRules
	}
	r.lastChoice = column.Map(better, func(ranked rollout.Task) task {
		return task{region.ServiceID(ranked.Service), int32(ranked.ActiveLimit), int32(ranked.KeptCount), ranked.AllowsBackfill, false, int32(ranked.Phase)}
	})
	// A service without an idle instance may lose one.
	for _, ranked := range byRules {
		if !isPending[ranked.service] {
			r.lastChoice = append(r.lastChoice, ranked)
		}
	}
	return r.lastChoice
}

// areRolloutsOutdated reports whether half of the instances for which the last rollouts assumed a boot delay are confirmed.
func (r *adaptiveRanker) areRolloutsOutdated() bool {
	if r.lastUnconfirmedCount == 0 {
		return false
	}
	_, unconfirmedCount := r.scheduler.countConfirmedInstances()
	return 2*unconfirmedCount <= r.lastUnconfirmedCount
}

// listAlternatives returns the last choice, and simple orders that resemble the reference policies.
func (r *adaptiveRanker) listAlternatives() (orders [][]task) {
	s := r.scheduler
	for _, services := range [][]region.ServiceID{
		sortByRemainingPath(s.plan),
		sortByScore(r.services, func(id region.ServiceID) score { return score{value: -r.forecast.services[id].gateSeconds} }),
		sortByScore(r.services, func(id region.ServiceID) score { return score{value: r.forecast.services[id].pathSeconds} }),
	} {
		var order []task
		for _, id := range services {
			order = append(order, task{service: id, activeLimit: s.services[id].quota, allowsBackfill: true}, task{service: id, allowsBackfill: true})
		}
		orders = append(orders, order)
	}
	if !r.phases.hasStalled {
		orders = append(orders, r.assignLayers(slices.Clone(orders[0])))
	}
	if r.lastChoice != nil {
		orders = append(orders, r.lastChoice)
	}
	return orders
}

// assignLayers makes each layer of the graph a phase, apart from what priority 0 needs.
func (r *adaptiveRanker) assignLayers(order []task) []task {
	depths := computeDepths(r.scheduler.plan)
	for index, ranked := range order {
		if r.priorities[ranked.service] > 0 {
			order[index].phase = int32(depths[ranked.service])
		}
	}
	return order
}
