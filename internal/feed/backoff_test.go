package feed

import (
	"slices"
	"testing"
	"time"

	"lumen/internal/clock"
	"lumen/internal/plan"
	"lumen/internal/protocol"
	"lumen/internal/readyset"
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
