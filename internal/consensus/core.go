package consensus

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus/storage"
)

const (
	// HeartbeatInterval is also the length of a tick, unless round trips are long.
	HeartbeatInterval = 50 * time.Millisecond
	// An election timeout is drawn between electionTicks and twice that.
	electionTicks      = 10
	minElectionTimeout = electionTicks * HeartbeatInterval

	// MaxEntryBytes bounds a proposal. A larger one ends the leadership instead of being appended.
	MaxEntryBytes = 256 << 20
	// maxBatchBytes bounds the entries of one message, unless a single entry is larger.
	maxBatchBytes       = 1 << 20
	maxInflightBytes    = 16 << 20
	maxInflightMessages = 64
	// maxUncommittedBytes is far above the application's single proposal in flight.
	maxUncommittedBytes = 2 * MaxEntryBytes

	defaultSnapshotEntryCount = 10_000
	// DefaultSnapshotLogBytes is the default of Options.SnapshotLogBytes.
	DefaultSnapshotLogBytes = 4 << 20
)

// Options are the settings that a Core and a Node share. Zero values select the defaults.
type Options struct {
	// NeedsSnapshot becomes true once the log holds SnapshotEntryCount entries (default 10,000) or
	// SnapshotLogBytes of data (default 4 MiB) after the latest snapshot.
	SnapshotEntryCount int
	SnapshotLogBytes   int
	Logger             *slog.Logger
}

func (o Options) applyDefaults() Options {
	o.SnapshotEntryCount = cmp.Or(o.SnapshotEntryCount, defaultSnapshotEntryCount)
	o.SnapshotLogBytes = cmp.Or(o.SnapshotLogBytes, DefaultSnapshotLogBytes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o
}

// CoreConfig describes one run of a node's process.
type CoreConfig struct {
	Options
	ID    region.NodeID
	Store storage.Store
	// State is what Store held when it was opened.
	State storage.State
	// Random draws election timeouts and nonces. A restarted node must get a different sequence.
	Random *rand.Rand
}

// Output is the work that a Core asks of its driver. Everything that it rests on is already synced.
type Output struct {
	Messages []Message
	// WitnessRequests may be lost. Their replies go to Core.StepWitnessReply.
	WitnessRequests []WitnessRequest
	// LogWrite, if not nil, is run like one of Tasks. There is one at a time, and commits wait for it.
	LogWrite *Task
	// Tasks are slow. The driver calls Run on each, on any goroutine, and then Core.FinishTask.
	Tasks []*Task
	// Deadline is when Flush must be called again, even without new input.
	Deadline clock.Instant
}

// Core is all the logic of a node. It has no clock, goroutine or socket, and reaches its Store only
// in tasks, so the same inputs always give the same outputs. A driver passes it any number
// of inputs, calls Flush, and takes events with NextEvent. It is not safe for concurrent use.
type Core struct {
	id      region.NodeID
	options Options
	store   storage.Store
	random  *rand.Rand
	raft    *raft.RawNode
	log     *memoryLog
	writer  logWriter
	cluster ClusterID
	damage  string

	now       clock.Instant
	nextTick  clock.Instant
	roundTrip clock.Lateness
	output    Output
	failure   error

	raftStatus  raft.BasicStatus
	election    election
	leadership  *leadership // nil unless this node leads
	lastContact contact
	// priorContact is the last contact in a term below that of lastContact.
	priorContact   contact
	leaderRound    contact // the newest Round received, to be echoed
	reach          int
	heardCount     int // as in SetReach
	reachDeadline  clock.Instant
	transferTimes  []clock.Instant
	peers          map[region.NodeID]peerRecord
	witnesses      map[region.MachineID]witnessRecord
	witnessDomains WitnessDomains
	witnessCount   int

	readableVersion  uint32 // as in Message
	prefersOldLeader bool

	snapshots snapshotActivity
	delivery  delivery
}

var _ Log = (*Core)(nil)

type contact struct {
	term region.Term
	time clock.Instant
}

type peerRecord struct {
	endpoint        netip.AddrPort
	heardTime       clock.Instant
	cluster         ClusterID
	readableVersion uint32
}

// NewCore starts a node from config.State. Its first event is Restored, unless the store is empty.
func NewCore(config CoreConfig, now clock.Instant) (*Core, error) {
	log, err := newMemoryLog(config.State)
	if err != nil {
		return nil, err
	}
	c := &Core{
		id: config.ID, options: config.applyDefaults(), store: config.Store, random: config.Random,
		log: log, cluster: log.getApplied().Cluster, damage: config.State.Damage,
		now: now, nextTick: now, peers: map[region.NodeID]peerRecord{}, witnesses: map[region.MachineID]witnessRecord{},
		delivery: delivery{processNonce: config.Random.Uint64()}, readableVersion: diskformat.LatestEntryVersion,
	}
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(c.id), Storage: log, Logger: newRaftLogger(c.options.Logger),
		ElectionTick: quorumCheckTicks, HeartbeatTick: 1,
		MaxSizePerMsg: maxBatchBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true, AsyncStorageWrites: true,
	})
	if err != nil {
		return nil, err
	}
	if !log.isEmpty() {
		c.delivery.restored = &Restored{Index: log.snapshotIndex, Data: config.State.SnapshotBody}
	}
	c.observeRaft()
	c.resetElectionTimer()
	return c, nil
}

