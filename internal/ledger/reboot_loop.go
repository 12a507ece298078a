package ledger

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// overdueMargin matches the time beyond its estimate after which the scheduler takes a start for hung.
const overdueMargin = 2 * time.Minute

// rebootLoop counts the boots in a row that ended before an instance was ready, and too soon for it to become overdue
// or for its machine to become lost. Each reboot restarts both of those clocks, so only this record shows the fault.
type rebootLoop struct {
	count uint32
	// firstBootIndex is the BootIndex of the first of them. A later outage of the region ends the loop.
	firstBootIndex region.LedgerIndex
	// deadline is the ledger time from which the present boot is too long to continue the loop.
	deadline time.Duration
}

// CountInterruptedBoots returns the length of the reboot loop of a machine, or 0.
func (s *State) CountInterruptedBoots(id region.MachineID) int {
	loop := &s.machines[id].rebootLoop
	if s.Time() >= loop.deadline || loop.firstBootIndex <= s.RecoveryStart().Index {
		return 0
	}
	return int(loop.count)
}

// IsInRebootLoop reports whether a machine keeps rebooting before its instances are ready.
func (s *State) IsInRebootLoop(id region.MachineID) bool {
	return s.CountInterruptedBoots(id) >= failureThreshold
}

// followRebootLoop precedes the reset of a machine's records for a new boot.
func (s *State) followRebootLoop(id region.MachineID) {
	machine, isInterrupted, longestEstimate := &s.machines[id], false, time.Duration(0)
	for _, instance := range s.ListHosted(id) {
		record, service := s.GetInstance(instance), s.plan.GetService(instance.Original())
		if s.GetPlacement(instance).IsRemoved || service.Admission != plan.Admitted {
			continue
		}
		longestEstimate = max(longestEstimate, service.StartEstimate)
		isInterrupted = isInterrupted || !record.Phase.IsReady() && !record.HasGrantHold() && s.IsOwnedByLumen(id, instance)
	}
	next := rebootLoop{firstBootIndex: s.index, deadline: s.Time() + longestEstimate + overdueMargin + s.plan.ReplaceAfter}
	if former := machine.rebootLoop; isInterrupted && !s.isPaused && s.Time() < former.deadline && former.firstBootIndex > s.RecoveryStart().Index {
		next.count, next.firstBootIndex = former.count+1, former.firstBootIndex
	}
	machine.rebootLoop = next
}

func (l rebootLoop) encode() *lumenpb.RebootLoop {
	if l == (rebootLoop{}) {
		return nil
	}
	return &lumenpb.RebootLoop{Count: l.count, FirstBootIndex: uint64(l.firstBootIndex), Deadline: int64(l.deadline)}
}

func decodeRebootLoop(message *lumenpb.RebootLoop) rebootLoop {
	return rebootLoop{message.GetCount(), region.LedgerIndex(message.GetFirstBootIndex()), time.Duration(message.GetDeadline())}
}
