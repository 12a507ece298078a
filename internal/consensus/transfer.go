package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// reachTimeout is how long a value of SetReach holds.
	reachTimeout = 1500 * time.Millisecond
	// A follower must reach more machines for reachLeadDuration, and the leader must have had
	// minLeadershipDuration for the machines to find it.
	reachLeadDuration     = 3 * time.Second
	minLeadershipDuration = 5 * time.Second
	// Each transfer within transferRetentionTime doubles minLeadershipDuration, up to maxLeadDoublings times.
	transferRetentionTime = 5 * time.Minute
	maxLeadDoublings      = 3
	// A leader's disk is a reason to transfer if a sync takes stalledSyncDuration, and
	// stalledSyncFactor times as long as the successor's.
	stalledSyncDuration = time.Second
	stalledSyncFactor   = 4
)

// Health is what a follower tells the leader about its fitness to lead.
type Health struct {
	// Reach is the number of machines that the node hears.
	Reach int
	// SyncDuration is that of the node's last sync, or of the write in progress if that is longer.
	SyncDuration time.Duration
}

// transfer is a change of leader in progress. The leader appends nothing more.
type transfer struct {
	successor region.NodeID
	deadline  clock.Instant
	// promptCount counts the ticks at which the successor, with the whole log, was told to campaign.
	promptCount int
}

// SetReach implements Log.
func (c *Core) SetReach(recentCount, heardCount int) {
	c.reach, c.heardCount, c.reachDeadline = recentCount, heardCount, c.now.Add(reachTimeout)
}

// GetTransfer implements Log.
func (c *Core) GetTransfer() (transferTime clock.Instant, successorReach int) {
	if c.leadership == nil {
		return 0, 0
	}
	return c.leadership.transferTime, c.leadership.successorReach
}

func (c *Core) getHealth() Health {
	health := Health{SyncDuration: c.writer.getDuration(c.now)}
	if c.now < c.reachDeadline {
		health.Reach = c.reach
	}
	return health
}

// canSucceed reports whether a follower answers, has a working disk and lacks only recent entries.
func (c *Core) canSucceed(id region.NodeID) bool {
	follower := c.leadership.getFollower(id)
	return c.now.Sub(follower.round) < 2*minElectionTimeout && follower.health.SyncDuration < hungSyncDuration &&
		follower.match.Index >= max(c.leadership.firstIndex, c.log.snapshotIndex)
}

// findSuccessor returns the follower that reaches the most machines, and among those has the fastest disk, or 0.
func (c *Core) findSuccessor() (best region.NodeID, bestHealth Health) {
	for voter := range c.log.getApplied().iterateVoters {
		health := c.leadership.getFollower(voter.ID).health
		isBetter := health.Reach > bestHealth.Reach || health.Reach == bestHealth.Reach && health.SyncDuration < bestHealth.SyncDuration
		if voter.ID != c.id && c.canSucceed(voter.ID) && (best == 0 || isBetter) {
			best, bestHealth = voter.ID, health
		}
	}
	return best, bestHealth
}

// considerTransfer hands the leadership to a node that reaches more machines, or as many with a much faster
// disk. A node's reach does not fall when it takes office, so each transfer is a gain and none is undone.
func (c *Core) considerTransfer() {
	leadership, own := c.leadership, c.getHealth()
	successor, health := c.findSuccessor()
	// While machines boot, a follower may always be slightly ahead, so the leader only has to catch up with an
	// earlier count. An application that has not renewed its reach is busy, which says nothing about its network.
	if own.Reach >= min(health.Reach, leadership.targetReach) || c.now >= c.reachDeadline {
		leadership.targetReachTime, leadership.targetReach, leadership.transferTime = c.now, health.Reach, 0
	} else {
		leadership.transferTime = max(leadership.targetReachTime.Add(reachLeadDuration), leadership.startTime.Add(c.getMinLeadershipDuration()))
	}
	leadership.successorReach = min(health.Reach, leadership.targetReach)
	var reason string
	switch {
	case successor == 0 || !c.isEstablishedLeader() || leadership.isLeaving:
		return
	case leadership.transferTime != 0 && c.now >= leadership.transferTime && c.heardCount < leadership.successorReach:
		reason = "the successor reaches more machines"
	case health.Reach >= own.Reach && own.SyncDuration >= max(stalledSyncDuration, stalledSyncFactor*health.SyncDuration) &&
		leadership.getFollower(c.id).match.Index < leadership.wideIndex:
		reason = "the other nodes commit without this node's disk"
	case c.writer.isHung(c.now) && c.hasQuorum(Exclusion{}, c.isHealthyFollower, c.isWitnessWorking):
		reason = "this node's disk hangs"
	default:
		return
	}
	c.recordTransfer()
	leadership.transfer, leadership.isLeaving = &transfer{successor: successor, deadline: c.now.Add(2*minElectionTimeout + 2*health.SyncDuration)}, true
	c.options.Logger.Warn("leader transfers its office", "term", c.getTerm(), "reason", reason, "peer", successor,
		"machine_count", own.Reach, "peer_machine_count", health.Reach, "sync_duration", own.SyncDuration)
}

// getMinLeadershipDuration grows with this process's recent transfers, in case it is the office that overloads a node.
func (c *Core) getMinLeadershipDuration() time.Duration {
	return minLeadershipDuration << c.countRecentTransfers()
}

func (c *Core) recordTransfer() {
	c.transferTimes = append(c.transferTimes[max(0, len(c.transferTimes)-maxLeadDoublings+1):], c.now)
}

func (c *Core) countRecentTransfers() (count int) {
	for _, transferTime := range c.transferTimes {
		if c.now.Sub(transferTime) < transferRetentionTime {
			count++
		}
	}
	return count
}

// tickTransfer reports whether this node still leads.
func (c *Core) tickTransfer() bool {
	transfer := c.leadership.transfer
	switch {
	case transfer == nil:
		c.considerTransfer()
	case !c.canSucceed(transfer.successor) || transfer.promptCount >= electionTicks || c.now >= transfer.deadline:
		c.stepDown("the successor did not take office", "peer", transfer.successor)
		return false
	case c.leadership.getFollower(transfer.successor).match.Index == c.log.getLastIndex():
		transfer.promptCount++
		c.sendMessage(Message{Raft: newRaftMessage(raftpb.MsgTimeoutNow, c.id, transfer.successor, c.getTerm())})
	}
	return true
}
