package link

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"lumen/internal/clock"
	"lumen/internal/feed"
	"lumen/internal/protocol"
)

func TestSlowUpstreamPostponesLaterDials(t *testing.T) {
	client := NewClient([]Upstream{{AttemptDelay: time.Hour}, {}, {FallbackDelay: time.Hour}}, slog.Default())
	newIdleSender := func() *sender { return &sender{outgoing: newMailbox[*protocol.Request](), creationTime: clock.Now()} }
	relay, node := newIdleSender(), newIdleSender()
	client.senders[0], client.senders[2] = relay, node
	client.dialTimes[1].Store(int64(clock.Never))
	route := feed.Route{Send: 0b111, Keep: 0b111}

	relay.hasStream.Store(true)
	if client.Send(t.Context(), route, &protocol.Request{NeedsReply: true}); client.senders[1] != nil {
		t.Error("the second relay got a sender during the first one's attempt")
	}
	relay.hasStream.Store(false)
	relay.hasOutcome.Store(true)
	if client.Send(t.Context(), route, &protocol.Request{}); client.senders[1] == nil {
		t.Error("the second relay has no sender after the first one failed")
	}
	_ = node.outgoing.forward(t.Context(), func(request *protocol.Request) error {
		if request.NeedsReply {
			t.Error("the node got the request that was sent while a relay had a stream")
		}
		return context.Canceled
	})
}
