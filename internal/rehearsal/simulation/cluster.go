package simulation

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// cluster models the ledger nodes. It assumes that consensus is correct: there is one committed
// log, and it grows only while a leader has a majority.
type cluster struct {
	nodes  []*node
	leader *node // nil if there is none
	term   region.Term
	// primary has applied the committed log. It belongs to the leader, or to the last one.
	primary *coordinator.Coordinator
	// follower stands for every node that has followed the last term from its start. It is nil
	// once no fault is left that could cause a failover.
	follower *follower

	inFlight     *ledger.Batch
	proposalTime clock.Instant
	isElecting   bool
}

type node struct {
	id     region.NodeID
	faults faultCounts
	// contactTerm and contactTime describe this process's last contact with a leader.
	contactTerm region.Term
	contactTime clock.Instant
	hasOldDisk  bool // it was wiped or rolled back, and has not caught up
}

func (s *simulator) startCluster(primary *coordinator.Coordinator) {
	s.cluster = cluster{
		term:         primary.State().Term(),
		primary:      primary,
		proposalTime: clock.Never,
	}
	for index := range s.config.Manifest.Orchestrator.Nodes {
		s.cluster.nodes = append(s.cluster.nodes, &node{id: region.NodeID(index + 1)})
	}
	s.reconcileLeadership()
}

func (n *node) hasFault() bool { return n.faults != faultCounts{} }

func (c *cluster) listAvailableNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), (*node).hasFault)
}

func (c *cluster) hasMajority() bool { return 2*len(c.listAvailableNodes()) > len(c.nodes) }

// listCandidates returns the nodes that can win an election now.
func (c *cluster) listCandidates() []*node {
	if !c.hasMajority() {
		return nil
	}
	return slices.DeleteFunc(c.listAvailableNodes(), func(candidate *node) bool { return candidate.hasOldDisk })
}

func (s *simulator) beginNodeFault(target *node, action scenario.Action) {
	s.noteLeaderContact()
	target.faults.addFault(action, +1)
	if target.faults.kills+target.faults.powerCuts > 0 {
		target.contactTerm = 0
	}
	if action == scenario.WipeFollower || action == scenario.RollbackFollower {
		target.hasOldDisk = true
	}
	s.recordEvent(history.Event{Kind: history.NodeFaultBegin, Node: target.id, Detail: string(action)})
	s.reconcileLeadership()
}

func (s *simulator) endNodeFault(target *node, action scenario.Action) {
	target.faults.addFault(action, -1)
	s.recordEvent(history.Event{Kind: history.NodeFaultEnd, Node: target.id, Detail: string(action)})
	s.reconcileLeadership()
}

// noteLeaderContact records that the available nodes are in contact with the leader and have caught up.
func (s *simulator) noteLeaderContact() {
	if s.cluster.leader == nil {
		return
	}
	for _, available := range s.cluster.listAvailableNodes() {
		available.contactTerm, available.contactTime, available.hasOldDisk = s.cluster.term, s.now, false
	}
}

// reconcileLeadership deposes a leader with a fault or without a majority, and starts an election
// if one can succeed.
func (s *simulator) reconcileLeadership() {
	c := &s.cluster
	if c.leader != nil && (c.leader.hasFault() || !c.hasMajority()) {
		c.leader = nil
		c.primary.BecomeFollower()
		// The entry in flight may have reached the next leader's log.
		if s.random.IntN(2) == 0 {
			c.inFlight = nil
		}
	}
	if c.leader == nil && !c.isElecting && len(c.listCandidates()) > 0 {
		c.isElecting = true
		s.scheduleEvent(s.drawDelay(s.config.Network.Election), s.finishElection)
	}
}

func (s *simulator) finishElection() {
	c := &s.cluster
	c.isElecting = false
	candidates := c.listCandidates()
	if len(candidates) == 0 {
		return
	}
	if c.inFlight != nil {
		s.applyEntry(c.inFlight)
	}
	c.leader = candidates[s.random.IntN(len(candidates))]
	s.replaceReplicas(c.leader.contactTerm == c.term)
	c.term++
	s.disturbanceTime = s.now
	s.statistics.Elections++
	s.applyEntry(&ledger.Batch{}) // the empty entry that Raft appends in each term

	start := ledger.TermStartCold
	if c.leader.contactTerm != 0 && c.leader.contactTerm == c.primary.State().Term() &&
		s.now.Sub(c.leader.contactTime) < s.config.Coordinator.MachineTimeout {
		start = ledger.TermStartWarm
	}
	s.getReceiver().BecomeLeader(start)
	s.playWaitingFaults()
}
