package consensus

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/testsupport"
)

const maxTestedSyncDuration = 5 * time.Second

// Each seed draws the sync durations of all disks, and whether a node is dead.
func TestA8OneElectionSucceedsWithSyncsOfUpTo5Seconds(t *testing.T) {
	testsupport.SkipIfShort(t)
	for seed := range uint64(24) {
		s := newSimulation(seed, 3+2*int(seed%2), 3, 0)
		drawSyncDuration := func() time.Duration {
			return min(maxTestedSyncDuration, s.drawDuration(2*maxTestedSyncDuration)*time.Duration(s.random.IntN(3)))
		}
		for _, node := range s.nodes {
			node.syncDuration = drawSyncDuration()
		}
		for _, witness := range s.witnesses {
			witness.syncDuration = 2 * drawSyncDuration()
		}
		if seed%4 < 2 {
			s.crashNode(s.nodes[0])
		}
		if !s.waitForAllMembers(3 * time.Minute) {
			t.Fatalf("seed %d: no progress (violation: %v):%s", seed, s.checker.violation, s.describeNodes())
		}
		s.runFor(30 * time.Second)
		// A leader with a slow disk may transfer its office to a node with a fast one.
		if count := len(s.checker.ledTerms); count > 2 || s.checker.violation != nil {
			t.Errorf("seed %d: %d leaders and the violation %v, expected at most 2 and none", seed, count, s.checker.violation)
		}
	}
}

func TestA8ReadsDoNotWaitForSlowDisks(t *testing.T) {
	s := startSimulation(t, 1, 3, 1, 0)
	leader := s.findLeader()
	s.crashNode(s.nodes[leader.id%3])
	for _, node := range s.nodes {
		node.syncDuration = maxTestedSyncDuration
	}
	s.witnesses[0].syncDuration = 2 * maxTestedSyncDuration
	for range 60 {
		s.runFor(time.Second)
		if age := s.now.Sub(leader.core.lastContact.time); s.findLeader() != leader || age > minElectionTimeout {
			t.Fatalf("the last wide round is %v old, expected a steady leader:%s", age, s.describeNodes())
		}
	}
	actual := leader.core.GetStatus().DescribeSlowDisks("/raft")
	if expected := "slow disk: /raft takes 5.0 s to sync, witness m0 takes 10.0 s to sync"; actual != expected {
		t.Errorf("DescribeSlowDisks = %q, expected %q", actual, expected)
	}
}

func TestA1HungDiskEndsALeadershipAndDelaysNoElection(t *testing.T) {
	for seed := range uint64(10) {
		s := startSimulation(t, seed, 5, 3, 0)
		hung := s.findLeader()
		hung.syncDuration = time.Hour
		if !s.runUntil(2*time.Second, func() bool { return s.findLeader() != nil && s.findLeader() != hung }) {
			t.Fatalf("seed %d: no transfer from node %d:%s", seed, hung.id, s.describeNodes())
		}
		s.crashNode(s.findLeader())
		if !s.runUntil(3*time.Second, func() bool { return s.findLeader() != nil }) {
			t.Fatalf("seed %d: no failover beside the hung node %d:%s", seed, hung.id, s.describeNodes())
		}
	}
}

func TestA2LeadershipMovesOnceToTheNodeThatReachesMostMachines(t *testing.T) {
	s := startSimulation(t, 1, 5, 3, 0)
	first := s.findLeader()
	for _, node := range s.nodes {
		node.reach = 50
	}
	s.runFor(15 * time.Second)
	best := s.nodes[(first.id+1)%5]
	first.reach, best.reach = 40, 60
	s.runFor(time.Minute)
	if leader := s.findLeader(); leader != best || len(s.checker.ledTerms) != 2 {
		t.Errorf("%d leaders, expected node %d and then node %d:%s", len(s.checker.ledTerms), first.id, best.id, s.describeNodes())
	}
}

func TestLeaderThatHearsBootingMachinesASecondLateKeepsItsOffice(t *testing.T) {
	s := startSimulation(t, 1, 3, 1, 0)
	leader := s.findLeader()
	for step := range 200 {
		for _, node := range s.nodes {
			node.reach = step + 10
		}
		leader.reach = step
		s.runFor(100 * time.Millisecond)
	}
	if count := len(s.checker.ledTerms); count != 1 {
		t.Errorf("%d leaders, expected 1", count)
	}
}

func TestLeaderThatHearsSomeMachinesLateKeepsItsOffice(t *testing.T) {
	s := startSimulation(t, 1, 3, 1, 0)
	for _, node := range s.nodes {
		node.reach = 50
	}
	s.findLeader().lateCount = 10
	s.runFor(20 * time.Second)
	if count := len(s.checker.ledTerms); count != 1 {
		t.Errorf("%d leaders, expected 1", count)
	}
}

