package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// A node is stalled once it has lacked entries, and acknowledged none, for maxStalledTicks. By then it has reported a disk that hangs.
	maxStalledTicks = int((hungSyncDuration + time.Second) / HeartbeatInterval)
	// stalledLeaderBackoff lets the others elect a leader first. The stalled one has the longest log, and could win again.
	stalledLeaderBackoff = 8 * minElectionTimeout
)

// tickStalls ends a leadership whose heartbeats arrive and whose entries do not, if the other nodes can
// work without this one. It reports whether this node still leads.
func (c *Core) tickStalls() bool {
	for voter := range c.log.getApplied().iterateVoters {
		follower := c.leadership.getFollower(voter.ID)
		follower.stalledTicks++
		if follower.match.Index >= c.log.getLastIndex() || !c.isReachable(voter.ID) {
			follower.stalledTicks = 0
		}
	}
	// The limit grows, in case one entry takes this long from every leader.
	limit := maxStalledTicks << c.countRecentTransfers()
	isAdvancing := func(id region.NodeID) bool {
		return c.isReachable(id) && c.leadership.getFollower(id).stalledTicks < limit
	}
	if c.leadership.transfer != nil || c.hasQuorum(Exclusion{}, isAdvancing, c.isWitnessWorking) {
		return true
	}
	// A new term would discard a snapshot in transit.
	canTakeOver := func(id region.NodeID) bool { return c.isHealthyFollower(id) && !c.isAwaitingSnapshot(id) }
	if !c.hasQuorum(Exclusion{}, canTakeOver, c.isWitnessWorking) {
		return true
	}
	c.recordTransfer()
	c.stepDown(c.describeStall())
	c.election.backoffEnd = c.now.Add(stalledLeaderBackoff)
	return false
}

// isHealthyFollower reports whether another node answers and could sync a vote.
func (c *Core) isHealthyFollower(id region.NodeID) bool {
	return id != c.id && c.isReachable(id) && c.leadership.getFollower(id).health.SyncDuration < hungSyncDuration
}

func (c *Core) isAwaitingSnapshot(id region.NodeID) (isAwaiting bool) {
	c.raft.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if region.NodeID(progressID) == id {
			isAwaiting = progress.State == tracker.StateSnapshot || progress.Next < mustSucceed(c.log.FirstIndex())
		}
	})
	return isAwaiting
}

func (c *Core) listStalledVoters() (names []string) {
	for voter := range c.log.getApplied().iterateVoters {
		if c.leadership.getFollower(voter.ID).stalledTicks >= maxStalledTicks {
			names = append(names, voter.Name)
		}
	}
	return names
}

// describeStall names the stalled voters that keep this leader from committing. It is empty if there is none.
func (c *Core) describeStall() string {
	names := c.listStalledVoters()
	if len(names) == 0 || c.hasQuorum(Exclusion{}, c.isNodeWorking, c.isWitnessWorking) {
		return ""
	}
	return fmt.Sprintf("waiting for the ledger nodes %q, which answer heartbeats but acknowledge no entries", names)
}
