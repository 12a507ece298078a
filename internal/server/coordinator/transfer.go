package coordinator

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// transferWait leaves a suspension to a successor that is due within one timeout, because a machine that is silent only to the leader
// is healthy. The leader proposes nothing meanwhile, so that the wait replaces the slow commit that P5's bounds allow for, and never
// adds to it (journal/heartbeat-paths.md).
type transferWait struct {
	transferTime clock.Instant // as in SetTransferTime
	isActive     bool
	deadline     clock.Instant // of the active wait
	// earliestTime follows a wait that reached its deadline, so that an overloaded region keeps getting grants.
	earliestTime clock.Instant
}

// SetTransferTime takes when this leader will transfer its office if a follower keeps hearing more machines, or 0 if none does.
func (c *Coordinator) SetTransferTime(transferTime clock.Instant) {
	c.liveness.transfer.transferTime = transferTime
}

// updateTransferWait precedes each sweep.
func (l *liveness) updateTransferWait(now clock.Instant) {
	switch wait := &l.transfer; {
	case now < l.nextSweep:
	case wait.transferTime == 0 || now < wait.earliestTime:
		wait.isActive = false
	case wait.isActive && now >= wait.deadline:
		wait.isActive, wait.earliestTime = false, now.Add(absenceTimeout)
	default:
		l.renewExpiryTime(now)
		suspensionTime := l.getSuspensionTime(now)
		if !wait.isActive {
			wait.deadline = suspensionTime.Add(l.timeout)
		}
		wait.isActive = suspensionTime <= now && max(now, wait.transferTime) < wait.deadline
		if wait.isActive {
			l.nextSweep = now.Add(minSweepInterval)
		}
	}
}

// getSuspensionTime returns when the first timeout of a confirmed machine ends.
func (l *liveness) getSuspensionTime(now clock.Instant) clock.Instant {
	since := now
	for id := range l.machines {
		if l.state.GetMachine(region.MachineID(id)).Status.IsConfirmed() {
			since = min(since, l.machines[id].since)
		}
	}
	return since.Add(l.timeout)
}