// P5
func TestA5BufferedHeartbeatIsNoRecentContact(t *testing.T) {
	s := startSimulation(t, 1, 3, 1, 0)
	leader, pauseTime := s.findLeader(), s.now
	follower := s.nodes[leader.id%3]
	follower.pausedUntil = s.now.Add(25 * time.Second)
	s.runFor(200 * time.Millisecond)
	s.crashNode(leader)
	s.crashNode(s.nodes[follower.id%3])
	s.runFor(26 * time.Second)
	if actual := follower.core.GetStatus().ContactTime; actual > pauseTime || actual < pauseTime.Add(-minElectionTimeout) {
		t.Errorf("contact time = %v, expected shortly before the pause at %v", actual, pauseTime)
	}
}

func (s *simulation) listWitnessNames() string {
	var names []string
	for _, witness := range s.findLeader().core.GetStatus().Configuration.Witnesses {
		names = append(names, witness.Name)
	}
	return strings.Join(names, " ")
}

func TestA9ReplacementAvoidsHungDisksAndAMajorityInOneDomain(t *testing.T) {
	s := startSimulation(t, 1, 3, 3, 3)
	for _, node := range s.nodes {
		node.core.SetWitnessDomains(WitnessDomains{0: "hall", 3: "hall"})
	}
	s.witnesses[1].syncDuration, s.witnesses[4].syncDuration = time.Hour, time.Hour
	s.runFor(20 * time.Second)
	if actual, expected := s.listWitnessNames(), "m0 m2 m5"; actual != expected {
		t.Errorf("witnesses = %s, expected %s", actual, expected)
	}
}

// P3
func TestWitnessAcceptsOnlyWhatItHasSynced(t *testing.T) {
	const now clock.Instant = 0
	witness := NewWitnessCore(WitnessState{Cluster: 1, Term: 4})
	expectReply := func(request WitnessRequest, isAccepted, isPending bool) {
		t.Helper()
		if reply := witness.AnswerRequest(now, request); reply.IsAccepted != isAccepted || reply.IsPending != isPending {
			t.Errorf("reply = %+v, expected IsAccepted %t and IsPending %t", reply, isAccepted, isPending)
		}
	}
	grant, rival := WitnessRequest{Cluster: 1, Term: 5, Nonce: 1}, WitnessRequest{Cluster: 1, Term: 5, Nonce: 3}
	attestation := WitnessRequest{Cluster: 1, Term: 5, Position: Position{5, 9}}
	expectReply(grant, false, true)
	expectReply(rival, false, false)
	expectReply(WitnessRequest{Cluster: 1, Term: 4}, false, false)
	witness.BeginWrite(now)
	expectReply(attestation, false, true)
	witness.FinishWrite(now)
	expectReply(grant, true, false)
	expectReply(rival, false, false)
	expectReply(attestation, false, true)
	witness.BeginWrite(now)
	witness.FinishWrite(now)
	expectReply(attestation, true, false)
}

// P3: one node is dead, so each commit needs both other nodes and the witness.
func TestNoEntryCommitsBeforeItsQuorumHasSynced(t *testing.T) {
	for _, hungDisk := range []string{"leader", "follower", "witness"} {
		s := startSimulation(t, 1, 3, 1, 0)
		leader := s.findLeader()
		follower := s.nodes[leader.id%3]
		s.crashNode(s.nodes[follower.id%3])
		s.requireProgress(t)
		*map[string]*time.Duration{
			"leader": &leader.syncDuration, "follower": &follower.syncDuration, "witness": &s.witnesses[0].syncDuration,
		}[hungDisk] = time.Hour
		lastIndex := leader.core.log.getLastIndex()
		s.runFor(5 * time.Second)
		if actual := s.checker.acknowledgedIndex; actual > lastIndex {
			t.Errorf("index %d was acknowledged, expected at most %d with a hung disk of the %s", actual, lastIndex, hungDisk)
		}
	}
}

// P3: a candidate that forgot its own vote could lead twice in one term.
func TestCandidateTakesNoOfficeBeforeItsOwnVoteIsSynced(t *testing.T) {
	s := newSimulation(1, 3, 1, 0)
	candidate := s.nodes[0]
	candidate.syncDuration = time.Hour
	candidate.core.stepRaft(newRaftMessage(raftpb.MsgTimeoutNow, 2, 1, candidate.core.getTerm()))
	s.flushNode(candidate)
	if s.runUntil(5*time.Second, func() bool { return candidate.core.leadership != nil }) {
		t.Error("node 1 leads, expected it to wait for its disk")
	}
	if s.findLeader() == nil {
		t.Errorf("expected another leader:%s", s.describeNodes())
	}
}
