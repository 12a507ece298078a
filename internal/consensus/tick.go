package consensus

import "time"

const (
	// maxTickInterval keeps most failovers on a full link below the machine timeout, beyond which a new leader suspends every machine.
	maxTickInterval = 2 * HeartbeatInterval
	// maxRoundTripSample keeps one pause or partition from lengthening the ticks.
	maxRoundTripSample = 10 * HeartbeatInterval
)

// noteRoundTrip takes that of a leader to its quorum, or of a follower to its leader. The weight is that of TCP's estimator.
func (c *Core) noteRoundTrip(sample time.Duration) {
	c.roundTrip += (min(sample, maxRoundTripSample) - c.roundTrip) / 8
}

// getTickInterval lengthens the ticks, and with them the timeouts of elections and quorums, while round trips are long. On a full link
// each lost packet stalls a connection for more than one round trip, which would else look like the leader's death (journal/ready-set-distribution.md).
func (c *Core) getTickInterval() time.Duration {
	return min(max(HeartbeatInterval, c.roundTrip/2), maxTickInterval)
}
