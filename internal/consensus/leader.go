package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// roundTicks is the longest interval between two rounds, each of which checks the leadership.
	roundTicks = 5
	// A leader steps down if no majority has replied in one period of quorumCheckTicks. When its link fills, the first replies
	// wait for two queues and a retransmission, and the ticks grow only with those replies.
	quorumCheckTicks = 2 * electionTicks
	// A leader whose rounds reach no wide quorum for wideQuorumTimeoutTicks steps down, so that
	// nobody takes it for a working leader.
	wideQuorumTimeoutTicks = 4 * electionTicks
)

// leadership is the state of one term in office.
type leadership struct {
	firstIndex region.LedgerIndex
	startTime  clock.Instant
	// followers also holds this node, whose match is what it has synced.
	followers map[region.NodeID]*follower
	// wideIndex is the highest acknowledgement that the library may see. It starts just below
	// firstIndex, since the library never commits by counting an earlier term's entries.
	wideIndex region.LedgerIndex
	// round is carried by heartbeats. wideRound is the newest that a wide quorum has answered.
	round, wideRound    clock.Instant
	ticksSinceWideRound int
	heldReads           []heldRead
	pendingReadCount    int
	appliedAtLastTick   region.LedgerIndex
	// isChanging is true from the proposal of a configuration until it is applied.
	isChanging bool
	// Once the entry at membersSyncIndex is committed, a quorum has synced the commit of the last change of the members.
	membersSyncIndex region.LedgerIndex
	quorumProbe      quorumProbe
	// isLeaving ends proposals once the leader has begun a transfer or proposed its own removal, which will end
	// its term. With a longer log than the remaining voters, it would refuse them a vote that they may still need.
	isLeaving bool
	transfer  *transfer
	// targetReach is the best reach of a follower at targetReachTime. The leader has been below it since.
	targetReach     int
	targetReachTime clock.Instant
	transferTime    clock.Instant // as in GetTransfer
	successorReach  int           // likewise

	attestations         map[witnessKey]attestation
	requestedAttestation attestation
	// witnessDeadline is when the leader stops waiting for the last voter alone.
	witnessDeadline       clock.Instant
	tickCount, probeCount int
	// answeredProbes holds the probeCount at each witness candidate's latest accepting reply.
	answeredProbes map[region.MachineID]int
}

type follower struct {
	match  Position
	round  clock.Instant
	stamp  Stamp
	health Health
	// stalledTicks counts the ticks since match rose, while the node has answered and lacked entries.
	stalledTicks int
	// snapshotDeadline, if not 0, is when a snapshot that was sent counts as lost.
	snapshotDeadline clock.Instant
}

func (l *leadership) getFollower(id region.NodeID) *follower {
	if l.followers[id] == nil {
		l.followers[id] = new(follower)
	}
	return l.followers[id]
}

func (c *Core) beginLeadership() {
	lastIndex := c.log.getLastIndex()
	c.leadership = &leadership{
		startTime: c.now, firstIndex: lastIndex + 1, wideIndex: lastIndex, followers: map[region.NodeID]*follower{},
		attestations: map[witnessKey]attestation{}, witnessDeadline: clock.Never, answeredProbes: map[region.MachineID]int{},
	}
	c.resetElectionTimer()
}

// isEstablishedLeader reports whether this node leads and has committed an entry of its term.
func (c *Core) isEstablishedLeader() bool {
	return c.leadership != nil && c.log.appliedIndex >= c.leadership.firstIndex
}

func (c *Core) beginRound() { c.leadership.round = max(c.leadership.round+1, c.now) }

func (c *Core) tickLeader() {
	if c.now.Sub(c.leadership.round) >= roundTicks*HeartbeatInterval {
		c.beginRound()
	}
	c.advanceQuorums()
	c.leadership.ticksSinceWideRound++
	if c.leadership.ticksSinceWideRound > wideQuorumTimeoutTicks {
		c.stepDown(c.describeMissingQuorum())
		return
	}
	if c.mustYieldToOldBuild() {
		c.stepDown("most voters run a build that cannot read this build's entries")
		return
	}
	if !c.tickTransfer() || !c.tickStalls() {
		return
	}
	c.expireSentSnapshots()
	c.tickWitnesses()
	c.promoteLearner()
	c.raft.Tick()
	c.observeRaft()
}

// Propose implements Log.
func (c *Core) Propose(term region.Term, data []byte) {
	if c.leadership == nil || term != c.getTerm() || c.leadership.isLeaving {
		return
	}
	if len(data) > MaxEntryBytes || c.raft.Propose(data) != nil {
		c.stepDown("a proposal exceeds a size limit", "proposal_bytes", len(data),
			"max_entry_bytes", MaxEntryBytes, "max_uncommitted_bytes", maxUncommittedBytes)
	}
}

func (c *Core) recordAppendReply(reply Message) {
	position, err := c.log.findPosition(region.LedgerIndex(reply.Raft.GetIndex()))
	if err != nil {
		return // compacted meanwhile, so the follower needs a snapshot anyway
	}
	if follower := c.leadership.getFollower(reply.GetSender()); position.Index > follower.match.Index {
		follower.match, follower.stalledTicks = position, 0
	}
	c.advanceQuorums()
	c.releaseAppendReply(reply.GetSender())
}

// releaseAppendReply tells the library as much of a follower's progress as is safe to commit.
func (c *Core) releaseAppendReply(id region.NodeID) {
	reply := newRaftMessage(raftpb.MsgAppResp, id, c.id, c.getTerm())
	reply.Index = new(uint64(min(c.leadership.getFollower(id).match.Index, c.leadership.wideIndex)))
	_ = c.raft.Step(reply)
}

func (c *Core) recordHeartbeatReply(reply Message) {
	follower := c.leadership.getFollower(reply.GetSender())
	if reply.Round >= follower.round {
		follower.round, follower.stamp, follower.health = reply.Round, reply.Stamp, reply.Health
	}
	c.stepRaft(reply.Raft)
	c.advanceQuorums()
}

// advanceQuorums releases the acknowledgements and reads that have gained a wide quorum.
func (c *Core) advanceQuorums() {
	leadership := c.leadership
	if leadership == nil {
		return
	}
	if previous, index := leadership.wideIndex, c.tallyIndexes().getWide(); index > previous {
		leadership.wideIndex = index
		for _, member := range c.log.getApplied().Members {
			if leadership.getFollower(member.ID).match.Index > previous {
				c.releaseAppendReply(member.ID)
			}
		}
	}
	if round := c.tallyRounds().getWide(); round > leadership.wideRound {
		leadership.wideRound, leadership.ticksSinceWideRound = round, 0
		c.recordContact(round)
		c.noteRoundTrip(c.now.Sub(round))
	}
	c.releaseReads()
}
