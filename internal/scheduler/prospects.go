package scheduler

import (
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// prospect says whether an instance is expected to start. Capacity is kept only for one that is. A greater value is worse.
type prospect uint8

const (
	startExpected prospect = iota
	// startDoubtful is a crash loop at maxBackoff. An outlook resolves it to startUnlikely if a higher priority waits in
	// one of its tight domains, and otherwise to startExpected.
	startDoubtful
	// startDeferred is a stop order. Its run_watts stay reserved, and no surge.
	startDeferred
	// startUnlikely is a crash loop that has also outlasted replace_after. A start that has yielded may never fit again.
	startUnlikely
	// startUnlikelyDeferred is startUnlikely with a stop order.
	startUnlikelyDeferred
	// startImpossible needs an operator or a reboot: max_attempts are used, it is held after downtime, or its group exceeds a start limit.
	startImpossible
	prospectCount
)

func (p prospect) isDeferred() bool { return p == startDeferred || p == startUnlikelyDeferred }
func (p prospect) isUnlikely() bool { return p == startUnlikely || p == startUnlikelyDeferred }

// judgeRecord returns the prospect of an instance without its dependencies and its group.
func judgeRecord(state *ledger.State, id region.InstanceID) prospect {
	switch record := state.GetInstance(id); {
	case record.Failures == 0 && record.Hold == 0:
		return startExpected
	case !state.ReadySet().IsConfirmed(state.Plan().Instances[id].Machine): // a reboot may reset its record
		return startExpected
	case record.IsExhausted(state.Plan().GetService(id).MaxAttempts) || record.Phase == region.PhaseIdle && record.IsHeldAfterDowntime():
		return startImpossible
	case record.Phase == region.PhaseIdle && record.IsHeld():
		if judgeFailures(state.Plan(), record) == startUnlikely {
			return startUnlikelyDeferred
		}
		return startDeferred
	default:
		return judgeFailures(state.Plan(), record)
	}
}

// judgeFailures measures the duration of a crash loop by its attempts, so that a failover does not restart it.
func judgeFailures(compiled *plan.Plan, record ledger.Instance) prospect {
	hasMaxBackoff := func(failureCount int) bool {
		return failureCount > 0 && computeBackoff(uint16(failureCount)) == maxBackoff
	}
	switch {
	case record.Phase.IsReady() || !hasMaxBackoff(int(record.Failures)):
		return startExpected
	case hasMaxBackoff(int(record.Failures) - int(compiled.ReplaceAfter/maxBackoff)):
		return startUnlikely
	default:
		return startDoubtful
	}
}

// findWaitingPriorities returns, by domain, the highest priority of an unserved service with an instance there that waits
// only for capacity, or priorityCount. It visits every instance.
func findWaitingPriorities(state *ledger.State) []int {
	compiled := state.Plan()
	priorities := slices.Repeat([]int{priorityCount}, len(compiled.Domains))
	for _, id := range compiled.Order {
		if state.ReadySet().IsServiceReady(id) || state.CheckGate(id).Reason != ledger.ReasonNone {
			continue
		}
		for _, instance := range compiled.Services[id].Instances {
			machine := compiled.Instances[instance].Machine
			if state.GetInstance(instance).Phase != region.PhaseIdle || !state.ReadySet().IsConfirmed(machine) || judgeRecord(state, instance) != startExpected {
				continue
			}
			for _, domain := range compiled.GetDomainPath(machine) {
				priorities[domain] = min(priorities[domain], compiled.Services[id].EffectivePriority)
			}
		}
	}
	return priorities
}

// buildContentionFilter returns a function that reports whether a higher priority waits in a tight domain of an instance.
func buildContentionFilter(state *ledger.State, tightCapacities map[region.DomainID]region.Milliwatts) func(region.InstanceID) bool {
	compiled, getPriorities := state.Plan(), sync.OnceValue(func() []int { return findWaitingPriorities(state) })
	return func(id region.InstanceID) bool {
		return slices.ContainsFunc(compiled.GetDomainPath(compiled.Instances[id].Machine), func(domain region.DomainID) bool {
			_, isTight := tightCapacities[domain]
			return isTight && getPriorities()[domain] < compiled.GetService(id).EffectivePriority
		})
	}
}

// prospects passes the prospect of each instance on to its hard dependents. It is valid until the state changes.
type prospects struct {
	state           *ledger.State
	gates, services map[region.ServiceID]prospect
	worstInstances  map[region.ServiceID]prospect // spares most services their entries in localServices
	localServices   map[localService]prospect
	isContended     func(region.InstanceID) bool            // nil outside an outlook
	resettableExits map[region.InstanceID]region.Generation // likewise
}

func newProspects(state *ledger.State) *prospects {
	return &prospects{state, map[region.ServiceID]prospect{}, map[region.ServiceID]prospect{}, map[region.ServiceID]prospect{}, map[localService]prospect{}, nil, nil}
}

func getCached[K comparable](cache map[K]prospect, key K, compute func(K) prospect) prospect {
	found, isCached := cache[key]
	if !isCached {
		found = compute(key)
		cache[key] = found
	}
	return found
}

// judgeInstance takes a declared instance.
func (p *prospects) judgeInstance(id region.InstanceID) prospect {
	judged := p.judgeWithDependencies(id)
	if judged == startDoubtful && p.isContended != nil && p.isContended(id) {
		return startUnlikely
	}
	return judged
}

func (p *prospects) judgeWithDependencies(id region.InstanceID) prospect {
	compiled, worst := p.state.Plan(), judgeRecord(p.state, id)
	if p.resettableExits[id] != 0 && !p.state.GetInstance(id).HasGrantHold() {
		worst = startExpected
	}
	placement := compiled.Instances[id]
	if p.state.GetInstance(id).Phase != region.PhaseIdle && p.state.ReadySet().IsConfirmed(placement.Machine) {
		return worst
	}
	for _, edgeID := range p.state.ListLocalEdges(placement.Service) {
		if edge := compiled.Edges[edgeID]; !edge.Soft && getCached(p.worstInstances, edge.To, p.judgeAllInstances) != startExpected {
			worst = max(worst, getCached(p.localServices, localService{edge.To, placement.Machine}, p.judgeLocalService))
		}
	}
	return max(worst, getCached(p.gates, placement.Service, p.judgeGate))
}

func (p *prospects) judgeAllInstances(service region.ServiceID) prospect {
	return p.findWorst(p.state.Plan().Services[service].Instances)
}

func (p *prospects) judgeLocalService(local localService) prospect {
	return p.findWorst(p.state.Plan().ListLocalInstances(local.machine, local.service))
}

func (p *prospects) findWorst(instances []region.InstanceID) (worst prospect) {
	for _, id := range instances {
		worst = max(worst, p.judgeInstance(id))
	}
	return worst
}

// judgeGate covers what all instances of a service wait for.
func (p *prospects) judgeGate(id region.ServiceID) (worst prospect) {
	compiled := p.state.Plan()
	if exceedsStartLimits(p.state, id) {
		return startImpossible
	}
	for _, edgeID := range compiled.Services[id].Dependencies {
		if edge := compiled.Edges[edgeID]; !edge.Soft && !edge.MachineScope {
			worst = max(worst, p.judgeService(edge.To))
		}
	}
	return worst
}

// judgeService returns the prospect of min_ready.
func (p *prospects) judgeService(id region.ServiceID) prospect {
	return getCached(p.services, id, func(id region.ServiceID) prospect {
		service, missingCount := &p.state.Plan().Services[id], p.state.GetMinReady(id)
		var counts [prospectCount]int
		for _, replacement := range p.state.ListServiceReplacements(id) {
			switch record := p.state.GetInstance(replacement); {
			case record.IsExhausted(service.MaxAttempts) || record.IsHeld():
			case record.Phase == region.PhaseIdle:
				counts[max(judgeFailures(p.state.Plan(), record), getCached(p.gates, id, p.judgeGate))]++
			default:
				counts[judgeFailures(p.state.Plan(), record)]++
			}
		}
		for _, instance := range service.Instances {
			if counts[startExpected] < missingCount {
				counts[p.judgeInstance(instance)]++
			}
		}
		for current, count := range counts {
			if missingCount -= count; missingCount <= 0 {
				return prospect(current)
			}
		}
		return startImpossible
	})
}

// exceedsStartLimits reports whether the start limits admit fewer members at once than a group lacks.
func exceedsStartLimits(state *ledger.State, id region.ServiceID) bool {
	compiled, missingCount := state.Plan(), state.CountMissingMembers(id)
	if compiled.Services[id].StartTogether == manifest.TogetherNone || missingCount == 0 {
		return false
	}
	idle := slices.DeleteFunc(slices.Clone(compiled.Services[id].Instances), func(member region.InstanceID) bool {
		record := state.GetInstance(member)
		return record.Phase != region.PhaseIdle && !record.IsStopping() && state.ReadySet().IsConfirmed(compiled.Instances[member].Machine)
	})
	return isAboveServiceLimits(state, id, missingCount) || countAdmittedStarts(compiled, idle) < missingCount
}

// mayExceedStartLimits is true wherever exceedsStartLimits is, and visits no member.
func (s *trackedState) mayExceedStartLimits(id region.ServiceID) bool {
	missingCount := s.state.CountMissingMembers(id)
	return missingCount > 0 && (s.services[id].exceedsMachineLimits || isAboveServiceLimits(s.state, id, missingCount))
}
