package agent

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
)

// takeStops returns the grants whose stop the ledger has newly ordered. Only a handover withdraws an order,
// which names one grant of this registration, so it needs no fresh view and cannot reach a later boot.
func (c *Core) takeStops(now clock.Instant) (stops []region.Grant) {
	if c.registration == 0 {
		return c.takeReclaimedGrants()
	}
	hasChanged := !slices.Equal(c.assignment.Stops, c.previousStops)
	for _, grant := range c.assignment.Stops {
		local := c.grants[grant.Instance]
		if isNew := local.stoppedGeneration != grant.Generation || hasChanged && !slices.Contains(c.previousStops, grant); local.Grant == grant && local.Phase.IsOpen() && isNew {
			local.stoppedGeneration = grant.Generation
			c.grants[grant.Instance] = local
			c.recordGrantEvent(now, grant, history.Event{Kind: history.StopReceived})
			stops = append(stops, grant)
		} else {
			c.returnUnlaunched(now, grant)
		}
	}
	c.previousStops = append(c.previousStops[:0], c.assignment.Stops...)
	return stops
}

func (c *Core) returnUnlaunched(now clock.Instant, grant region.Grant) {
	if local := c.grants[grant.Instance]; c.isOwn(grant) && grant.Generation > local.Generation && !local.Phase.IsOpen() {
		c.ReportState(now, region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
	}
}

// GetOwner returns who may start instances here, as far as the agent knows.
func (c *Core) GetOwner() ledger.Owner {
	switch {
	case c.config.HasPassedGate:
		return ledger.OwnerScheduler
	case c.registration == 0:
		return ledger.OwnerLumen
	default:
		return c.assignment.Owner
	}
}

// NoteGateWaiter says that the machine's normal scheduler has reached lumen gate in this boot.
func (c *Core) NoteGateWaiter() {
	if !c.isAtGate {
		c.isAtGate = true
		c.sequence++
		c.subscription.MarkDirty()
	}
}

// repeatObservations follows a skipped plan version, which may have removed an instance and dropped its observation.
func (c *Core) repeatObservations(now clock.Instant) {
	for _, id := range c.observed {
		if local := c.grants[id]; local.Phase == region.PhaseObserved {
			state := local.InstanceState
			local.Phase = region.PhaseIdle
			c.grants[id] = local
			c.ReportState(now, state)
		}
	}
}

// updateObserved returns the instances to probe without a grant, and whether those have changed: on
// a machine that Lumen does not own, all that have no attempt of Lumen's.
func (c *Core) updateObserved(now clock.Instant) (instances []region.InstanceID, hasChanged bool) {
	if c.registration == 0 {
		return nil, false
	}
	if c.GetOwner() != ledger.OwnerLumen {
		for _, grant := range c.assignment.Grants {
			if !c.isOwnedByLumen(grant.Instance) {
				c.returnUnlaunched(now, grant)
			}
		}
		instances = slices.DeleteFunc(slices.Clone(c.config.Plan.Machines[c.config.Machine].Instances),
			func(id region.InstanceID) bool {
				staysCompleted := c.grants[id].Phase == region.PhaseCompleted && !c.config.Plan.Services[c.config.Plan.GetServiceID(id)].HasExecProbe
				return c.grants[id].Phase.IsOpen() || staysCompleted || c.isOwnedByLumen(id)
			})
	}
	for _, id := range c.observed {
		if local := c.grants[id]; local.Phase.IsObservation() && (c.isOwnedByLumen(id) || c.config.Plan.GetInstance(id).IsRemoved) {
			// The ledger has dropped it too.
			local.Phase = region.PhaseIdle
			c.grants[id] = local
		}
	}
	hasChanged, c.observed = !slices.Equal(instances, c.observed), instances
	return instances, hasChanged
}
