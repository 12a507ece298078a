package consensus

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/testsupport"
)

func TestFullLinksCauseNoElection(t *testing.T) {
	testsupport.SkipIfShort(t)
	for seed := range uint64(10) {
		s := startSimulation(t, seed, 5, 5, 0)
		s.queueDelay = 90 * time.Millisecond
		s.runFor(2 * time.Second)
		s.stallRate = 0.1
		termCount := len(s.checker.ledTerms)
		s.runFor(30 * time.Second)
		if len(s.checker.ledTerms) != termCount {
			t.Errorf("seed %d: %d leaders in 30 s, expected none that is new", seed, len(s.checker.ledTerms)-termCount)
		}
		s.requireProgress(t)
	}
}

// setRepliesBlocked drops or admits all messages to a node.
func (s *simulation) setRepliesBlocked(recipient *simulatedNode, isBlocked bool) {
	for from := range s.blocked {
		s.blocked[from][recipient.id] = isBlocked
	}
}

// When a link fills, no round trip has lengthened the ticks yet.
func TestLeaderOutlastsTheFirstLostRepliesOfAFullLink(t *testing.T) {
	s := startSimulation(t, 1, 3, 3, 0)
	leader, termCount := s.findLeader(), len(s.checker.ledTerms)
	for range 20 {
		s.setRepliesBlocked(leader, true)
		s.runFor(900 * time.Millisecond)
		s.setRepliesBlocked(leader, false)
		s.runFor(2150 * time.Millisecond)
	}
	if len(s.checker.ledTerms) != termCount {
		t.Fatalf("%d new leaders, expected none", len(s.checker.ledTerms)-termCount)
	}
	s.setRepliesBlocked(leader, true)
	if !s.runUntil(2750*time.Millisecond, func() bool { return len(s.checker.ledTerms) > termCount }) {
		t.Errorf("a leader without replies has no successor after 2.75 s:%s", s.describeNodes())
	}
}

// measureFailover crashes the leader, and returns the time until its successor has committed an entry.
func (s *simulation) measureFailover(t *testing.T, closesStreams bool) time.Duration {
	t.Helper()
	leader, crashTime := s.findLeader(), s.now
	s.crashNode(leader)
	if closesStreams {
		s.closeStreams(leader)
	}
	if !s.runUntil(20*time.Second, func() bool { return s.findLeader() != nil && s.findLeader().core.isEstablishedLeader() }) {
		t.Fatalf("no leader 20 s after a crash:%s", s.describeNodes())
	}
	return s.now.Sub(crashTime)
}

// closeStreams tells the other nodes, after the messages in transit, that the streams from a node have ended.
func (s *simulation) closeStreams(from *simulatedNode) {
	for _, node := range s.nodes {
		s.scheduleInput(node, 10*time.Millisecond, func() { node.core.NoteDisconnection(from.id) })
	}
}

func TestFailoverTimes(t *testing.T) {
	testsupport.SkipIfShort(t)
	for name, test := range map[string]struct {
		queueDelay     time.Duration
		stallRate      float64
		closesStreams  bool
		expectedMedian time.Duration
	}{
		"silent crash": {0, 0, false, 750 * time.Millisecond},
		"process exit": {0, 0, true, 350 * time.Millisecond},
		"full links":   {90 * time.Millisecond, 0.1, false, 4 * time.Second},
	} {
		var durations []time.Duration
		for seed := range uint64(41) {
			s := startSimulation(t, seed, 5, 5, 0)
			s.queueDelay, s.stallRate = test.queueDelay, test.stallRate
			s.runFor(3 * time.Second)
			durations = append(durations, s.measureFailover(t, test.closesStreams))
		}
		slices.Sort(durations)
		t.Logf("%s: median %v, 90th percentile %v, maximum %v", name, durations[20], durations[36], durations[40])
		if durations[20] > test.expectedMedian {
			t.Errorf("%s: median failover = %v, expected at most %v", name, durations[20], test.expectedMedian)
		}
	}
}

func TestLeaderThatReconnectsStaysInOffice(t *testing.T) {
	s := startSimulation(t, 1, 5, 5, 0)
	termCount := len(s.checker.ledTerms)
	for range 50 {
		s.closeStreams(s.findLeader())
		s.runFor(333 * time.Millisecond)
	}
	if len(s.checker.ledTerms) != termCount {
		t.Errorf("%d new leaders after 50 closed streams, expected none", len(s.checker.ledTerms)-termCount)
	}
}

// Two nodes with old logs elect each other, and the witnesses refuse both.
func TestOnlyNodeWithTheWholeLogIsElectedAlthoughItIsSlow(t *testing.T) {
	for _, syncDuration := range []time.Duration{0, maxTestedSyncDuration} {
		s := startSimulation(t, 1, 3, 3, 0)
		holder := s.findLeader()
		lagging, rolledBack := s.nodes[holder.id%3], s.nodes[(holder.id+1)%3]
		s.crashNode(lagging)
		backup := rolledBack.disk.Clone()
		s.runFor(3 * time.Second)
		s.crashNode(holder)
		s.crashNode(rolledBack)
		rolledBack.disk, rolledBack.forgottenTerm, holder.syncDuration = backup, rolledBack.highestTerm, syncDuration
		for _, node := range s.nodes {
			s.startNode(node)
		}
		holder.core.noteRoundTrip(time.Second)
		if !s.runUntil(time.Minute, func() bool { return s.findLeader() == holder }) {
			t.Errorf("syncDuration %v: node %d does not lead:%s", syncDuration, holder.id, s.describeNodes())
		}
	}
}
