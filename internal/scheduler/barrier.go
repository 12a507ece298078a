package scheduler

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// barrierTimeout is the time without a timely start after which a barrier opens regardless, so that
// a service that cannot reach min_ready does not stall unrelated ones.
const barrierTimeout = time.Minute

// barrierRanker admits a layer of the dependency graph once each service of the preceding layer has
// reached min_ready or failed. Within a layer, the longest remaining path goes first.
type barrierRanker struct {
	appendingRanker
	scheduler    *Scheduler
	closedLayers [][]region.ServiceID
	awaited      []region.ServiceID // of the last admitted layer
	deadline     clock.Instant
}

func newBarrierRanker(s *Scheduler) *barrierRanker {
	depths := computeDepths(s.plan)
	layers := make([][]region.ServiceID, slices.Max(append(depths, -1))+1)
	for _, id := range sortByRemainingPath(s.plan) {
		layers[depths[id]] = append(layers[depths[id]], id)
	}
	return &barrierRanker{scheduler: s, closedLayers: layers, deadline: clock.Never}
}

func (r *barrierRanker) rankTasks(now clock.Instant) (tasks []task, hasChanged bool) {
	s := r.scheduler
	for len(r.closedLayers) > 0 {
		if len(r.awaited) == 0 {
			r.admitLayers(1)
		} else if id := r.awaited[0]; s.state.ReadySet().IsServiceReady(id) || s.state.IsServiceFailed(id) {
			r.awaited = r.awaited[1:]
		} else {
			break
		}
	}

	waitingLayer := -1
	if s.timelyCount == 0 {
		waitingLayer = slices.IndexFunc(r.closedLayers, r.hasStartableService)
	}
	switch {
	case waitingLayer < 0:
		r.deadline = clock.Never
	case now >= r.deadline:
		// The deadline stays, so further layers follow at once until some start is timely.
		r.admitLayers(waitingLayer + 1)
	default:
		r.deadline = min(r.deadline, now.Add(s.speed.ToClock(barrierTimeout)))
	}
	return r.appendingRanker.rankTasks(now)
}

func (r *barrierRanker) hasStartableService(layer []region.ServiceID) bool {
	return slices.ContainsFunc(layer, func(id region.ServiceID) bool {
		return r.scheduler.services[id].isGateOpen && r.scheduler.softEdges.waits[id].hasWork()
	})
}

func (r *barrierRanker) admitLayers(count int) {
	for range count {
		r.awaited, r.closedLayers = r.closedLayers[0], r.closedLayers[1:]
		for _, id := range r.awaited {
			r.appendService(id)
		}
	}
}

func (r *barrierRanker) getDeadline() clock.Instant { return r.deadline }
