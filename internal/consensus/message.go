package consensus

import (
	"net/netip"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Message is a Raft message with the fields that protect it against old disks. A network may lose,
// delay, reorder and duplicate messages. Nobody modifies one after it is sent.
type Message struct {
	Raft *raftpb.Message
	// SnapshotBody is the application's state, in a MsgSnap.
	SnapshotBody []byte
	Cluster      ClusterID
	// ReadableVersion is the newest version of the application's entries that the sender reads. Builds before version 3 send 0.
	ReadableVersion uint32
	// Endpoint is the destination. SenderEndpoint lets a node without a current configuration reply.
	Endpoint, SenderEndpoint netip.AddrPort
	// Nonce names one campaign in a vote request, and is echoed by the vote.
	Nonce uint64
	// HasEmptyLog marks a vote from a node that knows that it lost its disk.
	HasEmptyLog bool
	// Match, from a leader, is the last entry that the follower has acknowledged in this term.
	Match Position
	// LacksMatch is the reply of a follower whose log does not contain Match.
	LacksMatch bool
	// Round is a time on the leader's clock before it sent a message. A heartbeat reply echoes the newest.
	Round clock.Instant
	// Stamp marks a heartbeat reply. The leader echoes the latest.
	Stamp Stamp
	// Health is set in a heartbeat reply.
	Health Health
	// Notice, unless it is NoNotice, is the whole message. Raft then gives only the nodes and the term.
	Notice Notice
}

// Stamp is a time on the clock of the process that Nonce names.
type Stamp struct {
	Nonce uint64
	Time  clock.Instant
}

// Notice delays election timeouts while a campaign waits for a disk. It counts in no quorum.
type Notice uint32

const (
	// NoNotice marks a message for the Raft library.
	NoNotice Notice = iota
	// VoteNotice says that the sender is syncing its vote for the campaign that Nonce names.
	VoteNotice
	// CampaignNotice says that the sender will take office once the syncs in progress end.
	CampaignNotice
	// PresenceNotice only shows that a node without a leader runs. Followers would otherwise call each other unreachable.
	PresenceNotice
)

// GetSender returns the node that sent m.
func (m Message) GetSender() region.NodeID { return region.NodeID(m.Raft.GetFrom()) }

// GetRecipient returns the node to which m must be delivered.
func (m Message) GetRecipient() region.NodeID { return region.NodeID(m.Raft.GetTo()) }

func (m Message) getTerm() region.Term { return region.Term(m.Raft.GetTerm()) }

func (m Message) isFromLeader() bool {
	kind := m.Raft.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}
