package agent

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// takePreemptions returns the grants that the ledger has newly preempted. It omits those that have become
// ready: their report withdraws the order.
func (c *Core) takePreemptions(now clock.Instant) (victims []region.Grant) {
	if c.registration == 0 {
		return nil
	}
	for _, grant := range c.assignment.Preemptions {
		local := c.grants[grant.Instance]
		isStarting := local.Phase == region.PhaseStarting || local.Phase == region.PhaseAdopted
		if local.Grant != grant || !isStarting || local.preemptedGeneration == grant.Generation {
			c.returnUnlaunched(now, grant)
			continue
		}
		local.preemptedGeneration = grant.Generation
		c.grants[grant.Instance] = local
		c.recordGrantEvent(now, grant, history.Event{Kind: history.StopReceived, Detail: history.PreemptionDetail})
		victims = append(victims, grant)
	}
	return victims
}
