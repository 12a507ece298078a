package coordinator

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// gateSurge lists the starts for which an opened gate is still charged. Followers keep it too, with timers that have not run.
type gateSurge struct {
	openIndex region.LedgerIndex
	starts    []foreignStart
}

type foreignStart struct {
	ledger.ForeignStart
	remainingTime time.Duration
	wasReady      bool
}

// getForeignStartTimeout bounds the charge of a start that no probe sees ready: its instance may have been retired.
func (c *Coordinator) getForeignStartTimeout(service region.ServiceID) time.Duration {
	return c.scheduler.GetOverdueDelay(service) + c.config.Scheduler.Speed.ToClock(c.state.Plan().Services[service].Warmup)
}

func (c *Coordinator) observeOpenedGates(now clock.Instant, changes *ledger.Changes) {
	if c.state.CountGateSurges() == 0 {
		clear(c.surges)
		return
	}
	for _, opened := range changes.OpenedGates {
		c.CompleteScheduler(now) // the leader has its own, so this one is nearly built
		c.surges[opened.Machine] = &gateSurge{c.state.Index(), column.Map(opened.Starts, func(start ledger.ForeignStart) foreignStart {
			return foreignStart{ForeignStart: start, remainingTime: c.getForeignStartTimeout(start.Service)}
		})}
	}
}

// advanceSurges runs the timers for one gateReviewInterval, and returns the charges that have fallen.
func (c *Coordinator) advanceSurges() (lowered []ledger.GateSurge) {
	if c.state.CountGateSurges() == 0 {
		return nil
	}
	var longestTimeout time.Duration
	for service := range region.ServiceID(len(c.state.Plan().Services)) {
		longestTimeout = max(longestTimeout, c.getForeignStartTimeout(service))
	}
	for id := range region.MachineID(len(c.state.Plan().Machines)) {
		machine := c.state.GetMachine(id)
		if machine.GateSurge == 0 {
			continue
		}
		if c.surges[id] == nil { // a snapshot holds only the sum
			c.surges[id] = &gateSurge{c.state.Index(), []foreignStart{{ForeignStart: ledger.ForeignStart{Surge: machine.GateSurge}, remainingTime: longestTimeout}}}
		}
		watts := machine.GateSurge
		switch surge := c.surges[id]; {
		case machine.IsFenced || machine.IsUnpowered:
			watts = 0
		case machine.Status == ledger.StatusHeard && c.liveness.machines[id].heardIndex >= surge.openIndex: // else it may open its gate only later
			watts = c.advanceForeignStarts(id, surge)
		}
		if watts < machine.GateSurge {
			lowered = append(lowered, ledger.GateSurge{Machine: id, Watts: watts})
		}
	}
	return lowered
}

// advanceForeignStarts drops the starts that have ended, and returns the surge of the others.
func (c *Coordinator) advanceForeignStarts(machine region.MachineID, surge *gateSurge) (watts region.Milliwatts) {
	compiled := c.state.Plan()
	for i := range surge.starts {
		start := &surge.starts[i]
		start.remainingTime -= gateReviewInterval
		isProbed := start.IsDeclared && slices.Contains(compiled.Machines[machine].Instances, start.Instance) &&
			compiled.GetServiceID(start.Instance) == start.Service // the plan may have changed
		if !start.wasReady && isProbed && c.state.GetInstance(start.Instance).Phase.IsReady() {
			start.wasReady, start.remainingTime = true, c.config.Scheduler.Speed.ToClock(compiled.GetService(start.Instance).Warmup)
		}
	}
	surge.starts = slices.DeleteFunc(surge.starts, func(start foreignStart) bool { return start.remainingTime <= 0 })
	for _, start := range surge.starts {
		watts += start.Surge
	}
	return watts
}
