package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
)

// These tests pin the rules whose counterexamples are too rare for the quick set of seeds.

// exchangeMessage returns what a node sends in response to one message.
func (s *simulation) exchangeMessage(message Message) []Message {
	core := s.nodes[message.GetRecipient()-1].core
	core.Step(s.now, message)
	output := mustSucceed(core.Flush(s.now))
	if output.LogWrite == nil {
		return output.Messages
	}
	output.LogWrite.Run()
	core.FinishTask(s.now, output.LogWrite)
	return append(output.Messages, mustSucceed(core.Flush(s.now)).Messages...)
}

func buildMessage(kind raftpb.MessageType, from, to region.NodeID, term region.Term) Message {
	return Message{Raft: newRaftMessage(kind, from, to, term), Cluster: 1}
}

func TestVoteIsNeverRepeated(t *testing.T) {
	s := newSimulation(1, 3, 1, 0)
	request := buildMessage(raftpb.MsgVote, 2, 1, 5)
	request.Nonce, request.Raft.LogTerm = 7, new(uint64(4))
	if replies := s.exchangeMessage(request); len(replies) != 1 || replies[0].Raft.GetReject() || replies[0].Nonce != 7 {
		t.Fatalf("replies = %v, expected one vote with nonce 7", replies)
	}
	s.crashNode(s.nodes[0])
	s.startNode(s.nodes[0])
	if replies := s.exchangeMessage(request); len(replies) > 0 {
		t.Errorf("replies to the repeated request = %v, expected none", replies)
	}
}

func TestVotesAndGrantsOfAnotherCampaignDoNotCount(t *testing.T) {
	s := newSimulation(1, 3, 1, 0)
	s.crashNode(s.nodes[2])
	s.setWitnessesDown(1)
	core := s.nodes[0].core
	s.runUntil(time.Minute, func() bool { return core.election.campaign != nil && core.election.campaign.hasRequestedGrants })
	vote := buildMessage(raftpb.MsgVoteResp, 3, 1, core.getTerm())
	vote.Nonce = core.election.campaign.nonce + 2
	s.exchangeMessage(vote)
	core.StepWitnessReply(s.now, s.witnesses[0].core.synced.AnswerRequest(WitnessRequest{Cluster: 1, Term: core.getTerm(), Nonce: vote.Nonce}))
	if core.leadership != nil {
		t.Fatal("a vote or grant with another nonce elected the node")
	}
	vote.Nonce -= 2
	s.exchangeMessage(vote)
	if core.leadership == nil {
		t.Error("the vote with the campaign's nonce did not elect the node")
	}
}

func TestFollowerChecksMatchPositionAndCluster(t *testing.T) {
	for match, expected := range map[Position]bool{{1, 1}: false, {2, 1}: true, {1, 2}: true} {
		heartbeat := buildMessage(raftpb.MsgHeartbeat, 2, 1, 5)
		heartbeat.Match, heartbeat.Raft.Commit = match, new(uint64(match.Index))
		if replies := newSimulation(1, 3, 1, 0).exchangeMessage(heartbeat); len(replies) != 1 || replies[0].LacksMatch != expected {
			t.Errorf("replies to a heartbeat with match %s = %v, expected LacksMatch %t", match, replies, expected)
		}
		heartbeat.Cluster = 1 << 40
		if replies := newSimulation(1, 3, 1, 0).exchangeMessage(heartbeat); len(replies) > 0 {
			t.Errorf("replies to another cluster's heartbeat = %v, expected none", replies)
		}
	}
}

// P5: a deposed leader and a follower that forgot the next term are a majority, but no wide quorum.
func TestDeposedLeaderConfirmsStaleReadOnlyWithoutWitnesses(t *testing.T) {
	for witnessCount, expectedStale := range []bool{true, false} {
		s := startSimulation(t, 1, 3, witnessCount, 0)
		deposed := s.findLeader()
		follower, other := s.nodes[deposed.id%3], s.nodes[(deposed.id+1)%3]
		pausedCore := deposed.core
		deposed.core = nil // unlike a pause, this drops the messages that would tell it the next term
		s.runFor(100 * time.Millisecond)
		backup := follower.disk.Clone()
		s.requireProgress(t)
		s.crashNode(other)
		s.crashNode(follower)
		s.runFor(time.Second)

		follower.disk, deposed.core = backup, pausedCore
		s.startNode(follower)
		deposed.application.isProposing = true
		s.scheduleClient(deposed)
		s.runFor(time.Second)
		violation := s.checker.violation
		if (violation != nil) != expectedStale || expectedStale && violation.Error()[:10] != "stale read" {
			t.Errorf("with %d witnesses the violation is %v, expected a stale read: %t", witnessCount, violation, expectedStale)
		}
	}
}

func TestWitnessAnswers(t *testing.T) {
	initial := WitnessState{Cluster: 10, Term: 5, Position: Position{4, 20}}
	for name, test := range map[string]struct {
		request  WitnessRequest
		expected WitnessState // the zero value means a refusal
	}{
		"grant":                       {WitnessRequest{Cluster: 10, Term: 6, Nonce: 1, Position: Position{4, 20}}, WitnessState{0, 10, 6, Position{4, 20}}},
		"grant to a later term's log": {WitnessRequest{Cluster: 10, Term: 6, Nonce: 1, Position: Position{5, 3}}, WitnessState{0, 10, 6, Position{4, 20}}},
		"second grant in a term":      {request: WitnessRequest{Cluster: 10, Term: 5, Nonce: 1, Position: Position{4, 20}}},
		"grant to a short log":        {request: WitnessRequest{Cluster: 10, Term: 6, Nonce: 1, Position: Position{4, 19}}},
		"higher position":             {WitnessRequest{Cluster: 10, Term: 5, Position: Position{5, 21}}, WitnessState{0, 10, 5, Position{5, 21}}},
		"lower position":              {WitnessRequest{Cluster: 10, Term: 7}, WitnessState{0, 10, 7, Position{4, 20}}},
		"deposed leader":              {request: WitnessRequest{Cluster: 10, Term: 4, Position: Position{4, 21}}},
		"replaced cluster":            {request: WitnessRequest{Cluster: 1, Term: 9}},
		"recovered cluster":           {WitnessRequest{Cluster: 99, Term: 2}, WitnessState{Cluster: 99, Term: 2}},
	} {
		expected := WitnessReply{Request: test.request, IsAccepted: true, State: test.expected}
		if test.expected == (WitnessState{}) {
			expected = WitnessReply{Request: test.request, State: initial}
		}
		if actual := initial.AnswerRequest(test.request); actual != expected {
			t.Errorf("%s: reply = %+v, expected %+v", name, actual, expected)
		}
	}
}
