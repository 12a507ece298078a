package scheduler

import (
	"iter"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// localTarget is the target of soft edges with machine scope, on one machine.
type localTarget struct {
	service region.ServiceID
	machine region.MachineID
}

// isAwaited reports whether the clock of the target may run.
func (t localTarget) isAwaited(state *ledger.State) bool {
	ready := state.ReadySet()
	return ready.IsConfirmed(t.machine) && !ready.IsEdgeSatisfied(plan.Edge{To: t.service, MachineScope: true}, t.machine)
}

// dropLocalClocks ends the clocks of the targets that have become ready, and those of suspended machines.
func (c *softClocks) dropLocalClocks(state *ledger.State, changes *ledger.Changes) {
	if len(c.localStartTimes) == 0 {
		return
	}
	dropClocks := func(ids []region.InstanceID) {
		for _, id := range ids {
			target := localTarget{state.Plan().Instances[id].Service, state.Plan().Instances[id].Machine}
			if _, isRunning := c.localStartTimes[target]; isRunning && !target.isAwaited(state) {
				delete(c.localStartTimes, target)
			}
		}
	}
	dropClocks(changes.Records)
	for _, machine := range changes.Confirmations {
		dropClocks(state.Plan().Machines[machine].Instances)
	}
}

// joinLocalClock is joinClock for an edge with machine scope, on the machine of one waiting instance.
func (e *softEdges) joinLocalClock(now clock.Instant, edge plan.Edge, machine region.MachineID) clock.Instant {
	target := localTarget{edge.To, machine}
	if !target.isAwaited(e.state) {
		return clock.Never
	}
	if _, isRunning := e.clocks.localStartTimes[target]; !isRunning {
		e.clocks.localStartTimes[target] = now
	}
	return e.clocks.localStartTimes[target].Add(e.speed.ToClock(e.plan.Services[edge.From].SoftTimeout))
}

// scheduleLocalCheck makes hasLocalTimeoutPassed visit the instances of an edge's dependent at dueTime, unless it will sooner.
func (e *softEdges) scheduleLocalCheck(now clock.Instant, id plan.EdgeID, dueTime clock.Instant) {
	if dueTime < e.localDueTimes[id] {
		e.localDueTimes[id] = dueTime
		e.deadlines.Push(max(now, dueTime), e.plan.Edges[id].From)
	}
}

// hasLocalTimeoutPassed reports whether an instance lacks an edge with machine scope on a machine where soft_timeout has passed.
func (e *softEdges) hasLocalTimeoutPassed(now clock.Instant, id plan.EdgeID) bool {
	if now < e.localDueTimes[id] {
		return false
	}
	dueTime, visitTime := clock.Never, now
	for _, timeoutTime := range e.listLocalTimeouts(now, id) {
		if timeoutTime <= now {
			return true
		}
		dueTime, visitTime = min(dueTime, timeoutTime), visitTime.Add(localVisitInterval)
	}
	e.localDueTimes[id] = clock.Never
	e.scheduleLocalCheck(now, id, max(dueTime, visitTime))
	return false
}

// localVisitInterval is the time between two checks of an edge, for each waiting instance. A large service has a timeout on each machine.
const localVisitInterval = 25 * time.Microsecond

// listLocalTimeouts yields the machine of each instance that waits where an edge is in force, and the end of soft_timeout there.
func (e *softEdges) listLocalTimeouts(now clock.Instant, id plan.EdgeID) iter.Seq2[region.MachineID, clock.Instant] {
	edge := e.plan.Edges[id]
	return func(yield func(region.MachineID, clock.Instant) bool) {
		for _, instance := range slices.Concat(e.plan.Services[edge.From].Instances, e.waits[edge.From].replacements) {
			if !e.isInstanceWaiting(instance) {
				continue
			}
			if machine := e.state.GetPlacement(instance).Machine; !e.state.IsWaivedOn(id, machine) && !yield(machine, e.joinLocalClock(now, edge, machine)) {
				return
			}
		}
	}
}

func (e *softEdges) listTimedOutMachines(now clock.Instant, id plan.EdgeID) (machines []region.MachineID) {
	for machine, timeoutTime := range e.listLocalTimeouts(now, id) {
		if timeoutTime <= now {
			machines = append(machines, machine)
		}
	}
	return machines
}
