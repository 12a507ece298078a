package relay

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

func TestOnlyAPollBringsANewIndexBackBeforeTheNextHeartbeat(t *testing.T) {
	for pollIndex, expected := range map[region.LedgerIndex]region.LedgerIndex{0: 0, 9: 9} {
		compiled := compileTwoGroups(t)
		core, view := NewCore(0, CoreConfig{Plan: compiled, Nonce: 1, NodeCount: 1}), readyset.NewView(compiled)
		agent := feed.NewSubscription(0, feed.SubscriptionConfig{
			Topology: feed.Topology{RelayCount: 1, NodeCount: 1}, View: view, Nonce: 2, IsAgent: true, HeartbeatInterval: time.Minute,
		})
		var now clock.Instant
		requireNoError := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		stream := feed.NewSubscriber(1, func(update *protocol.Update) {
			_, err := agent.Receive(now, 0, update)
			requireNoError(err)
		})
		// publishIndex returns the newest view index that the relay forwards within 60 ms.
		publishIndex := func(update protocol.Update) (forwarded region.LedgerIndex) {
			update.Probe, update.HasLeader, update.TermIndex = protocol.Probe{Nonce: 1, SendTime: now}, true, 1
			requireNoError(core.ReceiveUpdate(now, 0, &update))
			for range 3 {
				now = now.Add(20 * time.Millisecond)
				if request, _ := agent.BuildRequest(now); request != nil {
					request.Heartbeats = []protocol.Heartbeat{{Report: ledger.Report{Machine: 1, Registration: 1}, ViewIndex: view.Index()}}
					requireNoError(core.ReceiveRequest(now, stream, request))
				}
				if request := core.Flush(now).Request; request != nil && len(request.Heartbeats) > 0 {
					forwarded = request.Heartbeats[0].ViewIndex
				}
			}
			return forwarded
		}
		publishIndex(protocol.Update{Delta: readyset.Delta{Index: 5}, Assignments: []protocol.Assignment{{Machine: 1, Registration: 1, IsConfirmed: true}}})
		if actual := publishIndex(protocol.Update{Delta: readyset.Delta{FromIndex: 5, Index: 9}, PollIndex: pollIndex}); actual != expected {
			t.Errorf("PollIndex %d: the relay forwarded view index %d, expected %d", pollIndex, actual, expected)
		}
	}
}
