package feed

import (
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
	t                       *testing.T
	now                     clock.Instant
	refusing, silent, stale UpstreamSet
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
			update := &protocol.Update{Probe: request.Probe, HasLeader: true, IsUnavailable: n.refusing.Contains(index)}
			if n.stale.Contains(index) {
				update.LeaderSilence = n.now.Sub(start)
			}
			if (route.Send &^ n.silent).Contains(index) {
				if _, err := n.Receive(n.now, index, update); err != nil {
					n.t.Fatal(err)
				}
			}
		}
	}
	if n.now = start.Add(duration); n.selector.current != expected || contacts != expectedContacts {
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

func TestLateAgentWaitsLongerForItsRelay(t *testing.T) {
	n := newTestNetwork(t)
	n.now, n.silent = n.now.Add(1500*time.Millisecond), 0b1 // the next heartbeat is 500 ms late
	n.expectUpstream(2*time.Second, 0, 0b1)
	n.expectUpstream(2*time.Second, 1, allRelays)
}

// P5
func TestA10ViewTakesNoFreshnessFromALedgerThatLostItsEntries(t *testing.T) {
	n := newTestNetwork(t)
	view := n.config.View
	expectFreshness := func(termIndex, index region.LedgerIndex, expected bool) {
		t.Helper()
		n.now = n.now.Add(time.Minute)
		_, err := n.Receive(n.now, 0, &protocol.Update{
			Probe: protocol.Probe{Nonce: 1, SendTime: n.now}, HasLeader: true, HasProof: true,
			TermIndex: termIndex, Delta: readyset.Delta{Plan: view.Plan().Revision, Index: index},
		})
		if _, actual := view.GetAge(n.now); err != nil || actual != expected {
			t.Errorf("fresh = %t with error %v after index %d of the term from index %d, expected %t", actual, err, index, termIndex, expected)
		}
	}
	expectFreshness(3, 20, true)
	expectFreshness(3, 19, false)
	expectFreshness(21, 30, true)
	expectFreshness(3, 20, false) // a relay that lags
	expectFreshness(21, 30, true)
	expectFreshness(25, 35, false) // the entries from index 25 are other ones now
	expectFreshness(36, 40, false)

	n = newTestNetwork(t)
	view = n.config.View
	expectFreshness(21, 30, true)
	expectFreshness(15, 35, false) // the ledger has lost the whole term
}
