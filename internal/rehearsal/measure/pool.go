package measure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// These limit the time that the bounds take. The most loaded candidates are used.
const (
	maxSingleDomainPools = 4 // per level of the hierarchy, if it has no more domains than that
	maxLimiterPools      = 4
)

// pool is a capacity that many services share: the summed headroom of some disjoint domains, or one
// limit on dependents.
type pool struct {
	*idealSchedule
	exposure   faultExposure
	capacity   float64
	hasMachine []bool
	// isLimited marks, by service, the dependents under limit. It is nil for power.
	isLimited []bool
	limit     manifest.DependentLimitID
}

// demand is what one instance takes of a pool: surge until it is ready and warmup has passed, then steady.
type demand struct {
	surge, steady    float64
	warmup           time.Duration
	preparationSurge float64 // the least that the part of the start which can be prepared takes, in either command
}

func getLimitDemand(service *manifest.Service, limit manifest.DependentLimitID) demand {
	unit := demand{surge: 1, preparationSurge: 1}
	if limit.IsLoad() {
		unit.warmup = getPowerDemand(service).warmup
	}
	return unit
}

func getPowerDemand(service *manifest.Service) demand {
	power := demand{surge: float64(service.StartWatts), preparationSurge: float64(min(service.StartWatts, service.Prepare.Watts))}
	if service.Type != manifest.TypeOneshot {
		power.steady, power.warmup = float64(service.RunWatts), service.Warmup
	}
	return power
}

// member is the successful attempt of a startable instance in a pool.
type member struct {
	ready, duration time.Duration // ready is the earliest possible
	losesPower      bool
	// The part of the start that can be prepared is not in duration, and may run at any time after boot.
	boot, preparationDuration time.Duration
}

// serviceLoad is the part of one service that is in a pool.
type serviceLoad struct {
	demand
	members []member
	// requiredCount of the members must have been ready tail before the goal.
	requiredCount int
	tail          time.Duration
}

// visitLoads passes the load of each service that matters to target. The load is reused between calls.
func (p *pool) visitLoads(target *goal, visit func(*serviceLoad)) {
	var load serviceLoad
	for _, id := range p.layout.Order {
		if p.isLimited != nil && !p.isLimited[id] || target.tails[id] == notRequired && !target.needsInstances {
			continue
		}
		load = serviceLoad{demand: getLimitDemand(&p.layout.Services[id], p.limit), members: load.members[:0], tail: max(0, target.tails[id])}
		if p.isLimited == nil {
			load.demand = getPowerDemand(&p.layout.Services[id])
		}
		first, end := p.layout.GetInstanceRange(id)
		outsideCount, starts := p.replacements.counts[id], p.actual.Starts[id]
		for instance := first; instance < end; instance++ {
			if machine := p.layout.MachineOf[instance]; p.hasMachine[machine] && p.Startable[instance] {
				load.members = append(load.members, member{
					p.instanceReady[instance], starts[instance-first].Duration, p.exposure.losesPower[machine],
					p.actual.Boot[machine], p.getPreparableDuration(instance),
				})
			} else if p.instanceReady[instance] != never {
				outsideCount++
			}
		}
		if target.tails[id] != notRequired {
			load.requiredCount = max(0, p.layout.Services[id].MinReady-outsideCount)
		}
		if load.requiredCount > 0 || target.needsInstances && len(load.members) > 0 {
			visit(&load)
		}
	}
}

// holdsSteadyDraw reports whether the steady draw fits once the largest optional instances are omitted.
func (p *pool) holdsSteadyDraw(target *goal) bool {
	var total float64
	optionalCounts := map[float64]int{} // by steady draw
	p.visitLoads(target, func(load *serviceLoad) {
		requiredCount := load.requiredCount
		if target.needsInstances {
			optionalCounts[load.steady] += len(load.members) - requiredCount
		} else if slices.ContainsFunc(load.members, func(m member) bool { return m.losesPower }) {
			requiredCount = 0 // a dependency that has opened its gate need not run again
		}
		total += load.steady * float64(requiredCount)
	})
	slackCount := target.slackCount
	for _, steady := range slices.Backward(slices.Sorted(maps.Keys(optionalCounts))) {
		omittedCount := min(slackCount, optionalCounts[steady])
		slackCount -= omittedCount
		total += steady * float64(optionalCounts[steady]-omittedCount)
	}
	return total <= p.capacity*(1+roundingMargin)
}

// totalDemand sums the demands of the startable instances under one capacity.
type totalDemand struct{ capacity, surge, steady, energy float64 }

