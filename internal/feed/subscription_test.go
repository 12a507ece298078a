package feed

import (
	"math/bits"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const (
	allRelays   UpstreamSet   = 0b111
	leaderIndex UpstreamIndex = 3
)

// testNetwork plays three relays and a leader.
type testNetwork struct {
	*Subscription
	t                               *testing.T
	now                             clock.Instant
	refusing, silent, stale, cutOff UpstreamSet
	late                            UpstreamSet
}

func newTestNetwork(t *testing.T) *testNetwork {
	view := readyset.NewView(regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1]}]`))
	n := &testNetwork{t: t, Subscription: NewSubscription(0, SubscriptionConfig{
		Topology: Topology{RelayCount: 3, NodeCount: 1}, View: view, Nonce: 1, HeartbeatInterval: time.Second,
	})}
	n.expectUpstream(5*time.Second, 0, 0b1)
	return n
}

// expectUpstream runs for duration, and compares the chosen upstream and all that got a request.
func (n *testNetwork) expectUpstream(duration time.Duration, expected UpstreamIndex, expectedContacts UpstreamSet) {
	n.t.Helper()
	var contacts UpstreamSet
	start := n.now
	for n.GetDeadline() <= start.Add(duration) {
		n.now = max(n.now, n.GetDeadline())
		request, route := n.BuildRequest(n.now)
		contacts |= route.Send
		for index := range leaderIndex + 1 {
			update := &protocol.Update{Probe: request.Probe, HasLeader: true, IsUnavailable: n.refusing.Contains(index), IsLate: n.late.Contains(index)}
			if (n.stale | n.cutOff).Contains(index) {
				update.LeaderSilence = n.now.Sub(start)
			}
			if n.cutOff.Contains(index) {
				update.NodeSilence = update.LeaderSilence
			}
			if (route.Send &^ n.silent).Contains(index) {
				if _, err := n.Receive(n.now, index, update); err != nil {
					n.t.Fatal(err)
				}
			}
		}
	}
	n.now = start.Add(duration)
	if n.selector.current != expected || contacts != expectedContacts {
		n.t.Fatalf("upstream %d after contacting %04b, expected %d after %04b", n.selector.current, contacts, expected, expectedContacts)
	}
}

func TestFailoverOfTheLeaderMovesNoAgent(t *testing.T) {
	n := newTestNetwork(t)
	n.stale = allRelays
	n.expectUpstream(1900*time.Millisecond, 0, 0b1)
}

func TestAgentLeavesAStaleRelayOnlyForAFreshOne(t *testing.T) {
	n := newTestNetwork(t)
	n.stale = allRelays
	n.expectUpstream(4*time.Second, 0, allRelays)
	n = newTestNetwork(t)
	n.stale = 0b011
	n.expectUpstream(2*time.Second, 2, allRelays)
}

func TestAgentReplacesALostRelayAndReturnsToTheBest(t *testing.T) {
	n := newTestNetwork(t)
	n.silent = 0b1
	n.expectUpstream(2*time.Second, 1, allRelays)
	n.refusing = 0b10
	n.expectUpstream(time.Second, 2, allRelays)
	n.silent = 0
	n.expectUpstream(5*time.Second, 0, allRelays)
	n.expectUpstream(time.Minute, 0, 0b1)
}

func TestAgentWithoutAUsableRelayDialsTheLedger(t *testing.T) {
	n := newTestNetwork(t)
	n.refusing = allRelays
	n.expectUpstream(2*time.Second, leaderIndex, 0b1111)
	n.refusing = 0b011
	n.expectUpstream(5*time.Second, 2, 0b1111)
	n.stale = allRelays
	n.expectUpstream(8*time.Second, leaderIndex, 0b1111)
}

// P5
func TestAgentWhoseRelaysAreCutOffDialsTheLedgerBeforeItIsSuspended(t *testing.T) {
	n := newTestNetwork(t)
	n.cutOff = allRelays
	n.expectUpstream(3*time.Second, leaderIndex, 0b1111)
}

func TestAgentStopsDialingALedgerThatIsDown(t *testing.T) {
	n := newTestNetwork(t)
	n.cutOff, n.silent, n.selector.machineCount = allRelays, 1<<leaderIndex, 1e9 // the regular recheck is far off
	n.expectUpstream(cutOffTimeout+2*HeartbeatInterval, 0, 0b1111)
	if _, route := n.BuildRequest(n.GetDeadline()); route.Send != allRelays {
		t.Errorf("recipients = %04b, expected %04b", route.Send, allRelays)
	}
}

// A relay that claimed a leader here would keep its agents on a view that never advances.
func TestUnusableUpdateIsNoContactWithALeader(t *testing.T) {
	n := newTestNetwork(t)
	n.now = n.now.Add(time.Minute)
	gap := &protocol.Update{Probe: protocol.Probe{Nonce: 1, SendTime: n.now}, HasLeader: true, Delta: readyset.Delta{FromIndex: 5, Index: 6}}
	_, err := n.Receive(n.now, 0, gap)
	if actual, _ := n.GetLeaderSilence(n.now); err != nil || actual < time.Minute {
		t.Errorf("leader silence = %v with error %v, expected at least 1m", actual, err)
	}
}

// makeLate gives the agent the largest slack, by its timers or by the round trips of its first 10 s.
var makeLate = map[string]func(*testNetwork){
	"timer":      func(n *testNetwork) { n.selector.timerLateness.NoteSample(n.now, 2*time.Second, time.Minute) },
	"round trip": func(n *testNetwork) { n.selector.roundTrip.NoteSample(n.now, 2*time.Second, time.Minute) },
}

func TestLateAgentDialsNoOtherRelayWhileSlowRepliesArrive(t *testing.T) {
	for name, prepare := range makeLate {
		n := newTestNetwork(t)
		prepare(n)
		for range 4 {
			n.now = n.now.Add(time.Second)
			if _, route := n.BuildRequest(n.now); route.Send != 0b1 {
				t.Fatalf("%s: recipients at %v = %04b, expected 0001", name, n.now.Sub(0), route.Send)
			}
			if _, err := n.Receive(n.now, 0, &protocol.Update{Probe: protocol.Probe{Nonce: 1, SendTime: n.now.Add(-2 * time.Second)}, HasLeader: true}); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// P5
func TestLateAgentLeavesAFailedRelayBeforeItIsSuspended(t *testing.T) {
	for cause, expectedContacts := range map[string]UpstreamSet{"timer": 0b11, "round trip": allRelays} {
		for _, failure := range []struct{ silent, stale UpstreamSet }{{silent: 0b1}, {stale: 0b1}} {
			// It must not return to the failed relay either.
			for _, duration := range []time.Duration{maxRelaySilence, 2 * MachineTimeout} {
				n := newTestNetwork(t)
				makeLate[cause](n)
				n.silent, n.stale = failure.silent, failure.stale
				n.expectUpstream(duration, 1, expectedContacts)
			}
		}
	}
}

func TestStarvedAgentAsksOneOtherUpstreamAtATime(t *testing.T) {
	n := newTestNetwork(t)
	var contacts UpstreamSet
	for end := n.now.Add(2 * MachineTimeout); n.now < end; {
		makeLate["timer"](n)
		n.now = n.GetDeadline()
		_, route := n.BuildRequest(n.now)
		if contacts |= route.Send; !route.Send.Contains(0) || bits.OnesCount32(uint32(route.Send)) > 2 {
			t.Errorf("recipients at %v = %04b, expected its relay and at most one other", n.now.Sub(0), route.Send)
		}
	}
	if contacts != 0b1111 {
		t.Errorf("contacts = %04b, expected 1111", contacts)
	}
}

// P5
func TestA10ViewTakesNoFreshnessFromALedgerThatLostItsEntries(t *testing.T) {
	// The view is at index 30 of the term from index 21, and 5 s old.
	for name, test := range map[string]struct {
		termIndex, index region.LedgerIndex
		proofAge         time.Duration
		expectedLoss     bool
	}{
		"relay that lags":                  {21, 29, 4 * time.Second, false},
		"relay in an earlier term":         {3, 20, 4 * time.Second, false},
		"recent proof of an earlier index": {21, 29, 0, true},
		"new term inside the view":         {25, 35, 0, true},
		"earlier term beyond the view":     {15, 35, 0, true},
	} {
		n := newTestNetwork(t)
		view := n.config.View
		receiveProof := func(termIndex, index region.LedgerIndex, proofAge time.Duration) (isFresh bool) {
			n.now = n.now.Add(5 * time.Second)
			if _, err := n.Receive(n.now, 0, &protocol.Update{
				Probe: protocol.Probe{Nonce: 1, SendTime: n.now}, HasLeader: true, HasProof: true, ProofAge: proofAge,
				TermIndex: termIndex, Delta: readyset.Delta{Plan: view.Plan().Revision, Index: index},
			}); err != nil {
				t.Fatal(err)
			}
			_, isFresh = view.GetAge(n.now)
			return isFresh
		}
		actual := [...]bool{receiveProof(21, 30, 0), receiveProof(test.termIndex, test.index, test.proofAge), receiveProof(36, 40, 0)}
		if expected := [...]bool{true, false, !test.expectedLoss}; actual != expected {
			t.Errorf("%s: freshness before, at and after the update = %v, expected %v", name, actual, expected)
		}
	}
}

// P5. Just after a cold start the ledger lists only the machines that are confirmed again.
func TestProofOutlastsAFailoverButNotAColdStart(t *testing.T) {
	n := newTestNetwork(t)
	view := n.config.View
	for _, step := range []struct {
		coldStartIndex, termIndex, index region.LedgerIndex
		hasProof, expectedFreshness      bool
	}{
		{1, 1, 10, true, true},
		{1, 11, 12, false, true},
		{13, 13, 15, false, false},
		{13, 13, 16, true, true},
		{13, 13, 17, false, true},
	} {
		n.now = n.now.Add(100 * time.Millisecond)
		if _, err := n.Receive(n.now, 0, &protocol.Update{
			Probe: protocol.Probe{Nonce: 1, SendTime: n.now}, HasLeader: true, HasProof: step.hasProof,
			TermIndex: step.termIndex, ColdStartIndex: step.coldStartIndex, Delta: readyset.Delta{Plan: view.Plan().Revision, Index: step.index},
		}); err != nil {
			t.Fatal(err)
		}
		if _, isFresh := view.GetAge(n.now); isFresh != step.expectedFreshness {
			t.Errorf("freshness = %t after %+v", isFresh, step)
		}
	}
}
