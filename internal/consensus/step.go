package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/clock"
)

// maxBacklogBytes bounds the log of a follower whose application has stopped taking events.
const maxBacklogBytes = 1 << 30

// Step passes in a message whose sender the driver has authenticated.
func (c *Core) Step(now clock.Instant, message Message) {
	c.now = now
	if !c.admitMessage(message) {
		return
	}
	isToLeader := c.leadership != nil && message.getTerm() == c.getTerm()
	switch kind := message.Raft.GetType(); {
	case message.Notice != NoNotice:
		c.recordNotice(message)
	case message.LacksMatch:
		if isToLeader {
			c.handleForgottenEntries(message.GetSender())
		}
	case kind == raftpb.MsgSnap:
		c.receiveSnapshot(message)
	case message.isFromLeader():
		c.stepLeaderMessage(message)
	case kind == raftpb.MsgVote:
		c.stepVoteRequest(message)
	case kind == raftpb.MsgVoteResp && !message.Raft.GetReject():
		c.recordVote(message)
	case kind == raftpb.MsgAppResp && !message.Raft.GetReject() && isToLeader:
		c.recordAppendReply(message)
	case kind == raftpb.MsgHeartbeatResp && isToLeader:
		c.recordHeartbeatReply(message)
	case kind == raftpb.MsgReadIndex:
		if len(message.Raft.GetEntries()) == 1 && c.admitRead() {
			c.stepRaft(message.Raft)
		}
	case kind == raftpb.MsgReadIndexResp:
		for _, entry := range message.Raft.GetEntries() {
			c.confirmRead(entry.GetData(), message.Raft.GetIndex())
		}
	case kind == raftpb.MsgTimeoutNow:
		if message.getTerm() == c.getTerm() {
			c.stepRaft(message.Raft)
		}
	case kind == raftpb.MsgPreVoteResp && message.Raft.GetReject():
		c.election.rejectionEnd = now.Add(hungSyncDuration)
		c.stepRaft(message.Raft)
	case kind == raftpb.MsgPreVote || raft.IsResponseMsg(kind):
		c.stepRaft(message.Raft)
	}
}

func (c *Core) admitMessage(message Message) bool {
	sender := message.GetSender()
	if message.GetRecipient() != c.id || sender == c.id {
		return false
	}
	if message.getTerm() > c.getTerm() {
		c.processReady() // the checks on the new term's messages read memoryLog
	}
	if c.log.isEmpty() {
		c.cluster = max(c.cluster, message.Cluster)
	}
	if message.Cluster != c.cluster && message.Cluster != c.peers[sender].cluster {
		c.options.Logger.Warn("refusing a node of another cluster",
			"peer", sender, "peer_cluster", message.Cluster, "cluster", c.cluster)
	}
	c.peers[sender] = peerRecord{message.SenderEndpoint, c.now, message.Cluster, message.ReadableVersion}
	return c.failure == nil && message.Cluster == c.cluster && !c.log.getApplied().isRemoved(sender)
}

func (c *Core) stepLeaderMessage(message Message) {
	if message.getTerm() < c.getTerm() {
		c.stepRaft(message.Raft) // the reply deposes the sender
		return
	}
	if !c.containsPosition(message.Match) {
		// The library would panic or loop: it assumes that a follower never forgets an entry.
		reply := newRaftMessage(raftpb.MsgHeartbeatResp, c.id, message.GetSender(), message.getTerm())
		c.sendMessage(Message{Raft: reply, LacksMatch: true})
		return
	}
	isBacklogged := c.log.bytesAfterSnapshot > maxBacklogBytes && c.delivery.index < c.log.appliedIndex
	if message.Raft.GetType() == raftpb.MsgApp && (isBacklogged || c.snapshots.isReceiving) {
		return // the leader retries; a rejection would make it send another snapshot
	}
	c.stepRaft(message.Raft)
	c.election.idleTicks, c.election.backoffEnd = 0, 0
	// The message may have waited in a buffer through a pause. Its sender ran after this process sent Stamp.
	if message.Stamp.Nonce == c.delivery.processNonce {
		if message.Stamp.Time > c.lastContact.time {
			c.noteRoundTrip(c.now.Sub(message.Stamp.Time))
		}
		c.recordContact(message.Stamp.Time)
	}
	if message.getTerm() > c.leaderRound.term || message.Round > c.leaderRound.time {
		c.leaderRound = contact{message.getTerm(), message.Round}
	}
}

func (c *Core) containsPosition(position Position) bool {
	actual, err := c.log.findPosition(position.Index)
	return errors.Is(err, raft.ErrCompacted) || err == nil && actual == position
}

// sendRaftMessage adds this package's fields to a message of the library.
func (c *Core) sendRaftMessage(raftMessage *raftpb.Message) {
	message := Message{Raft: raftMessage}
	kind := raftMessage.GetType()
	if message.isFromLeader() || kind == raftpb.MsgReadIndexResp {
		if c.leadership == nil || message.getTerm() != c.getTerm() {
			return
		}
		follower := c.leadership.getFollower(message.GetRecipient())
		message.Match, message.Stamp, message.Round = follower.match, follower.stamp, c.leadership.round
	}
	switch {
	case kind == raftpb.MsgSnap:
		c.sendSnapshot(message)
		return
	case kind == raftpb.MsgReadIndexResp:
		c.holdRead(func() { c.sendMessage(message) })
		return
	case kind == raftpb.MsgVote && c.election.campaign != nil && message.getTerm() == c.getTerm():
		message.Nonce = c.election.campaign.nonce
		c.election.campaign.requests[message.GetRecipient()] = message
	case kind == raftpb.MsgVoteResp && message.getTerm() == c.election.votedTerm:
		message.Nonce, message.HasEmptyLog = c.election.votedNonce, c.log.isEmpty()
	case kind == raftpb.MsgHeartbeatResp && message.getTerm() == c.leaderRound.term:
		message.Round, message.Stamp, message.Health = c.leaderRound.time, Stamp{c.delivery.processNonce, c.now}, c.getHealth()
	}
	if kind != raftpb.MsgVoteResp && kind != raftpb.MsgAppResp {
		c.sendMessage(message)
	} else if !c.writer.isFull() {
		c.writer.runAfterSync(func() { c.sendMessage(message) })
	}
}

func (c *Core) sendMessage(message Message) {
	message.Cluster, message.ReadableVersion = c.cluster, c.readableVersion
	message.Endpoint = c.peers[message.GetRecipient()].endpoint
	for _, configuration := range c.log.configurations {
		if recipient, found := configuration.findMember(message.GetRecipient()); found {
			message.Endpoint = recipient.Endpoint
		}
		if sender, found := configuration.findMember(c.id); found {
			message.SenderEndpoint = sender.Endpoint
		}
	}
	if message.Endpoint.IsValid() {
		c.output.Messages = append(c.output.Messages, message)
	}
}
