package consensus

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

// startIdleSimulation returns a leader that proposes nothing more, and its two followers.
func startIdleSimulation(t *testing.T, seed uint64, witnessCount int) (s *simulation, leader, first, second *simulatedNode) {
	s = startSimulation(t, seed, 3, witnessCount, 0)
	for _, node := range s.nodes {
		node.core.options.SnapshotEntryCount = defaultSnapshotEntryCount
	}
	leader = s.findLeader()
	leader.application.leaderTerm = 0
	s.runFor(time.Second)
	return s, leader, s.nodes[leader.id%3], s.nodes[(leader.id+1)%3]
}

func TestRemovalOfMembersSurvivesAPowerCutOfAnIdleLedger(t *testing.T) {
	s, leader, first, second := startIdleSimulation(t, 1, 3)
	for _, removed := range []*simulatedNode{first, second} {
		requireNoError(t, leader.core.RemoveMember(removed.id))
		s.runFor(time.Second)
		s.crashNode(removed)
	}
	leader.core = nil
	leader.disk.Crash(0)
	s.startNode(leader)
	s.requireProgress(t)
}

func TestConfirmQuorumCountsOnlyHostsThatStillSync(t *testing.T) {
	for name, test := range map[string]struct {
		isNodeDead, isNodeHung, removesNode bool
		losesNode                           bool
		deadWitnessCount, lostWitnessCount  int
		expectedError                       string
	}{
		"all nodes work":          {lostWitnessCount: 5},
		"most witnesses remain":   {isNodeDead: true, lostWitnessCount: 2},
		"one dead and one lost":   {isNodeHung: true, deadWitnessCount: 1, lostWitnessCount: 1},
		"hung disk":               {isNodeHung: true, lostWitnessCount: 3, expectedError: `["m2" "m3" "m4"]`},
		"dead witness":            {isNodeDead: true, deadWitnessCount: 1, lostWitnessCount: 2, expectedError: `["m0" "m3" "m4"]`},
		"lost node":               {losesNode: true},
		"lost and dead node":      {losesNode: true, isNodeDead: true, expectedError: "no majority"},
		"lost node, no witnesses": {losesNode: true, deadWitnessCount: 5, expectedError: "would lack the witnesses"},
		"removal":                 {removesNode: true, deadWitnessCount: 5},
		"removal beside hung one": {removesNode: true, isNodeHung: true, expectedError: "no majority"},
	} {
		s, leader, faulty, healthy := startIdleSimulation(t, 1, 5)
		s.setWitnessesDown(test.deadWitnessCount)
		if test.isNodeDead {
			s.crashNode(faulty)
		} else if test.isNodeHung {
			faulty.syncDuration = time.Hour
		}
		exclusion := Exclusion{IsWitnessLost: func(witness Witness) bool { return int(witness.Machine) >= 5-test.lostWitnessCount }}
		if test.removesNode {
			exclusion.RemovedNode = healthy.id
		}
		if test.losesNode {
			exclusion.LostNode = healthy.id
		}
		err := ErrChangeInProgress
		for deadline := s.now.Add(20 * time.Second); errors.Is(err, ErrChangeInProgress) && s.now < deadline; s.runFor(HeartbeatInterval) {
			err = leader.core.ConfirmQuorum(exclusion)
		}
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: ConfirmQuorum = %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestHungFollowerDelaysNoElectionAfterARestartOfTheLeader(t *testing.T) {
	for _, hangDuration := range []time.Duration{time.Second, 14 * time.Second} {
		for seed := range uint64(5) {
			s := startSimulation(t, seed, 3, 3, 0)
			leader := s.findLeader()
			s.nodes[leader.id%3].syncDuration = time.Hour
			s.runFor(hangDuration)
			s.crashNode(leader)
			s.runFor(2 * time.Second)
			s.startNode(leader)
			if !s.runUntil(4*time.Second, func() bool { return s.findLeader() != nil }) {
				t.Errorf("seed %d, hangDuration %v: no leader:%s", seed, hangDuration, s.describeNodes())
			}
		}
	}
}

func TestHungLeaderTransfersToAFollowerThatHearsNoMachine(t *testing.T) {
	for _, hasDeadFollower := range []bool{false, true} {
		s := startSimulation(t, 1, 3, 3, 0)
		leader := s.findLeader()
		leader.reach = 3
		if hasDeadFollower {
			s.crashNode(s.nodes[leader.id%3]) // nobody else could be elected, and the leader still confirms reads
		}
		s.runFor(time.Second)
		leader.syncDuration = time.Hour
		s.runFor(hungSyncDuration + 3*time.Second)
		if actual := s.findLeader(); actual == nil || (actual == leader) != hasDeadFollower {
			t.Errorf("hasDeadFollower %t: wrong leader after the disk of node %d hung:%s", hasDeadFollower, leader.id, s.describeNodes())
		}
	}
}

func (s *simulation) dropAppendsFrom(sender region.NodeID) {
	s.isDropped = func(message Message) bool {
		return message.GetSender() == sender && message.Raft.GetType() == raftpb.MsgApp
	}
}

func TestLeaderWhoseEntriesDoNotArriveStepsDown(t *testing.T) {
	for seed := range uint64(5) {
		s := startSimulation(t, seed, 3, 3, 0)
		s.dropAppendsFrom(s.findLeader().id)
		s.runFor(time.Second)
		s.requireProgress(t)
	}
}

func TestStalledLeaderThatNobodyCanReplaceNamesTheWait(t *testing.T) {
	s := startSimulation(t, 1, 3, 3, 0)
	leader := s.findLeader()
	s.setWitnessesDown(3)
	s.dropAppendsFrom(leader.id)
	s.runFor(20 * time.Second)
	if s.findLeader() != leader || !strings.Contains(leader.core.GetStatus().WaitReason, "acknowledge no entries") {
		t.Errorf("expected node %d to lead and to name its followers:%s", leader.id, s.describeNodes())
	}
}

func TestWitnessCountsAtItsNewEndpoint(t *testing.T) {
	c := newSocketCluster(t, 3, 1)
	c.initializeAndStart()
	var leader *socketNode
	testsupport.WaitUntil(t, testTimeout, func() bool {
		leader = c.nodes[c.nodes[1].GetStatus().Leader]
		return leader != nil && len(leader.GetStatus().AnsweringCandidates) == 1
	})
	requireNoError(t, c.stopWitness[0]())
	c.initial.Witnesses[0].Endpoint = c.block.GetEndpoint(101, 7420)
	c.startWitness(0)
	findLeader := func() bool {
		for _, leader = range c.nodes {
			if status := leader.GetStatus(); status.Leader == status.ID {
				return true
			}
		}
		return false
	}
	testsupport.WaitUntil(t, testTimeout, func() bool {
		return findLeader() && leader.SetWitnessCandidates(t.Context(), c.initial.Witnesses) == nil
	})
	requireNoError(t, c.nodes[leader.GetStatus().ID%3+1].stop())
	index := leader.GetStatus().LastIndex
	testsupport.WaitUntil(t, testTimeout, func() bool {
		if findLeader() {
			leader.Propose(leader.GetStatus().Term, nil)
		}
		status := leader.GetStatus()
		return status.CommitIndex > index && status.Configuration.Witnesses[0] == c.initial.Witnesses[0]
	})
}

func TestPauseOfTheLeaderCausesNoRefusal(t *testing.T) {
	s, leader, follower, _ := startIdleSimulation(t, 1, 3)
	mustSucceed(leader.core.Flush(s.now.Add(2 * time.Second)))
	if err := leader.core.CheckQuorum(Exclusion{RemovedNode: follower.id}); !errors.Is(err, ErrChangeInProgress) {
		t.Errorf("CheckQuorum = %v, expected ErrChangeInProgress", err)
	}
}
