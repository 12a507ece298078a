package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// needsOperator reports whether an instance on a confirmed machine has used its max_attempts, or is held after downtime.
func needsOperator(state *ledger.State, id region.InstanceID) bool {
	record := state.GetInstance(id)
	return (record.Failures > 0 || record.Hold != 0) && state.ReadySet().IsConfirmed(state.GetPlacement(id).Machine) && // a reboot may reset its record
		(record.IsExhausted(state.Plan().GetService(id.Original()).MaxAttempts) || record.Phase == region.PhaseIdle && record.IsHeldAfterDowntime())
}

// isStoppedIdle reports whether a stop order keeps an instance on a confirmed machine from starting.
func isStoppedIdle(state *ledger.State, id region.InstanceID) bool {
	record := state.GetInstance(id)
	return record.Phase == region.PhaseIdle && record.IsHeld() && state.ReadySet().IsConfirmed(state.GetPlacement(id).Machine)
}

// isCrashLooping reports whether an unready instance on a confirmed machine has failed extraCount attempts at maxBackoff. Attempts
// measure the duration, so that a failover does not restart it.
func isCrashLooping(state *ledger.State, id region.InstanceID, extraCount int) bool {
	record := state.GetInstance(id)
	failureCount := int(record.Failures) - extraCount
	return failureCount > 0 && !record.Phase.IsReady() && computeBackoff(uint16(failureCount)) == maxBackoff && state.ReadySet().IsConfirmed(state.GetPlacement(id).Machine)
}

// expectations finds the instances that are expected to start, with their hard dependencies. It is valid until the state changes.
type expectations struct {
	state           *ledger.State
	gates, services map[region.ServiceID]bool
	localServices   map[localService]bool
}

func newExpectations(state *ledger.State) *expectations {
	return &expectations{state, map[region.ServiceID]bool{}, map[region.ServiceID]bool{}, map[localService]bool{}}
}

func getCached[K comparable](cache map[K]bool, key K, compute func(K) bool) bool {
	found, isCached := cache[key]
	if !isCached {
		found = compute(key)
		cache[key] = found
	}
	return found
}

// isExpected takes an instance or a replacement.
func (e *expectations) isExpected(id region.InstanceID) bool {
	placement := e.state.GetPlacement(id)
	switch {
	case needsOperator(e.state, id) || isStoppedIdle(e.state, id) || isCrashLooping(e.state, id, 0):
		return false
	case e.state.GetInstance(id).Phase != region.PhaseIdle && e.state.ReadySet().IsConfirmed(placement.Machine):
		return true
	}
	return getCached(e.gates, placement.Service, e.isGateExpected) && !slices.ContainsFunc(e.state.ListLocalEdges(placement.Service), func(edgeID plan.EdgeID) bool {
		edge := e.state.Plan().Edges[edgeID]
		return !edge.Soft && !getCached(e.localServices, localService{edge.To, placement.Machine}, e.isLocalServiceExpected)
	})
}

func (e *expectations) isLocalServiceExpected(local localService) bool {
	return !slices.ContainsFunc(e.state.Plan().ListLocalInstances(local.machine, local.service), func(id region.InstanceID) bool { return !e.isExpected(id) })
}

// isGateExpected covers what all instances of a service wait for.
func (e *expectations) isGateExpected(id region.ServiceID) bool {
	compiled := e.state.Plan()
	return !exceedsStartLimits(e.state, id) && !slices.ContainsFunc(compiled.Services[id].Dependencies, func(edgeID plan.EdgeID) bool {
		edge := compiled.Edges[edgeID]
		return !edge.Soft && !edge.MachineScope && !getCached(e.services, edge.To, e.isMinReadyExpected)
	})
}

func (e *expectations) isMinReadyExpected(id region.ServiceID) bool {
	missingCount := e.state.GetMinReady(id)
	for _, instances := range [][]region.InstanceID{e.state.ListServiceReplacements(id), e.state.Plan().Services[id].Instances} {
		for _, instance := range instances {
			if missingCount > 0 && e.isExpected(instance) {
				missingCount--
			}
		}
	}
	return missingCount <= 0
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
	return isAboveServiceLimits(state, id, missingCount) || len(listConcurrentStarts(compiled, idle, nil)) < missingCount
}

// mayExceedStartLimits is true wherever exceedsStartLimits is, and visits no member.
func (s *trackedState) mayExceedStartLimits(id region.ServiceID) bool {
	missingCount := s.state.CountMissingMembers(id)
	return missingCount > 0 && (s.services[id].exceedsMachineLimits || isAboveServiceLimits(s.state, id, missingCount))
}
