package coordinator

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// transferWait leaves a suspension to a successor that is due within one timeout, because a machine that is silent only to the leader
// is healthy. The leader proposes nothing meanwhile, so that the wait replaces the slow commit that P5's bounds allow for, and never
// adds to it (journal/heartbeat-paths.md).
type transferWait struct {
	// These are as in SetTransfer.
	transferTime   clock.Instant
	successorReach int
	connectedCount int // as in SetConnectedCount

	isActive bool
	deadline clock.Instant // of the active wait
	// earliestTime follows a wait that reached its deadline, so that an overloaded region keeps getting grants.
	earliestTime clock.Instant
}

// SetTransfer takes when this leader will transfer its office if a follower keeps hearing more machines, or 0 if none does,
// and how many that follower hears.
func (c *Coordinator) SetTransfer(transferTime clock.Instant, successorReach int) {
	c.liveness.transfer.transferTime, c.liveness.transfer.successorReach = transferTime, successorReach
}

// SetConnectedCount takes the result of feed.Publisher.CountConnectedMachines.
func (c *Coordinator) SetConnectedCount(count int) { c.liveness.transfer.connectedCount = count }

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
		suspensionTime, heardCount := l.surveyTimeouts(now)
		if !wait.isActive {
			wait.deadline = suspensionTime.Add(l.timeout)
		}
		// Late agents make the nodes' recent counts differ at random. The leader has then heard all of them within the timeout.
		// Those behind a silent stream have yet to time out, and some may have died, so that the successor lacks them too.
		wait.isActive = suspensionTime <= now && min(heardCount, wait.connectedCount) < wait.successorReach && max(now, wait.transferTime) < wait.deadline
		if wait.isActive {
			l.nextSweep = now.Add(minSweepInterval)
		}
	}
}

// surveyTimeouts returns when the first timeout of a confirmed machine ends, and the number of machines that were heard within the timeout.
func (l *liveness) surveyTimeouts(now clock.Instant) (suspensionTime clock.Instant, heardCount int) {
	since := now
	for id := range l.machines {
		if l.state.GetMachine(region.MachineID(id)).Status.IsConfirmed() {
			since = min(since, l.machines[id].since)
		}
		if now.Sub(l.machines[id].sendTime) < l.timeout {
			heardCount++
		}
	}
	return since.Add(l.timeout), heardCount
}
