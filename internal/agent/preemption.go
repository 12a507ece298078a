package agent

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
)

// takePreemptions returns the grants that the ledger has newly preempted, for certain or as advice.
func (c *Core) takePreemptions(now clock.Instant) (victims, advised []region.Grant) {
	if c.registration == 0 {
		return nil, nil
	}
	victims = c.takeVictims(now, c.assignment.Preemptions, history.PreemptionDetail, func(local *localGrant) *region.Generation { return &local.preemptedGeneration })
	if c.GetOwner() == ledger.OwnerScheduler { // the order precedes the handover, after which nothing would start the daemon again
		return victims, nil
	}
	return victims, c.takeVictims(now, c.assignment.Advisories, history.DetailAdvisoryPreemption, func(local *localGrant) *region.Generation { return &local.advisedGeneration })
}

// takeVictims omits the orders that have been output, and those of grants that have become ready: their report withdraws the order.
func (c *Core) takeVictims(now clock.Instant, orders []region.Grant, detail string, getOutputGeneration func(*localGrant) *region.Generation) (victims []region.Grant) {
	for _, grant := range orders {
		local := c.grants[grant.Instance]
		isStarting := local.Phase == region.PhaseStarting || local.Phase == region.PhaseAdopted
		if local.Grant != grant || !isStarting || *getOutputGeneration(&local) == grant.Generation {
			c.returnUnlaunched(now, grant)
			continue
		}
		*getOutputGeneration(&local) = grant.Generation
		c.grants[grant.Instance] = local
		c.recordGrantEvent(now, grant, history.Event{Kind: history.StopReceived, Detail: detail})
		victims = append(victims, grant)
	}
	return victims
}
