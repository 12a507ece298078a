package measure

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// stableReadiness is how long a daemon must be ready before its attempt has succeeded.
const stableReadiness = time.Minute

// countExcusableAttempts returns how many attempts beyond max_attempts Lumen may give to an instance that has lacked an undeclared dependency.
func countExcusableAttempts(service *manifest.Service) int {
	if service.Type != manifest.TypeDaemon || service.MaxAttempts == 1 {
		return 0
	}
	return service.MaxAttempts
}

// countFailuresAfterExit returns the failed attempts in a row of an instance whose process exits now (docs/instances.md).
func (t *Tracker) countFailuresAfterExit(id region.InstanceID) int32 {
	state, service := &t.instances[id], t.layout.ServiceOf[id]
	wasLost := func(edge manifest.Dependency) bool {
		dependency := &t.services[edge.Service]
		return dependency.outageTime > state.startTime || edge.MachineScope && dependency.lossTime > state.startTime
	}
	switch {
	case !state.live || state.isStopped:
		return state.failureCount
	case state.starting:
		return state.failureCount + 1
	case t.layout.Services[service].Type == manifest.TypeOneshot || t.now-state.firstReadyTime >= stableReadiness ||
		slices.ContainsFunc(t.layout.Hard[service], wasLost):
		return 0
	default:
		return state.failureCount + 1
	}
}

// awaitsExcuse reports whether an unserved service may have used its attempts on an overloaded dependency. The stall deadline bounds the wait.
func (t *Tracker) awaitsExcuse() bool {
	isLimited := func(edge manifest.Dependency) bool {
		return slices.ContainsFunc(t.actual.Capacities, func(row scenario.Capacity) bool { return row.Service == edge.Service })
	}
	for id := range region.ServiceID(len(t.services)) {
		if countExcusableAttempts(&t.layout.Services[id]) > 0 && t.isUnserved(id) && slices.ContainsFunc(t.layout.Hard[id], isLimited) {
			return true
		}
	}
	return false
}
