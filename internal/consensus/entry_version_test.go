package consensus

import (
	"testing"
	"time"
)

// simulateOldBuilds leaves only the first node on this build.
func simulateOldBuilds(s *simulation) {
	s.nodes[0].core.SetPrefersOldLeader(true)
	for _, node := range s.nodes[1:] {
		if node.core != nil {
			node.core.readableVersion = 0
		}
	}
}

func TestUpgradeStageFollowsWhatTheMembersAnnounce(t *testing.T) {
	s := newSimulation(1, 3, 3, 0)
	s.runFor(5 * time.Second)
	for _, node := range s.nodes {
		s.crashNode(node)
	}
	expectStage := func(expected UpgradeStage) {
		t.Helper()
		s.runFor(5 * time.Second)
		if actual := s.findLeader().core.GetUpgradeStage(); actual != expected {
			t.Fatalf("GetUpgradeStage = %d, expected %d", actual, expected)
		}
	}
	s.startNode(s.nodes[0])
	s.startNode(s.nodes[1])
	expectStage(UpgradeAllHeard)
	s.startNode(s.nodes[2])
	s.nodes[2].core.readableVersion = 0
	expectStage(UpgradeMajority)
	s.crashNode(s.nodes[2])
	s.startNode(s.nodes[2])
	expectStage(UpgradeComplete)
}

func TestUpgradedMinorityLeavesTheElectionToAnOldBuild(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(seed, 3, 3, 0)
		s.crashNode(s.nodes[0]) // it must miss the first messages, which announce this build
		s.runFor(100 * time.Millisecond)
		s.startNode(s.nodes[0])
		simulateOldBuilds(s)
		if !s.runUntil(10*time.Second, func() bool { return s.findLeader() != nil }) || s.findLeader() == s.nodes[0] {
			t.Errorf("seed %d: expected a leader of the old build: %s", seed, s.describeNodes())
		}
	}
}

func TestUpgradedMinorityWithTheLongestLogYieldsToAnOldBuild(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(seed, 3, 3, 0)
		s.runFor(5 * time.Second)
		s.crashNode(s.nodes[1])
		s.runFor(5 * time.Second)
		s.crashNode(s.nodes[2])
		s.crashNode(s.nodes[0])
		s.runFor(time.Second)
		s.startNode(s.nodes[0])
		s.startNode(s.nodes[1])
		simulateOldBuilds(s)
		s.runFor(10 * time.Second)
		if s.findLeader() != s.nodes[1] || s.checker.violation != nil {
			t.Errorf("seed %d: expected node 2 to lead: %s; violation: %v", seed, s.describeNodes(), s.checker.violation)
		}
	}
}
