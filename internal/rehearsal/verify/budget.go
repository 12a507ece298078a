package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// budgetPeriod is one value of a domain's budget. It takes effect between requested and committed, and
// is certainly replaced at end. A time that has not come is clock.Never.
type budgetPeriod struct {
	budget                    region.Milliwatts
	requested, committed, end clock.Instant
}

type domainState struct {
	budgets []budgetPeriod
}

func (d *domainState) requestBudget(budget region.Milliwatts, now clock.Instant) {
	d.budgets = append(d.budgets, budgetPeriod{budget: budget, requested: now, committed: clock.Never, end: clock.Never})
}

func (d *domainState) commitBudget(budget region.Milliwatts, now clock.Instant) {
	isPending := func(period budgetPeriod) bool { return period.budget == budget && period.committed == clock.Never }
	if !slices.ContainsFunc(d.budgets, isPending) {
		d.requestBudget(budget, now)
	}
	requested := d.budgets[slices.IndexFunc(d.budgets, isPending)].requested
	for index, period := range d.budgets {
		if isPending(period) {
			d.budgets[index].committed = now
		} else if period.committed <= requested { // concurrent calls may commit in either order
			d.budgets[index].end = min(period.end, now)
		}
	}
}

// findHighestBudget returns the highest budget that may have been in force at or after moment.
func (d *domainState) findHighestBudget(moment clock.Instant) region.Milliwatts {
	var highest region.Milliwatts
	for _, period := range d.budgets {
		if period.end >= moment {
			highest = max(highest, period.budget)
		}
	}
	return highest
}

func (c *Checker) getDraw(domain region.DomainID) region.Milliwatts {
	return c.draws[max(0, slices.Index(c.layout.Versions, c.layout))][domain]
}

func (c *Checker) addDraw(id region.InstanceID, change region.Milliwatts) {
	c.addVersionDraw(c.getVersion(id), id, change)
}

func (c *Checker) addVersionDraw(granting *topology.Topology, id region.InstanceID, change region.Milliwatts) {
	domain := granting.Machines[c.layout.MachineOf[id]].Domain
	if c.layout.Versions == nil {
		c.layout.AddDraw(c.draws[0], domain, change)
	}
	for i, version := range c.layout.Versions {
		if version.LedgerIndex >= granting.LedgerIndex {
			version.AddDraw(c.draws[i], domain, change)
		}
	}
}

func (c *Checker) endSurge(id region.InstanceID) {
	if c.instances[id].surging {
		service := c.getPolicy(id)
		c.setSurging(id, false)
		c.addDraw(id, service.RunWatts-service.StartWatts)
	}
}

// checkBudgets checks a start, the only event that raises a draw. The draw is at most what the ledger
// had charged at the domain's latest grant, which is no older than the grant of this start.
func (c *Checker) checkBudgets(id region.InstanceID) {
	for _, domainID := range c.layout.Ancestors[c.layout.MachineOf[id]] {
		domain, draw := &c.domains[domainID], c.getDraw(domainID)
		if budget := domain.findHighestBudget(c.instances[id].earliestGrant); draw > budget && draw-c.sumAttestedIdleWatts(domainID, c.instances[id].earliestGrant) > budget {
			c.reportViolation(ruleBudget, "the start of %s raises the draw of domain %s to %s watts, above budget_watts %s",
				c.layout.FormatInstance(id), c.layout.Domains[domainID].Name, draw, budget)
			return
		}
	}
}
