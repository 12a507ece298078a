package scheduler

import (
	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
)

// SetLaunchBacklog takes what each heartbeat says about the queue of grants that its machine has not launched.
//
// Invariant: a machine with a backlog gets no further bulk start, which would hold power and start limits while it waits.
// An agent empties its queue in bounded time, so the restriction ends by itself.
func (s *Scheduler) SetLaunchBacklog(machine region.MachineID, hasBacklog bool) {
	if s.backlogs.Test(uint(machine)) == hasBacklog {
		return
	}
	s.backlogs.SetTo(uint(machine), hasBacklog)
	if !hasBacklog {
		s.unparkMachine(machine)
		s.needsPass = true
	}
}

func (s *Scheduler) awaitsBacklog(id region.InstanceID) bool {
	placement := &s.plan.Instances[id]
	return s.backlogs.Test(uint(placement.Machine)) && s.plan.IsBulkService(placement.Service)
}

// CaptureLaunchBacklogs returns a copy of the set of machines with a backlog.
func (s *Scheduler) CaptureLaunchBacklogs() *bitset.BitSet { return s.backlogs.Clone() }
