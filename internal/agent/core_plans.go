package agent

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// GetNeededPlan returns the plan that the driver must load and pass to OfferPlans, if there is one.
func (c *Core) GetNeededPlan() (plan.Revision, bool) { return c.subscription.GetNeededPlan() }

// OfferPlans replaces the plans that the driver has loaded. The view adopts one when the ledger activates it.
func (c *Core) OfferPlans(plans ...*plan.Plan) { c.subscription.OfferPlans(plans...) }

// GetRoutingPlan returns the plan whose relay group the machine must use. It may be ahead of the
// view's, because only the relays of the active plan can advance the view.
func (c *Core) GetRoutingPlan() *plan.Plan {
	if next := c.view.NextPlan(); next != nil && next.Revision == c.subscription.PlanStatus().Active {
		return next
	}
	return c.view.Plan()
}

// followViewPlan follows the services that launches depend on, and that new instances look up first.
func (c *Core) followViewPlan() {
	compiled := c.view.Plan()
	for _, instance := range compiled.Machines[c.config.Machine].Instances {
		c.followDependencies(instance)
	}
	c.forgetReclaimed(compiled)
	c.followLookupPlan(compiled)
	c.config.Plan = compiled
	c.followReplacements()
}

// forgetReclaimed drops the closed grants and the observations whose IDs next gives to other instances. An open grant
// is already that of the new instance, and the agent had restarted with an outdated plan.
func (c *Core) forgetReclaimed(next *plan.Plan) {
	isReclaimed := func(id region.InstanceID) bool {
		return !c.grants[id].Phase.IsOpen() && !next.HasSameInstance(c.config.Plan, id)
	}
	maps.DeleteFunc(c.callers.ids, func(id region.InstanceID, _ string) bool { return isReclaimed(id) })
	maps.DeleteFunc(c.grants, func(id region.InstanceID, _ localGrant) bool { return isReclaimed(id) })
}

// isOfLaterPlan reports whether only a plan after compiled can place grant on machine. An older grant that
// compiled does not place there is of a former instance, whose ID has passed to another machine.
func isOfLaterPlan(compiled *plan.Plan, machine region.MachineID, grant region.Grant) bool {
	return !compiled.CanRunOn(grant.Instance, machine) && grant.Generation >= compiled.BaseGeneration
}

// takeReclaimedGrants returns, once, the open grants whose IDs have passed to other machines. Only a false fence of a
// removed machine leaves one. The ledger stops all else that such a machine runs, and cannot name these.
func (c *Core) takeReclaimedGrants() (grants []region.Grant) {
	if c.assignment == nil {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(c.grants)) {
		local := c.grants[id]
		// An earlier agent may have lifted the fence, and ended before it sent the signal.
		isReclaimed := !c.isOwn(local.Grant) && (c.assignment.IsFenced || !isOfLaterPlan(c.config.Plan, c.config.Machine, local.Grant))
		if local.Phase.IsOpen() && isReclaimed && local.stoppedGeneration != local.Generation {
			local.stoppedGeneration = local.Generation
			c.grants[id], grants = local, append(grants, local.Grant)
		}
	}
	return grants
}

// holdsDependencies is false for one round trip after a plan has added a dependency.
func (c *Core) holdsDependencies(instance region.InstanceID) bool {
	compiled := c.view.Plan()
	for _, edge := range compiled.Services[compiled.GetServiceID(instance)].Dependencies {
		if !c.view.HoldsService(compiled.Edges[edge].To) {
			return false
		}
	}
	return true
}

// isOfActivePlan is false for a grant that was checked against an earlier plan. The agent returns it,
// so a process always has the command, edges and watts of one plan.
func (c *Core) isOfActivePlan(grant region.Grant) bool {
	return grant.Generation >= c.subscription.PlanStatus().FirstGeneration
}

func (c *Core) getStagedVersion() plan.Version {
	if next := c.view.NextPlan(); next != nil {
		return next.Revision.Version()
	}
	return 0
}
