package feed

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

func TestBacklogNeedsOverdueDeltasAtAQuarterOfTheRelays(t *testing.T) {
	for _, test := range []struct {
		relayCount, lateCount int
		age                   time.Duration
		expected              bool
	}{{40, 10, 2 * time.Second, true}, {40, 9, 2 * time.Second, false}, {40, 40, time.Second, false}, {3, 3, time.Minute, false}} {
		p := &Publisher{relayCount: test.relayCount}
		for i := range test.relayCount {
			relay := &Subscriber{isRelay: true}
			if relay.noteDelta(0, &readyset.Delta{Index: 7}); i >= test.lateCount {
				relay.interest.Index = 7
			}
			p.subscribers = append(p.subscribers, relay)
		}
		if actual := p.IsBacklogged(clock.Instant(test.age)); actual != test.expected {
			t.Errorf("IsBacklogged = %t for %+v", actual, test)
		}
	}
}
