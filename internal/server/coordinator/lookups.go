package coordinator

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
)

// passLookups gives the scheduler a machine's lookups, unless their IDs may mean something else in the active plan.
// The machine repeats them once it has that plan.
func (c *Coordinator) passLookups(now clock.Instant, heartbeat *protocol.Heartbeat) {
	compiled := c.state.Plan()
	isInvalid := func(lookup region.Lookup) bool {
		return int(lookup.Service) >= len(compiled.Services) || !compiled.CanRunOn(lookup.Instance, heartbeat.Machine)
	}
	if len(heartbeat.Lookups) == 0 || !c.state.MayUseFormerIDs(heartbeat.ViewIndex) && !slices.ContainsFunc(heartbeat.Lookups, isInvalid) {
		c.scheduler.SetLookups(now, heartbeat.Machine, heartbeat.Lookups)
	}
}
