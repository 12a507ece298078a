package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// maxCampaignDuration allows for a voter's disk and then a witness's.
const maxCampaignDuration = 2 * hungSyncDuration

// election replaces the library's election timer, which cannot be seeded.
type election struct {
	idleTicks, timeoutTicks int
	// votedNonce is the nonce of the campaign for which this process voted in votedTerm.
	votedTerm  region.Term
	votedNonce uint64
	campaign   *campaign // nil unless this node is a candidate
	// noticeDeadline is until when some campaign is known to wait for a disk.
	noticeDeadline   clock.Instant
	nextPresenceTime clock.Instant
	// A recent rejection of a pre-vote counts until rejectionEnd. No campaign begins before backoffEnd.
	rejectionEnd, backoffEnd clock.Instant
}

// campaign holds votes back from the library until they form a wide quorum.
type campaign struct {
	// nonce tells this campaign from one in the same term that a rolled-back disk has forgotten.
	nonce              uint64
	requests           map[region.NodeID]Message
	votes              map[region.NodeID]Message
	grants             map[witnessKey]int
	hasRequestedGrants bool
	startTime          clock.Instant
	// A vote or grant is known to be pending until its deadline.
	voteDeadlines  map[region.NodeID]clock.Instant
	grantDeadlines map[witnessKey]clock.Instant
}

func (c *Core) resetElectionTimer() {
	c.election.idleTicks, c.election.timeoutTicks = 0, electionTicks+c.random.IntN(electionTicks)
}

// NoteDisconnection takes the end of a stream from peer. If that is the leader, its process has probably ended, so the election
// timeout is shortened. A leader that lives has reconnectionTicks to send its next heartbeat. The random part stays, against split votes.
func (c *Core) NoteDisconnection(peer region.NodeID) {
	const reconnectionTicks = 3
	if region.NodeID(c.raftStatus.Lead) == peer {
		c.election.idleTicks = max(c.election.idleTicks, electionTicks-reconnectionTicks)
	}
}

// noteWitnessAhead leaves the next elections to the voter that has rejected this log, and so may have the missing entries.
// Each new term would cost that voter a sync, during which it cannot campaign.
func (c *Core) noteWitnessAhead() {
	if e := &c.election; e.campaign != nil && c.now < e.rejectionEnd {
		e.backoffEnd = e.campaign.startTime.Add(hungSyncDuration)
	}
}

func (c *Core) tickElection() {
	c.sendNotices()
	c.announcePresence()
	c.election.idleTicks++
	if c.election.idleTicks == c.election.timeoutTicks-1 {
		// With whole ticks, two nodes that booted together would split one election in ten.
		c.nextTick = c.nextTick.Add(time.Duration(c.random.Int64N(int64(c.getTickInterval()))))
	}
	if c.election.idleTicks == electionTicks {
		_ = c.raft.ForgetLeader() // a follower that remembers a leader ignores vote requests
	}
	configuration := c.log.getApplied()
	self, isMember := configuration.findMember(c.id)
	// Waiting for the disk lets the node with the fastest one win, and keeps one that hangs out of elections.
	isDue := c.election.idleTicks >= c.election.timeoutTicks+c.getCampaignDelayTicks() && c.now >= c.election.backoffEnd
	if isMember && !self.IsLearner && !c.writer.isSyncPending() && (isDue || configuration.countVoters() == 1) {
		c.resetElectionTimer()
		_ = c.raft.Campaign()
	}
	c.observeRaft()
}

func (c *Core) beginCampaign() {
	c.resetElectionTimer()
	c.election.campaign = &campaign{
		nonce: c.random.Uint64() | 1, startTime: c.now, votes: map[region.NodeID]Message{}, grants: map[witnessKey]int{},
		requests: map[region.NodeID]Message{}, voteDeadlines: map[region.NodeID]clock.Instant{}, grantDeadlines: map[witnessKey]clock.Instant{},
	}
}

