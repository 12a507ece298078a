package coordinator

import "lumen.example/lumen.git/internal/base/clock"

// getReviewTime returns when the ledger's review of the downtimes in standby is due.
func (c *Coordinator) getReviewTime() clock.Instant {
	reviewTime, isNeeded := c.state.GetReviewTime()
	if !isNeeded {
		return clock.Never
	}
	return c.entryTime.Add(max(0, reviewTime-c.state.Time()))
}
