package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lumen/internal/clock"
	"lumen/internal/manifest"
	"lumen/internal/region"
)

// Tuning holds the switches of the experiments on the default policy. An absent key is 0, or off.
type Tuning map[string]float64

type adaptiveRanker struct {
	s          *Scheduler
	pool       bottleneck
	services   []region.ServiceID
	priorities []int
	nextTime   clock.Instant
	tasks      []task
}

func newAdaptiveRanker(s *Scheduler) *adaptiveRanker {
	r := &adaptiveRanker{s: s, pool: findBottleneck(s.state), services: sortByRemainingPath(s.plan), priorities: make([]int, len(s.plan.Services))}
	for _, id := range slices.Backward(s.plan.Order) {
		service := &s.plan.Services[id]
		r.priorities[id] = service.EffectivePriority
		for _, edge := range service.Dependents {
			if s.tuning["softprio"] > 0 {
				r.priorities[id] = min(r.priorities[id], r.priorities[s.plan.Edges[edge].From])
			}
		}
		quota := len(service.Instances)
		if margin := s.tuning["margin"]; margin > 0 && !s.softEdges.hasLocalDependent[id] && service.StartTogether == manifest.TogetherNone {
			quota = min(quota, int(float64(service.MinReady)*(1+margin)+s.tuning["extra"]))
		}
		s.services[id].quota = int32(quota)
	}
	return r
}

func (*adaptiveRanker) observeOpenGate(region.ServiceID) {}
func (r *adaptiveRanker) observeBudgets()                { r.pool, r.nextTime = findBottleneck(r.s.state), 0 }
func (*adaptiveRanker) getDeadline() clock.Instant       { return clock.Never }