// sendNotices extends an election for as long as it waits only for disks, so that the timeout can stay short.
func (c *Core) sendNotices() {
	campaign := c.election.campaign
	if campaign == nil {
		if c.raftStatus.Lead == 0 && c.election.votedTerm == c.getTerm() && c.writer.isSyncPending() && !c.writer.isHung(c.now) {
			c.sendNotice(VoteNotice, region.NodeID(c.raftStatus.GetVote()), c.election.votedNonce)
		}
		return
	}
	if c.now.Sub(campaign.startTime) >= maxCampaignDuration || c.tallyVotes(true).getWide() == 0 {
		return
	}
	c.extendElection()
	for voter := range c.log.getApplied().iterateVoters {
		if voter.ID != c.id {
			c.sendNotice(CampaignNotice, voter.ID, campaign.nonce)
		}
		// A voter that was down, or still followed a leader, may now spare the campaign the wait for a disk.
		_, hasVoted := campaign.votes[voter.ID]
		if request, wasSent := campaign.requests[voter.ID]; wasSent && !hasVoted {
			c.sendMessage(request)
		}
	}
}

func (c *Core) announcePresence() {
	if c.raftStatus.Lead != 0 || c.now < c.election.nextPresenceTime {
		return
	}
	c.election.nextPresenceTime = c.now.Add(minElectionTimeout)
	for voter := range c.log.getApplied().iterateVoters {
		if voter.ID != c.id {
			c.sendNotice(PresenceNotice, voter.ID, 0)
		}
	}
}

// sendNotice uses a message type that no node passes to the library.
func (c *Core) sendNotice(notice Notice, recipient region.NodeID, nonce uint64) {
	c.sendMessage(Message{Raft: newRaftMessage(raftpb.MsgCheckQuorum, c.id, recipient, c.getTerm()), Notice: notice, Nonce: nonce})
}

func (c *Core) recordNotice(message Message) {
	switch campaign := c.election.campaign; {
	case message.Notice == CampaignNotice && message.getTerm() >= c.getTerm() && c.raftStatus.Lead == 0:
		c.extendElection()
	case message.Notice == PresenceNotice && message.getTerm() >= c.getTerm():
		c.NoteDisconnection(message.GetSender()) // from the leader it means that it has stepped down
	case message.Notice == VoteNotice && campaign != nil && message.Nonce == campaign.nonce:
		campaign.voteDeadlines[message.GetSender()] = c.now.Add(minElectionTimeout)
	}
}

func (c *Core) extendElection() {
	c.election.idleTicks, c.election.noticeDeadline = 0, c.now.Add(minElectionTimeout)
}

// stepVoteRequest never repeats a vote: the candidate may have led in that term and forgotten it.
func (c *Core) stepVoteRequest(request Message) {
	if request.getTerm() == c.getTerm() && c.raftStatus.GetVote() != 0 {
		return
	}
	c.stepRaft(request.Raft)
	if request.getTerm() == c.getTerm() && c.raftStatus.GetVote() != 0 {
		c.election.votedTerm, c.election.votedNonce = request.getTerm(), request.Nonce
		c.resetElectionTimer()
	}
}

func (c *Core) recordVote(vote Message) {
	if campaign := c.election.campaign; campaign != nil && vote.Nonce == campaign.nonce {
		c.countVote(vote)
	}
}

func (c *Core) countVote(vote Message) {
	if campaign := c.election.campaign; campaign != nil && vote.getTerm() == c.getTerm() {
		campaign.votes[vote.GetSender()] = vote
		c.releaseVotes()
	}
}

func (c *Core) releaseVotes() {
	if c.tallyVotes(false).getWide() == 0 {
		return
	}
	votes := c.election.campaign.votes
	for voter := range c.log.getApplied().iterateVoters {
		if vote, hasVoted := votes[voter.ID]; hasVoted {
			c.stepRaft(vote.Raft)
		}
	}
}

// stepDown ends this node's leadership. The library has no such call, but obeys any higher term.
func (c *Core) stepDown(reason string, attributes ...any) {
	c.options.Logger.Warn("leader steps down", append([]any{"term", c.getTerm(), "reason", reason}, attributes...)...)
	c.raiseTerm(c.getTerm() + 1)
}

func (c *Core) raiseTerm(term region.Term) {
	c.stepRaft(newRaftMessage(raftpb.MsgAppResp, c.id, c.id, term))
	c.resetElectionTimer()
}

// handleForgottenEntries starts a new term, because within one the library never lowers a follower's
// match index, and because the follower counts as old until it catches up in a later term.
func (c *Core) handleForgottenEntries(follower region.NodeID) {
	c.stepDown("a follower lost entries that it had acknowledged", "peer", follower)
	c.stepRaft(newRaftMessage(raftpb.MsgTimeoutNow, c.id, c.id, c.getTerm())) // campaigns without a timeout
}
