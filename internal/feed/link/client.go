package link

import (
	"context"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/network/transport"
)

// idleTimeout is how long a connection outlives its stream. A subscriber that searches again and
// again, because replies are late, must not add the handshakes that make them later.
const idleTimeout = 30 * time.Second

// Upstream is a process that a client may subscribe to.
type Upstream struct {
	Name     string
	Endpoint netip.AddrPort
	Config   transport.Config
	// IsRelay is false for a ledger node. Relays precede the nodes.
	IsRelay bool
}

// Delivery is an update with its sender. The end of a stream arrives as an unavailable update.
type Delivery struct {
	From   feed.UpstreamIndex
	Update *protocol.Update
}

// Client holds streams to the upstreams that its latest route keeps. Set its fields before Send.
type Client struct {
	// DuplicateCount is the number of extra copies of each request, for load tests.
	DuplicateCount int
	// DialDelay is the longest that a dial waits after a node's refusals, or for a new relay that has
	// neither failed nor heard a leader. A fallback waits twice as long for relays that are merely slow.
	DialDelay time.Duration

	upstreams  []Upstream
	senders    []*sender // by upstream; nil if it is not in use
	deliveries chan Delivery
	logger     *slog.Logger

	hasHeardLeader atomic.Bool
}

// NewClient returns a client without streams.
func NewClient(upstreams []Upstream, logger *slog.Logger) *Client {
	return &Client{upstreams: upstreams, senders: make([]*sender, len(upstreams)), deliveries: make(chan Delivery), logger: logger}
}

// Deliveries returns the channel of incoming updates.
func (c *Client) Deliveries() <-chan Delivery { return c.deliveries }

// Send queues a request without blocking. The streams that it opens end with ctx at the latest.
// An empty route closes every connection.
func (c *Client) Send(ctx context.Context, route feed.Route, request *protocol.Request) {
	now, isAttemptPending, hasSlowRelay := clock.Now(), false, false
	c.endStreams(now, route.Keep)
	for i, current := range c.senders {
		if !route.Send.Contains(feed.UpstreamIndex(i)) {
			continue
		}
		if current == nil {
			current = c.startSender(ctx, feed.UpstreamIndex(i))
			c.senders[i] = current
		}
		if !current.isInUse {
			current.isInUse, current.changeTime = true, now
		}
		isRelay, isConnected, age := c.upstreams[i].IsRelay, current.isConnected.Load(), now.Sub(current.changeTime)
		var delay time.Duration
		switch {
		case isRelay && isAttemptPending:
			delay = c.DialDelay
		case isRelay && !c.hasHeardLeader.Load(): // a better candidate may be about to listen
			delay = (c.DialDelay * time.Duration(i) / 5).Truncate(time.Second)
		case !isRelay && route.IsFallback && hasSlowRelay:
			delay = 2 * c.DialDelay
		}
		if age < delay && !isConnected {
			hasSlowRelay = hasSlowRelay || isRelay
			continue
		}
		current.outgoing.put(route.AdaptRequest(feed.UpstreamIndex(i), request), mergeRequests)
		if isRelay && (isConnected || !current.hasFailed.Load()) {
			hasSlowRelay, isAttemptPending = true, isAttemptPending || !current.hasHeardLeader.Load()
		}
	}
}

// endStreams ends the streams outside kept. A subscriber of one ledger node keeps its connections to
// the others, so that a change of leader needs no handshake.
func (c *Client) endStreams(now clock.Instant, kept feed.UpstreamSet) {
	usesNode := false
	for i := range c.upstreams {
		usesNode = usesNode || !c.upstreams[i].IsRelay && kept.Contains(feed.UpstreamIndex(i))
	}
	for i, current := range c.senders {
		switch {
		case current == nil || kept.Contains(feed.UpstreamIndex(i)):
		case current.isInUse && kept != 0:
			current.isInUse, current.changeTime = false, now
			current.outgoing.put(nil, mergeRequests)
		case usesNode && !c.upstreams[i].IsRelay:
		case kept == 0 || now.Sub(current.changeTime) >= idleTimeout:
			current.cancel()
			c.senders[i] = nil
		}
	}
}

func mergeRequests(older, newer *protocol.Request) *protocol.Request {
	if older == nil || newer == nil {
		return newer
	}
	merged := *newer
	merged.NeedsReply = merged.NeedsReply || older.NeedsReply
	return &merged
}