func (r *adaptiveRanker) rankTasks(now clock.Instant) (tasks []task, hasChanged bool) {
	if now < r.nextTime {
		return r.tasks, false
	}
	s, t := r.s, r.s.tuning
	r.nextTime = now.Add(s.speed.ToClock(15 * time.Second))
	type forecast struct {
		seconds, path, fillPath, pending, share, cost, ratio, unlock float64
		single                                                       demand
		chain                                                        demand
		isLast                                                       bool
	}
	f := make([]forecast, len(s.plan.Services))
	var total demand
	capacity := r.pool.capacity
	for _, id := range s.plan.Order {
		service, x := &s.plan.Services[id], &f[id]
		x.seconds = service.StartEstimate.Seconds()
		if t["observe"] > 0 {
			x.seconds = s.predictDuration(now, id).Seconds()
		}
		x.single = computeStartDemand(r.pool.kind, service, x.seconds)
		x.pending = float64(len(service.Instances) - int(s.services[id].activeCount))
		x.share = float64(r.pool.counts[id]) / float64(max(1, len(service.Instances)))
		total.add(x.single, x.pending*x.share)
		capacity -= x.single.steady * x.share * float64(s.services[id].activeCount)
	}
	capacity = max(capacity, 1)
	horizon, longest := total.computeDrainSeconds(capacity), 0.0
	for _, id := range slices.Backward(s.plan.Order) {
		service, x := &s.plan.Services[id], &f[id]
		span := func(count float64) float64 {
			rounds := 1.0
			if t["rounds"] > 0 && service.MaxStarts > 0 {
				rounds = max(1, math.Ceil(count/float64(service.MaxStarts)))
			}
			return rounds*x.seconds + t["queue"]*max(0, count)*x.share*x.single.work/capacity
		}
		x.ratio = x.single.work / (x.single.steady + 1)
		if t["nowarm"] > 0 {
			x.ratio = float64(getSurgeWatts(service)) * (x.seconds + service.Warmup.Seconds()*(1-t["nowarm"]*max(0, 1-horizon/600))) / (x.single.steady + 1)
		}
		x.unlock = x.ratio
		for _, edge := range service.Dependents {
			x.path = max(x.path, f[s.plan.Edges[edge].From].path)
		}
		var own demand
		own.add(x.single, x.share*max(0, float64(s.services[id].quota-s.services[id].activeCount)))
		x.chain.add(x.single, x.share*x.pending)
		for _, edge := range service.Dependents {
			joined := f[s.plan.Edges[edge].From].chain
			joined.add(own, 1)
			if ratio := joined.work / (joined.steady + 1); ratio > x.unlock {
				x.unlock, x.chain = ratio, joined
			}
		}
		x.fillPath = span(x.pending)
		x.path = max(x.fillPath, x.path+span(float64(service.MinReady-int(s.services[id].activeCount)))+t["hop"])
		if !s.state.ReadySet().IsServiceReady(id) && s.services[id].isGateOpen {
			longest = max(longest, x.path)
		}
		x.cost = x.single.work + t["steadycost"]*x.single.steady*total.work/max(1, total.steady)
	}
	if allowance := t["last"] * float64(len(s.plan.Instances)); allowance > 0 {
		for _, id := range slices.SortedStableFunc(slices.Values(r.services), func(a, b region.ServiceID) int { return cmp.Compare(f[b].cost, f[a].cost) }) {
			count := min(f[id].pending, float64(len(s.plan.Services[id].Instances)-int(s.services[id].quota)), float64(r.pool.counts[id]))
			f[id].isLast = count > 0
			if allowance -= count; allowance <= 0 {
				break
			}
		}
	}
	if t["exact"] > 0 && r.pool.kind == domainResource {
		left := capacity
		horizon = 0
		for _, id := range slices.SortedStableFunc(slices.Values(r.services), func(a, b region.ServiceID) int { return cmp.Compare(f[b].ratio, f[a].ratio) }) {
			var part demand
			part.add(f[id].single, f[id].pending*f[id].share)
			horizon += part.computeDrainSeconds(left)
			left = max(left-part.steady, capacity*minHeadroomRatio)
		}
	}
	type entry struct {
		task
		class int
		key   float64
	}
	var entries []entry
	end := max(horizon, longest*t["pathhorizon"])
	for _, id := range r.services {
		x := &f[id]
		head, fill := entry{task{id, true}, 5, x.path}, entry{task{id, false}, 7, x.fillPath}
		switch {
		case t["ratio"] > 0 && r.pool.kind == domainResource:
			fill.key = x.ratio
		case t["spt"] > 0 && r.pool.kind == machineResource:
			fill.key = -x.seconds
		case t["lpt"] == 0:
			fill.key = x.path
		}
		isLarge := float64(s.services[id].quota)*x.share*x.single.work/capacity > t["large"]
		if t["lazy"] > 0 && x.path*t["lazy"]+t["slack"] < horizon && isLarge {
			head.class, head.key = fill.class, fill.key
			if t["chain"] > 0 && r.pool.kind == domainResource {
				head.key = x.unlock
			}
			if head.key > 0 {
				head.key *= 1 + t["boost"] + t["slope"]*(x.path-x.fillPath)/horizon
			}
		}
		if t["smallfirst"] > 0 && !isLarge {
			head.key += t["smallfirst"]
		}
		switch {
		case t["critical"] > 0 && !s.state.ReadySet().IsServiceReady(id) && x.path >= t["critical"]*max(horizon, longest):
			fill.class, fill.key = 5, x.path-t["criticallag"]
		case x.isLast:
			fill.class, fill.key = 8, -x.cost
		case x.fillPath*t["urgent"] > end:
			fill.class, fill.key = 6-int(t["merge"]), x.fillPath
		}
		if p := r.priorities[id]; float64(p) < t["prio"] {
			head.class, head.key = p, x.path
		}
		entries = append(entries, head, fill)
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(b.key, a.key)) })
	r.tasks = r.tasks[:0]
	for _, e := range entries {
		r.tasks = append(r.tasks, e.task)
	}
	return r.tasks, true
}
