package consensus

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/consensus/storage"
)

func startSimulation(t testing.TB, seed uint64, nodeCount, witnessCount, spareCount int) *simulation {
	s := newSimulation(seed, nodeCount, witnessCount, spareCount)
	s.requireProgress(t)
	return s
}

func (s *simulation) requireProgress(t testing.TB) {
	t.Helper()
	if !s.waitForAllMembers(20 * time.Second) {
		t.Fatalf("the ledger makes no progress (violation: %v):%s", s.checker.violation, s.describeNodes())
	}
}

func (s *simulation) requireWait(t *testing.T, expectedReason string) {
	t.Helper()
	s.runFor(time.Second)
	index := s.checker.acknowledgedIndex
	s.runFor(20 * time.Second)
	if s.checker.acknowledgedIndex != index || s.findLeader() != nil || !strings.Contains(s.describeNodes(), expectedReason) {
		t.Fatalf("expected no leader, no commit after index %d, and the reason %q:%s", index, expectedReason, s.describeNodes())
	}
}

func (s *simulation) setWitnessesDown(count int) {
	for index, witness := range s.witnesses {
		witness.isDown = index < count
	}
}

func TestAllNodesWorkBeforeAnyMachineBoots(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 5, 7} {
		s := newSimulation(1, nodeCount, 5, 2)
		s.setWitnessesDown(7)
		s.requireProgress(t)
		s.runFor(10 * time.Second)
		s.requireProgress(t)
		if len(s.checker.ledTerms) != 1 {
			t.Errorf("%d nodes had %d leaders, expected 1", nodeCount, len(s.checker.ledTerms))
		}
	}
}

func TestHealthyClusterSendsWitnessesNoPosition(t *testing.T) {
	s := startSimulation(t, 1, 3, 1, 0)
	s.runFor(10 * time.Second)
	if position := s.witnesses[0].core.synced.Position; position != (Position{}) {
		t.Errorf("the witness synced %s, expected no position", position)
	}
}

func TestColdBootWithDeadMinorityNeedsMostWitnesses(t *testing.T) {
	s := newSimulation(1, 5, 3, 0)
	s.crashNode(s.nodes[0])
	s.crashNode(s.nodes[1])
	s.setWitnessesDown(2)
	s.requireWait(t, "every ledger node (unreachable: ledger-1, ledger-2) or a majority of the witnesses (m0 does not answer, m1 does not answer)")
	s.setWitnessesDown(1)
	s.requireProgress(t)
	s.setWitnessesDown(2)
	s.requireWait(t, "m1 does not answer")
	s.crashNode(s.nodes[2])
	s.requireWait(t, "a majority of the ledger nodes (unreachable: ledger-1, ledger-2, ledger-3)")
}

func TestSilentWitnessesAreReplacedUntilTheyReturn(t *testing.T) {
	s := newSimulation(1, 3, 3, 2)
	s.setWitnessesDown(3)
	s.runFor(6 * time.Second)
	s.crashNode(s.findLeader())
	s.requireProgress(t)
	s.setWitnessesDown(0)
	s.runFor(2 * time.Second)
	if witnesses := s.findLeader().core.GetStatus().Configuration.Witnesses; witnesses[2].Machine != 2 {
		t.Errorf("witnesses = %v, expected the first three candidates again", witnesses)
	}
}

func TestWitnessCountChangesOnlyToLiveCandidates(t *testing.T) {
	s := startSimulation(t, 1, 3, 3, 2)
	for _, step := range []struct{ downCount, count, expected int }{{1, 5, 3}, {0, 5, 5}, {2, 1, 1}} {
		s.setWitnessesDown(step.downCount)
		s.runFor(5 * time.Second)
		s.findLeader().core.SetWitnessCount(step.count)
		s.runFor(5 * time.Second)
		if witnesses := s.findLeader().core.GetStatus().Configuration.Witnesses; len(witnesses) != step.expected {
			t.Fatalf("witnesses = %v after %+v", witnesses, step)
		}
	}
	s.crashNode(s.findLeader())
	s.requireProgress(t)
}

func TestWitnessThatLostItsStateDoesNotCount(t *testing.T) {
	s := startSimulation(t, 1, 3, 1, 0)
	s.crashNode(s.nodes[0])
	s.witnesses[0].core = NewWitnessCore(WitnessState{Incarnation: 2})
	s.requireWait(t, "m0 lost its state")
	s.startNode(s.nodes[0])
	s.requireProgress(t)
}

func (s *simulation) wipeNode(node *simulatedNode) {
	s.crashNode(node)
	node.disk = new(storage.Memory)
	s.startNode(node)
}

func TestWipedNodeRejoinsWhileAnotherIsDead(t *testing.T) {
	s := startSimulation(t, 1, 3, 1, 0)
	s.crashNode(s.nodes[0])
	s.requireProgress(t)
	s.wipeNode(s.nodes[1])
	s.requireProgress(t)
}

func TestWipedMajorityElectsNoLaggingNode(t *testing.T) {
	s := startSimulation(t, 1, 3, 1, 0)
	s.crashNode(s.nodes[0])
	s.requireProgress(t)
	s.wipeNode(s.nodes[1])
	s.wipeNode(s.nodes[2])
	s.startNode(s.nodes[0])
	s.requireWait(t, "m0 needs a log that reaches")
	s.wipeNode(s.nodes[0])
	s.requireWait(t, "this node has no log")
}

func TestLastVoterIsElectedAfterLeaderRemovesItself(t *testing.T) {
	s := startSimulation(t, 1, 2, 1, 0)
	leader := s.findLeader()
	follower := s.nodes[leader.id%2]
	requireNoError(t, leader.core.RemoveMember(leader.id))
	s.flushNode(leader)
	// The follower receives the removal, but neither its commit nor the next proposal.
	s.blocked[leader.id][follower.id] = true
	leader.core.Propose(leader.core.getTerm(), []byte("late"))
	s.runFor(time.Second)
	s.blocked[leader.id][follower.id] = false
	s.requireProgress(t)
}
