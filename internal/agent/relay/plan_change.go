package relay

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/plan"
)

// OfferPlans takes the plans that the machine's agent has loaded, of which the first is or was active.
// A relay follows only a plan that leaves its group unchanged. For any other its agent replaces it.
func (c *Core) OfferPlans(now clock.Instant, plans []*plan.Plan) {
	view, active := c.view, plans[0]
	hasOtherGroup := func(offered *plan.Plan) bool { return !offered.HasRelayGroupOf(view.Plan(), c.group.Machines[0]) }
	// An idle relay gets no update, and would keep its old plan in memory.
	if now >= c.idleTime && active.Revision.IsNewerThan(view.Plan().Revision) && !hasOtherGroup(active) {
		view.ReplacePlan(active)
		c.publisher.SetPlan(active)
	}
	c.Subscription.OfferPlans(slices.DeleteFunc(slices.Clone(plans), hasOtherGroup)...)
}
