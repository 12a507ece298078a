package agent

import (
	"slices"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// lookupState is the evidence of undeclared dependencies that every heartbeat repeats.
//
// Invariant: the table has only lookups that a grant sent, or may have sent, while it was starting. One stays until its
// instance is ready, so the report of a failed attempt carries its cause, and a new leader learns all from one heartbeat.
type lookupState struct {
	table  attribution.Table
	starts *attribution.Starts // nil after a change
}

// GetStarts returns the same value until a start begins or ends, or the plan changes.
func (c *Core) GetStarts() *attribution.Starts {
	if c.lookups.starts == nil {
		c.lookups.starts = &attribution.Starts{Plan: c.config.Plan}
		for _, id := range c.listHosted() {
			if local := c.grants[id]; isStartingPhase(local.Phase) && !id.IsPreparation() && c.isOwn(local.Grant) {
				c.lookups.starts.Grants = append(c.lookups.starts.Grants, local.Grant)
			}
		}
	}
	return c.lookups.starts
}

func isStartingPhase(phase region.Phase) bool {
	return phase == region.PhaseStarting || phase == region.PhaseAdopted
}

// NoteLookup takes a lookup of a service that was not ready. It counts for its owner, or each candidate, that does not declare the service.
func (c *Core) NoteLookup(evidence attribution.Evidence) {
	if evidence.Starts.Plan != c.config.Plan {
		return
	}
	for _, grant := range evidence.Starts.ListSuspects(evidence.Service) {
		lookup := region.Lookup{Grant: grant, Service: evidence.Service, IsIdentified: evidence.Owner == grant}
		local := c.grants[grant.Instance]
		if !lookup.IsIdentified && !slices.Contains(evidence.Candidates, grant) || local.Grant != grant || !isStartingPhase(local.Phase) && local.Phase != region.PhaseExited {
			continue
		}
		if c.lookups.table.Add(evidence.Time, lookup, c.config.Speed.ToClock(region.LookupRepeatInterval), c.isLookupOutdated) {
			c.subscription.NoteReport()
		}
	}
}

func (c *Core) isLookupOutdated(lookup region.Lookup) bool {
	local := c.grants[lookup.Instance]
	return local.Grant != lookup.Grant || !local.Phase.IsOpen() || c.view.CountReady(lookup.Service) >= c.view.GetMinReady(lookup.Service)
}

// followLookupState takes each change of a grant's phase.
func (c *Core) followLookupState(state region.InstanceState) {
	c.lookups.starts = nil
	if state.Phase.IsReady() || state.Phase.IsUnready() || state.Phase == region.PhaseExitedAfterReady {
		c.lookups.table.Delete(func(lookup region.Lookup) bool { return lookup.Instance == state.Instance })
	}
}

// followLookupPlan drops the lookups that next declares, and those whose IDs it gives to others.
func (c *Core) followLookupPlan(next *plan.Plan) {
	c.lookups.starts = nil
	c.lookups.table.Delete(func(lookup region.Lookup) bool {
		return !next.HasSameInstance(c.config.Plan, lookup.Instance) || !next.HasService(lookup.Service, c.config.Plan.Services[lookup.Service].Name) ||
			next.Services[lookup.Service].Admission == plan.Removed || attribution.IsDeclared(next, lookup.Instance, lookup.Service)
	})
}
