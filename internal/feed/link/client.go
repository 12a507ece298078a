package link

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/network/transport"
)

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

	upstreams  []Upstream
	senders    []*sender // by upstream; nil if it is not in use
	deliveries chan Delivery
	logger     *slog.Logger
	dials      *feed.DialPolicy
}

// NewClient returns a client without streams. dialDelay is that of its feed.DialPolicy.
func NewClient(upstreams []Upstream, dialDelay time.Duration, logger *slog.Logger) *Client {
	var topology feed.Topology
	for _, upstream := range upstreams {
		if upstream.IsRelay {
			topology.RelayCount++
		} else {
			topology.NodeCount++
		}
	}
	return &Client{
		upstreams: upstreams, senders: make([]*sender, len(upstreams)), deliveries: make(chan Delivery), logger: logger,
		dials: feed.NewDialPolicy(topology, dialDelay, rand.Uint64()),
	}
}

// Deliveries returns the channel of incoming updates.
func (c *Client) Deliveries() <-chan Delivery { return c.deliveries }

// Send queues a request without blocking. The streams that it opens end with ctx at the latest.
func (c *Client) Send(ctx context.Context, route feed.Route, request *protocol.Request) {
	now := clock.Now()
	c.endStreams(now, route.Keep)
	recipients := c.dials.ChooseRecipients(now, route, c.getConnection)
	for index := range feed.UpstreamIndex(len(c.senders)) {
		if !recipients.Contains(index) {
			continue
		}
		current := c.openSender(ctx, index)
		current.isInUse = true
		current.outgoing.put(route.AdaptRequest(index, request), mergeRequests)
	}
}

// GetDialTime is that of the client's feed.DialPolicy.
func (c *Client) GetDialTime() clock.Instant { return c.dials.GetDialTime() }

// KeepIdleConnections ends all streams, and dials the upstreams without a connection, each at most once in feed.MaxDelay. A relay
// candidate then takes over without a handshake, for which a full link may need seconds.
func (c *Client) KeepIdleConnections(ctx context.Context) {
	now := clock.Now()
	for index := range feed.UpstreamIndex(len(c.senders)) {
		current := c.openSender(ctx, index)
		wasKept := current.dialsWhenIdle.Swap(true)
		if !wasKept || current.isInUse || now.Sub(current.idleTime) >= feed.MaxDelay {
			current.endStream(now)
		}
	}
}

func (c *Client) getConnection(index feed.UpstreamIndex) feed.Connection {
	s := c.senders[index]
	if s == nil {
		return feed.Connection{}
	}
	return feed.Connection{HasFailed: s.hasFailed.Load(), IsConnected: s.isConnected.Load(), HasUpdate: s.hasUpdate.Load(), HasHeardLeader: s.hasHeardLeader.Load()}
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
		case current.isInUse:
			current.endStream(now)
		case usesNode && !c.upstreams[i].IsRelay:
		case now.Sub(current.idleTime) >= feed.IdleTimeout:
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
