package coordinator

import "lumen.example/lumen.git/internal/base/clock"

// SetTransferTime takes when this leader will transfer its office if a follower keeps hearing more machines, or 0 if none does.
func (c *Coordinator) SetTransferTime(transferTime clock.Instant) {
	c.liveness.transferTime = transferTime
}

// updateTransferWait precedes each sweep. A machine that is silent only to the leader is healthy, so the leader leaves its suspension
// to a successor that is due within one timeout. It proposes nothing meanwhile, so that the wait replaces the slow commit that P5's
// bounds allow for, and never adds to it (journal/ledger-health.md).
func (l *liveness) updateTransferWait(now clock.Instant) {
	if now < l.nextSweep {
		return
	}
	l.awaitsTransfer = false
	if l.transferTime == 0 {
		return
	}
	l.renewExpiryTime(now)
	if l.expiryTime <= now && max(now, l.transferTime) < l.expiryTime.Add(l.timeout) {
		l.awaitsTransfer, l.nextSweep = true, now.Add(minSweepInterval)
	}
}
