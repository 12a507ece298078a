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

// testLedger plays the leader, which is node 0, and two followers for one relay. It commits an entry every 100 ms.
type testLedger struct {
	*Subscription
	t       *testing.T
	now     clock.Instant
	indexes [3]region.LedgerIndex
	// A stuck node replies, and applies no entry. A congested one sends no delta.
	stuck, congested UpstreamSet
}

func newTestLedger(t *testing.T) *testLedger {
	view := readyset.NewSourceView(regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1]}]`))
	l := &testLedger{t: t, Subscription: NewSubscription(0, SubscriptionConfig{
		Topology: Topology{NodeCount: 3}, View: view, Nonce: 1, HeartbeatInterval: 250 * time.Millisecond, DeltaInterval: 250 * time.Millisecond,
	})}
	l.views.order = []int{0, 1, 2}
	l.advanceTime(time.Second)
	return l
}

// advanceTime returns the nodes that were asked for the view, and those that got reports.
func (l *testLedger) advanceTime(duration time.Duration) (sources, recipients UpstreamSet) {
	for end := l.now.Add(duration); l.now < end; l.now = l.now.Add(10 * time.Millisecond) {
		request, route := l.BuildRequest(l.now)
		sources, recipients = sources|route.View&route.Send, recipients|route.Reports
		for node := range UpstreamIndex(len(l.indexes)) {
			if !l.stuck.Contains(node) {
				l.indexes[node] = 1 + region.LedgerIndex(l.now.Sub(0)/(100*time.Millisecond))
			}
			if !(route.Send &^ (l.congested & route.View)).Contains(node) {
				continue
			}
			update := &protocol.Update{
				Probe: request.Probe, TermIndex: 1, Delta: readyset.Delta{Plan: request.Interest.Plan, Index: l.indexes[node]},
				OmitsView: route.AdaptRequest(node, request).ViewSource == protocol.ViewFromElsewhere, IsFromFollower: node != 0, HasLeader: node == 0, HasProof: node == 0,
			}
			if _, err := l.Receive(l.now, node, update); err != nil {
				l.t.Fatal(err)
			}
		}
	}
	return sources, recipients
}

func (l *testLedger) expectSource(expected UpstreamSet, expectsFreshView bool) {
	l.t.Helper()
	l.advanceTime(2 * time.Second)
	sources, recipients := l.advanceTime(5 * time.Second)
	if _, isFresh := l.config.View.GetAge(l.now); sources != expected || recipients != 0b001 || isFresh != expectsFreshView {
		l.t.Fatalf("sources %03b, recipients %03b and freshness %t, expected %03b, 001 and %t", sources, recipients, isFresh, expected, expectsFreshView)
	}
}

func TestRelayTakesItsViewFromTheLeaderOnlyWithoutACurrentFollower(t *testing.T) {
	l := newTestLedger(t)
	l.expectSource(0b010, true)
	l.stuck = 0b010
	l.expectSource(0b100, true)
	l.stuck = 0b110
	l.expectSource(0b001, true)
	l.stuck = 0
	l.expectSource(0b010, true)
}

// P5
func TestProofCountsOnlyOnceTheViewHasReachedItsIndex(t *testing.T) {
	l := newTestLedger(t)
	l.congested = 0b110
	for range 100 {
		l.advanceTime(100 * time.Millisecond)
		age, _ := l.config.View.GetAge(l.now)
		if nextCommitTime := clock.Instant(time.Duration(l.config.View.Index()) * 100 * time.Millisecond); age < l.now.Sub(nextCommitTime) {
			t.Fatalf("the view at index %d claims age %v at %v", l.config.View.Index(), age, l.now.Sub(0))
		}
	}
}

func TestRelaysSpreadEvenlyOverTheFollowers(t *testing.T) {
	view, relayCounts := newTestLedger(t).config.View, [3]int{}
	for nonce := range region.Nonce(300) {
		l := &testLedger{t: t, Subscription: NewSubscription(0, SubscriptionConfig{Topology: Topology{NodeCount: 3}, View: view, Nonce: 1 + nonce, HeartbeatInterval: time.Second})}
		l.advanceTime(50 * time.Millisecond)
		relayCounts[l.views.follower]++
	}
	if min(relayCounts[1], relayCounts[2]) < 130 {
		t.Errorf("relays by node = %v, expected about 150 on each follower", relayCounts)
	}
}