// Flush fires the timers that are due, and returns the work that they and the inputs have caused.
// An error is final: the node must stop.
func (c *Core) Flush(now clock.Instant) (Output, error) {
	c.now = now
	isTick := now >= c.nextTick
	if isTick && c.failure == nil {
		// Ticks that a pause has skipped are not made up, so that waiting messages are read first.
		c.nextTick = now.Add(c.getTickInterval())
		if c.leadership != nil {
			c.tickLeader()
		} else {
			c.tickElection()
		}
	}
	c.processReady()
	if c.failure != nil {
		return Output{}, c.failure
	}
	c.output.Deadline, c.output.LogWrite = c.nextTick, c.startLogWrite()
	if c.leadership != nil {
		c.output.Deadline = min(c.nextTick, c.requestAttestations(isTick))
	} else if c.election.campaign != nil {
		c.requestGrants(isTick)
	}
	output := c.output
	c.output = Output{}
	return output, nil
}

func (c *Core) processReady() {
	for c.failure == nil && c.raft.HasReady() {
		ready := c.raft.Ready()
		c.failure = c.persistReady(ready)
		if c.failure != nil {
			return
		}
		var localMessages []*raftpb.Message
		for _, message := range ready.Messages {
			if raft.IsLocalMsgTarget(message.GetTo()) {
				localMessages = append(localMessages, message)
			} else {
				c.sendRaftMessage(message)
			}
		}
		for _, entry := range ready.CommittedEntries {
			c.applyEntry(entry)
		}
		for _, state := range ready.ReadStates {
			c.handleReadState(state)
		}
		for _, message := range localMessages {
			for _, response := range message.GetResponses() {
				c.routeResponse(response)
			}
		}
		c.observeRaft()
		c.advanceQuorums()
	}
}

func (c *Core) persistReady(ready raft.Ready) error {
	update := storage.Update{HardState: ready.HardState, Entries: ready.Entries, Sync: ready.MustSync}
	if !raft.IsEmptySnap(ready.Snapshot) {
		// MustSync ignores snapshots, although this Ready acknowledges one.
		update.Snapshot, update.DiscardLog, update.Sync = ready.Snapshot, true, true
	}
	if update.HardState == nil && !update.Sync {
		return nil
	}
	c.writer.queueUpdate(update)
	if update.Snapshot != nil {
		if err := c.log.restore(update.Snapshot); err != nil {
			return err
		}
	}
	return c.log.appendEntries(update.Entries)
}

// routeResponse takes a message that the library makes depend on a write. For the library an entry is
// stable once memoryLog has it; only votes and acknowledgements, this node's own too, wait for the disk.
func (c *Core) routeResponse(response *raftpb.Message) {
	switch kind := response.GetType(); {
	case region.NodeID(response.GetTo()) != c.id:
		c.sendRaftMessage(response)
	case kind == raftpb.MsgVoteResp:
		c.writer.runAfterSync(func() { c.countVote(Message{Raft: response}) })
	case kind == raftpb.MsgAppResp:
		c.writer.runAfterSync(func() {
			if c.leadership != nil && response.GetTerm() == c.raftStatus.GetTerm() {
				c.recordAppendReply(Message{Raft: response})
			}
		})
	default:
		c.stepRaft(response)
	}
}

// stepRaft ignores Step's error, which reports only a dropped message.
func (c *Core) stepRaft(message *raftpb.Message) {
	_ = c.raft.Step(message)
	c.observeRaft()
}

// observeRaft follows every call that can change the library's term or role.
func (c *Core) observeRaft() {
	previous := c.raftStatus
	c.raftStatus = c.raft.BasicStatus()
	if previous.GetTerm() == c.raftStatus.GetTerm() && previous.RaftState == c.raftStatus.RaftState {
		return
	}
	c.leadership, c.election.campaign = nil, nil
	switch c.raftStatus.RaftState {
	case raft.StateLeader:
		c.beginLeadership()
	case raft.StateCandidate:
		c.beginCampaign()
	}
}

func (c *Core) getTerm() region.Term { return region.Term(c.raftStatus.GetTerm()) }

func (c *Core) recordContact(time clock.Instant) {
	if c.lastContact.term != c.getTerm() {
		c.priorContact, c.lastContact = c.lastContact, contact{c.getTerm(), time}
	}
	c.lastContact.time = max(c.lastContact.time, time)
}

func (c *Core) isReachable(id region.NodeID) bool {
	peer, found := c.peers[id]
	return id == c.id || found && peer.cluster == c.cluster && c.now.Sub(peer.heardTime) < 3*minElectionTimeout
}

func newRaftMessage(kind raftpb.MessageType, from, to region.NodeID, term region.Term) *raftpb.Message {
	return &raftpb.Message{Type: &kind, From: new(uint64(from)), To: new(uint64(to)), Term: new(uint64(term))}
}
