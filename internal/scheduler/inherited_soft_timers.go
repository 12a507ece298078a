package scheduler

import (
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// softTimers is the part of Timers that measures soft_timeout.
type softTimers struct {
	waits  []inheritedWait
	clocks softClocks
}

type inheritedWait struct {
	service      region.ServiceID
	deadline     clock.Instant
	softTimeout  time.Duration // of the former plan
	replacements []region.InstanceID
}

func (e *softEdges) takeTimers() softTimers {
	t := softTimers{clocks: e.clocks}
	for id, wait := range e.waits {
		if wait.deadline != clock.Never {
			t.waits = append(t.waits, inheritedWait{region.ServiceID(id), wait.deadline, e.plan.Services[id].SoftTimeout, wait.replacements})
		}
	}
	return t
}

// observe drops the timers that an entry ends. Those of a removed service end before its ID can be reused.
func (t *softTimers) observe(state *ledger.State, changes *ledger.Changes) {
	services := state.Plan().Services
	if t.clocks.recovery != state.RecoveryStart() {
		t.waits = nil
	}
	if changes.PlanChanged {
		maps.DeleteFunc(t.clocks.localStartTimes, func(target localTarget, _ clock.Instant) bool { return !target.isAwaited(state) })
		former := t.clocks.startTimes
		t.clocks.startTimes = newSoftClocks(state).startTimes
		for id, startTime := range former {
			if len(services[id].Instances) > 0 && !state.ReadySet().IsServiceReady(region.ServiceID(id)) {
				t.clocks.startTimes[id] = startTime
			}
		}
	}
	t.clocks.observe(state, changes)
	if changes.PlanChanged || changes.ModeChanged || len(changes.Services)+len(changes.Waivers) > 0 {
		t.waits = slices.DeleteFunc(t.waits, func(wait inheritedWait) bool {
			return len(services[wait.service].Instances) == 0 || !lacksOnlySoftDependencies(state, wait.service)
		})
	}
}

func (e *softEdges) inheritTimers(now clock.Instant, t softTimers) {
	for id, startTime := range t.clocks.startTimes {
		e.clocks.startTimes[id] = min(e.clocks.startTimes[id], startTime)
	}
	maps.Copy(e.clocks.localStartTimes, t.clocks.localStartTimes)
	for _, former := range t.waits {
		for _, edge := range e.waits[former.service].localEdges {
			e.scheduleLocalCheck(now, edge, now)
		}
	}
	isRetired := func(id region.InstanceID) bool { return !e.state.HasReplacement(id) }
	for _, former := range t.waits {
		e.setPendingReplacements(former.service, slices.DeleteFunc(former.replacements, isRetired))
	}
	e.updateTimers(now)
	for _, former := range t.waits {
		if wait := &e.waits[former.service]; wait.deadline != clock.Never {
			increase := max(0, e.plan.Services[former.service].SoftTimeout-former.softTimeout)
			wait.deadline = min(wait.deadline, former.deadline.Add(e.speed.ToClock(increase)))
			e.deadlines.Push(wait.deadline, former.service)
		}
	}
}
