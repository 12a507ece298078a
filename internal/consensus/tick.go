package consensus

import "time"

// maxTickInterval keeps most failovers on a full link below the machine timeout, beyond which a new leader suspends every machine.
const maxTickInterval = 2 * HeartbeatInterval

// noteRoundTrip takes that of a leader to its quorum, or of a follower to its leader.
func (c *Core) noteRoundTrip(sample time.Duration) {
	c.roundTrip.NoteSample(c.now, sample, minElectionTimeout)
}

// getTickInterval lengthens the ticks, and with them the timeouts of elections and quorums, while round trips are long. On a full link
// each lost packet stalls a connection for more than one round trip, which would else look like the leader's death (journal/ready-set-distribution.md).
func (c *Core) getTickInterval() time.Duration {
	return min(max(HeartbeatInterval, c.roundTrip.Peak()/2), maxTickInterval)
}
