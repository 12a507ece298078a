package feed

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan"
)

func TestReportsBackOffUntilARequestIsEchoed(t *testing.T) {
	s := NewSubscription(0, SubscriptionConfig{
		Topology: Topology{RelayCount: 1}, View: readyset.NewView(&plan.Plan{}), Nonce: 1, HeartbeatInterval: time.Second, ReportInterval: 10 * time.Millisecond,
	})
	var actual []int
	for milliseconds := range 111 {
		now := clock.Instant(time.Duration(milliseconds) * time.Millisecond)
		if milliseconds == 100 {
			if _, err := s.Receive(now, 0, &protocol.Update{IsPartial: true, Probe: protocol.Probe{Nonce: 1}}); err != nil {
				t.Fatal(err)
			}
		}
		s.NoteReport()
		if request, _ := s.BuildRequest(now); request != nil {
			actual = append(actual, milliseconds)
		}
	}
	if expected := []int{0, 10, 20, 40, 80, 100, 110}; !slices.Equal(actual, expected) {
		t.Errorf("request times in milliseconds = %v, expected %v", actual, expected)
	}
}

func TestRelaySendsOnlyHeartbeatsWhileEchoesAreLate(t *testing.T) {
	s := NewSubscription(0, SubscriptionConfig{
		Topology: Topology{NodeCount: 1}, View: readyset.NewView(&plan.Plan{}), Nonce: 1, HeartbeatInterval: 250 * time.Millisecond, DirtyInterval: 10 * time.Millisecond,
	})
	var now clock.Instant
	var inTransit []protocol.Probe
	countRequests := func(roundTrip time.Duration) (requestCount int) {
		for end := now.Add(10 * time.Second); now < end; now = now.Add(time.Millisecond) {
			for ; len(inTransit) > 0 && now.Sub(inTransit[0].SendTime) >= roundTrip; inTransit = inTransit[1:] {
				if _, err := s.Receive(now, 0, &protocol.Update{Probe: inTransit[0], HasLeader: true}); err != nil {
					t.Fatal(err)
				}
			}
			s.NoteReport()
			if request, _ := s.BuildRequest(now); request != nil {
				inTransit, requestCount = append(inTransit, request.Probe), requestCount+1
			}
		}
		return requestCount
	}
	for _, test := range []struct {
		roundTrip time.Duration
		expected  int
	}{{time.Millisecond, 1000}, {1500 * time.Millisecond, 40}, {time.Millisecond, 1000}} {
		countRequests(test.roundTrip)
		if actual := countRequests(test.roundTrip); actual != test.expected {
			t.Errorf("requests in 10s at a round trip of %v = %d, expected %d", test.roundTrip, actual, test.expected)
		}
	}
}
