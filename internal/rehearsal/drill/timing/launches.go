package timing

import (
	"cmp"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// launchTracker measures, for first attempts, the time from the readiness of the process that
// satisfies the last dependency to the launch. It omits groups, waived edges and machines that
// registered later. It cannot see budgets and start limits, so it includes the waits for those.
type launchTracker struct {
	plan                *plan.Plan
	instances           []instanceProgress
	services            []serviceProgress
	delays, firstDelays samples
	// commitDelays, of all launches, begin when a node applies the index of the view that brings the grant.
	commitDelays samples
	commitTimes  map[region.LedgerIndex]clock.Instant
}

type instanceProgress struct {
	readyTime                clock.Instant // the first
	commitTime               clock.Instant // of its latest grant
	hasStarted, isUnreported bool
}

type serviceProgress struct {
	readyTime  clock.Instant // when readyCount reached min_ready
	readyCount int
	hasStarted bool
}

func newLaunchTracker(compiled *plan.Plan) launchTracker {
	return launchTracker{
		plan: compiled, instances: make([]instanceProgress, len(compiled.Instances)), services: make([]serviceProgress, len(compiled.Services)),
		commitTimes: map[region.LedgerIndex]clock.Instant{},
	}
}

func (t *launchTracker) getInstance(event history.Event) *instanceProgress {
	return &t.instances[t.plan.Services[event.Service].Instances[event.Index]]
}

// takeUnreported is true once after each ProcessReady, so the end of a warmup is no second ready record.
func (t *launchTracker) takeUnreported(event history.Event) (isUnreported bool) {
	instance := t.getInstance(event)
	isUnreported, instance.isUnreported = instance.isUnreported, false
	return isUnreported
}

func (t *launchTracker) observeReady(event history.Event) {
	instance, service := t.getInstance(event), &t.services[event.Service]
	instance.isUnreported = true
	if instance.readyTime != 0 {
		return
	}
	instance.readyTime = event.Time
	service.readyCount++
	if service.readyCount == t.plan.Services[event.Service].MinReady {
		service.readyTime = event.Time
	}
}

func (t *launchTracker) observeEntry(event history.Event) {
	t.commitTimes[event.LedgerIndex] = cmp.Or(t.commitTimes[event.LedgerIndex], event.Time)
}

func (t *launchTracker) observeGrant(event history.Event) {
	t.getInstance(event).commitTime = t.commitTimes[event.LedgerIndex]
}

func (t *launchTracker) observeStart(event history.Event, machine *machineState) {
	instance, service := t.getInstance(event), &t.services[event.Service]
	if instance.commitTime != 0 {
		t.commitDelays.addDelay(instance.commitTime, event.Time)
	}
	if !instance.hasStarted && t.plan.Services[event.Service].StartTogether == manifest.TogetherNone {
		if gateTime := t.findGateTime(event); gateTime != 0 && machine.isHealthySince(gateTime) {
			t.delays.addDelay(gateTime, event.Time)
			if !service.hasStarted {
				t.firstDelays.addDelay(gateTime, event.Time)
			}
		}
	}
	instance.hasStarted, service.hasStarted = true, true
}

// findGateTime returns 0 if the instance has no dependency, or one that is not satisfied.
func (t *launchTracker) findGateTime(event history.Event) (gateTime clock.Instant) {
	isSatisfied := true
	addReadyTime := func(readyTime clock.Instant) {
		gateTime, isSatisfied = max(gateTime, readyTime), isSatisfied && readyTime != 0
	}
	for _, id := range t.plan.Services[event.Service].Dependencies {
		if edge := t.plan.Edges[id]; edge.MachineScope {
			for _, local := range t.plan.ListLocalInstances(event.Machine, edge.To) {
				addReadyTime(t.instances[local].readyTime)
			}
		} else if t.plan.Services[edge.To].MinReady > 0 {
			addReadyTime(t.services[edge.To].readyTime)
		}
	}
	if !isSatisfied {
		return 0
	}
	return gateTime
}