func (t *totalDemand) addInstance(instance demand, duration time.Duration) {
	t.surge += instance.surge
	t.steady += instance.steady
	t.energy += instance.surge * (float64(duration) + float64(instance.warmup))
}

// sortBindingIDs returns the indexes of the totals that isCandidate selects and whose capacity can be
// exceeded, by descending estimate of the time that their starts take.
func sortBindingIDs(totals []totalDemand, isCandidate func(id int) bool) (ids []int) {
	for id, total := range totals {
		if total.surge > total.capacity && total.capacity > 0 && isCandidate(id) {
			ids = append(ids, id)
		}
	}
	estimateTime := func(id int) float64 { return totals[id].energy / max(1, totals[id].capacity-0.7*totals[id].steady) }
	slices.SortStableFunc(ids, func(a, b int) int { return cmp.Compare(estimateTime(b), estimateTime(a)) })
	return ids
}

// listPools returns the pools that are most likely to bind. Any choice gives a valid bound.
func (s *idealSchedule) listPools(exposure faultExposure) (pools []*pool) {
	domains, limiters := s.sumDemands()
	for _, group := range s.listDomainGroups(domains) {
		shared := &pool{idealSchedule: s, exposure: exposure}
		inGroup := make([]bool, len(domains))
		for _, id := range group {
			inGroup[id] = true
			shared.capacity += domains[id].capacity
		}
		for _, path := range s.layout.Ancestors {
			shared.hasMachine = append(shared.hasMachine, slices.ContainsFunc(path, func(id region.DomainID) bool { return inGroup[id] }))
		}
		pools = append(pools, shared)
	}
	binding := sortBindingIDs(limiters, func(int) bool { return true })
	for _, limiter := range binding[:min(len(binding), maxLimiterPools)] {
		shared := &pool{idealSchedule: s, exposure: exposure, capacity: limiters[limiter].capacity, limit: manifest.DependentLimitID(limiter)}
		for _, isSilenced := range exposure.isSilenced {
			shared.hasMachine = append(shared.hasMachine, !isSilenced)
		}
		for _, own := range s.layout.Limiters {
			shared.isLimited = append(shared.isLimited, slices.Contains(own, shared.limit))
		}
		pools = append(pools, shared)
	}
	return pools
}

// sumDemands returns the totals by domain, and by manifest.DependentLimitID.
func (s *idealSchedule) sumDemands() (domains, limiters []totalDemand) {
	for id, domain := range s.layout.Domains {
		domains = append(domains, totalDemand{capacity: float64(domain.Budget - s.layout.IdleDraw[id])})
	}
	for _, fault := range s.actual.Faults {
		if fault.Action == scenario.SetBudget {
			domains[fault.Domain].capacity = max(domains[fault.Domain].capacity, float64(fault.Budget-s.layout.IdleDraw[fault.Domain]))
		}
	}
	for id := range manifest.DependentLimitID(manifest.LimitsPerService * len(s.layout.Services)) {
		limiters = append(limiters, totalDemand{capacity: float64(s.layout.GetDependentLimit(id))})
	}
	for id, service := range s.layout.ServiceOf {
		if !s.Startable[id] {
			continue
		}
		power, duration := getPowerDemand(&s.layout.Services[service]), s.getDuration(region.InstanceID(id))+s.getPreparableDuration(region.InstanceID(id))
		for _, domain := range s.layout.Ancestors[s.layout.MachineOf[id]] {
			domains[domain].addInstance(power, duration)
		}
		for _, limiter := range s.layout.Limiters[service] {
			limiters[limiter].addInstance(getLimitDemand(&s.layout.Services[service], limiter), duration)
		}
	}
	return domains, limiters
}

// listDomainGroups returns, for each level of the hierarchy, all of its binding domains, the most loaded
// half of them, the most loaded quarter and so on. The 1% slack can exceed the instances of one leaf, so
// that only a group of leaves yields a bound.
func (s *idealSchedule) listDomainGroups(totals []totalDemand) (groups [][]int) {
	depths := make([]int, len(totals))
	for _, path := range s.layout.Ancestors {
		for index, domain := range path {
			depths[domain] = len(path) - 1 - index
		}
	}
	for depth := range manifest.MaxDomainDepth {
		level := sortBindingIDs(totals, func(id int) bool { return depths[id] == depth })
		for count := len(level); count > 0; count /= 2 {
			groups = append(groups, level[:count])
		}
		for index := 1; index < len(level) && len(level) <= maxSingleDomainPools; index++ {
			groups = append(groups, level[index:index+1])
		}
	}
	return groups
}
