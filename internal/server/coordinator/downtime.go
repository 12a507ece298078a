package coordinator

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// getReviewTime returns when the ledger's review of the downtimes in standby is due.
func (c *Coordinator) getReviewTime() clock.Instant {
	reviewTime, isNeeded := c.state.GetReviewTime()
	if !isNeeded {
		return clock.Never
	}
	return c.entryTime.Add(max(0, reviewTime-c.state.Time()))
}

// measureMaxSilence returns ledger.Batch.MaxSilence.
func (c *Coordinator) measureMaxSilence(now clock.Instant) (maxSilence time.Duration) {
	for id := range region.MachineID(len(c.liveness.machines)) {
		if c.state.GetMachine(id).Status.IsConfirmed() {
			maxSilence = max(maxSilence, now.Sub(c.liveness.machines[id].getAliveTime()))
		}
	}
	return maxSilence
}
