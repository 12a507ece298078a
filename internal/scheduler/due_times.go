package scheduler

import (
	"math"
	"slices"

	"lumen/internal/region"
)

// part is the quota or the bulk of a service.
type part struct {
	service region.ServiceID
	isQuota bool
}

// planDueTimes plans forward and backward. Forward, the parts pass the bottleneck one after another, by
// descending yield. Backward, each quota moves up until it is ready when a large dependent is due.
func (f *forecast) planDueTimes(s *Scheduler) {
	var parts []part
	for _, id := range f.pending {
		if f.services[id].quotaCount > 0 {
			parts = append(parts, part{id, true})
		}
		if f.services[id].pendingCount > f.services[id].quotaCount {
			parts = append(parts, part{id, false})
		}
	}
	f.drainSeconds = 0
	headroom := f.capacity
	for _, next := range sortByScore(parts, f.scorePart) {
		predicted := &f.services[next.service]
		due, count := &predicted.bulkDueSeconds, predicted.countBulk()
		if f.tuning.net == 0 {
			count = predicted.pendingCount - predicted.quotaCount
		}
		if next.isQuota {
			due, count = &predicted.dueSeconds, predicted.quotaCount
		}
		whole := predicted.single.scale(count)
		*due = f.drainSeconds
		f.drainSeconds += whole.computeDrainSeconds(headroom)
		headroom = f.shrinkHeadroom(headroom, whole)
	}

	for _, id := range slices.Backward(f.plan.Order) {
		predicted := &f.services[id]
		switch {
		case predicted.isSmall:
			predicted.dueSeconds = math.MaxFloat32
		case predicted.quotaCount == 0:
			predicted.dueSeconds = predicted.bulkDueSeconds
		}
		for _, dependent := range f.listWaitingDependents(s, id) {
			predicted.dueSeconds = min(predicted.dueSeconds, f.services[dependent].dueSeconds-f.tuning.lead*predicted.readySeconds)
		}
	}
}

func (f *forecast) scorePart(scored part) score {
	switch predicted := &f.services[scored.service]; {
	case !scored.isQuota:
		return score{fillTier, predicted.bulkYield}
	case predicted.isSmall:
		return score{fillTier, predicted.single.getYield()}
	default:
		return score{fillTier, predicted.quotaYield}
	}
}
