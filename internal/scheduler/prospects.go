package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// prospect says whether an instance is expected to start. Capacity is kept only for one that is. A greater value is worse.
type prospect uint8

const (
	startExpected prospect = iota
	// startDeferred is a stop order for an instance that has not failed. Its run_watts stay reserved, and no surge.
	startDeferred
	// startUnlikely is a crash loop for which isCrashLoopYielding holds.
	startUnlikely
	// startImpossible needs an operator or a reboot: max_attempts are used, it is held after downtime, it was stopped while failing, or its group exceeds a start limit.
	startImpossible
	prospectCount
)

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
		if record.Failures > 0 {
			return startImpossible
		}
		return startDeferred
	case isCrashLoopYielding(state, state.Plan().GetService(id), record):
		return startUnlikely
	default:
		return startExpected
	}
}

// isCrashLoopYielding holds from maxBackoff on while a higher priority is unserved. Otherwise the fault gets replace_after
// to pass, like a machine that has not booted, because a start that has yielded may never fit again.
func isCrashLoopYielding(state *ledger.State, service *plan.Service, record ledger.Instance) bool {
	hasMaxBackoff := func(failureCount int) bool {
		return failureCount > 0 && computeBackoff(uint16(failureCount)) == maxBackoff
	}
	compiled := state.Plan()
	isUnservedAbove := func(id region.ServiceID) bool {
		return compiled.Services[id].EffectivePriority < service.EffectivePriority && !state.ReadySet().IsServiceReady(id)
	}
	return hasMaxBackoff(int(record.Failures)-int(compiled.ReplaceAfter/maxBackoff)) ||
		hasMaxBackoff(int(record.Failures)) && slices.ContainsFunc(compiled.Order, isUnservedAbove)
}

// prospects passes the prospect of each instance on to its hard dependents. It is valid until the state changes.
type prospects struct {
	state           *ledger.State
	gates, services map[region.ServiceID]prospect
	worstInstances  map[region.ServiceID]prospect // spares most services their entries in localServices
	localServices   map[localService]prospect
}

func newProspects(state *ledger.State) *prospects {
	return &prospects{state, map[region.ServiceID]prospect{}, map[region.ServiceID]prospect{}, map[region.ServiceID]prospect{}, map[localService]prospect{}}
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
	compiled, worst := p.state.Plan(), judgeRecord(p.state, id)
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
			case isCrashLoopYielding(p.state, service, record):
				counts[startUnlikely]++
			case record.Phase == region.PhaseIdle:
				counts[getCached(p.gates, id, p.judgeGate)]++
			default:
				counts[startExpected]++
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
