package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// SetLookups takes the present set of a machine's lookups, from each of its heartbeats. It copies lookups, whose IDs must be within the plan.
func (s *Scheduler) SetLookups(_ clock.Instant, machine region.MachineID, lookups []region.Lookup) {
	if !slices.Equal(s.lookups[machine], lookups) {
		s.lookups[machine] = slices.Clone(lookups)
	}
}

// ObservedWait says why the idle instances of a service wait although its declared dependencies may be ready.
// Without Dependencies and Lookups, its starts were overdue and have yielded their capacity.
type ObservedWait struct {
	Service      region.ServiceID
	Dependencies []region.ServiceID // the targets of its observed edges that are not ready
	Lookups      []region.ServiceID // the other unready services that its present starts have asked for
	// NextTrialTime is when further instances start anyway, at the latest. It is clock.Never while none could start.
	NextTrialTime clock.Instant
}
