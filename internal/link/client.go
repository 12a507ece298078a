package link

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"lumen/internal/clock"
	"lumen/internal/feed"
	"lumen/internal/lumenpb"
	"lumen/internal/protocol"
	"lumen/internal/transport"
)

// silenceTimeout ends a stream without replies. After a partition a new connection works at once,
// while the old one may sit in TCP's retransmission backoff for minutes.
const silenceTimeout = 5 * time.Second

var errSilent = errors.New("no reply for at least " + silenceTimeout.String())

// Upstream is a process that a client may subscribe to.
type Upstream struct {
	Name     string
	Endpoint netip.AddrPort
	Config   transport.Config
	// DialInterval is the least time between two dials.
	DialInterval time.Duration
	// FallbackDelay postpones the dialing while an earlier upstream without one has a stream, however slow.
	FallbackDelay time.Duration
	// AttemptDelay is how long a new stream postpones the dialing of later upstreams, unless it fails
	// or hears a leader first. Otherwise slow replies multiply the handshakes that make them slow.
	AttemptDelay time.Duration
}

// Delivery is an update with its sender. The end of a stream arrives as an unavailable update.
type Delivery struct {
	From   feed.UpstreamIndex
	Update *protocol.Update
}

// Client holds streams to the upstreams that its latest route keeps.
type Client struct {
	// DuplicateCount is the number of extra copies of each request, for load tests. Set it before Send.
	DuplicateCount int

	upstreams  []Upstream
	senders    []*sender      // by upstream; nil if there is no stream
	dialTimes  []atomic.Int64 // by upstream, the clock.Instant from which it may be dialed
	deliveries chan Delivery
	logger     *slog.Logger
}

type sender struct {
	outgoing     mailbox[*protocol.Request]
	cancel       context.CancelFunc
	creationTime clock.Instant
	hasStream    atomic.Bool // or is dialing
	hasOutcome   atomic.Bool // it has failed, or heard a leader
}

// NewClient returns a client without streams.
func NewClient(upstreams []Upstream, logger *slog.Logger) *Client {
	return &Client{
		upstreams: upstreams, senders: make([]*sender, len(upstreams)), dialTimes: make([]atomic.Int64, len(upstreams)),
		deliveries: make(chan Delivery), logger: logger,
	}
}

// Deliveries returns the channel of incoming updates.
func (c *Client) Deliveries() <-chan Delivery { return c.deliveries }

// Send queues a request without blocking. The streams that it opens end with ctx at the latest.
func (c *Client) Send(ctx context.Context, route feed.Route, request *protocol.Request) {
	now, isAttemptPending, hasPreferredStream := clock.Now(), false, false
	for i, current := range c.senders {
		index := feed.UpstreamIndex(i)
		if !route.Send.Contains(index) {
			if current != nil && !route.Keep.Contains(index) {
				current.cancel()
				c.senders[i] = nil
			}
			continue
		}
		if current == nil && isAttemptPending {
			continue
		}
		if current == nil {
			senderCtx, cancel := context.WithCancel(ctx)
			current = &sender{outgoing: newMailbox[*protocol.Request](), cancel: cancel, creationTime: now}
			c.senders[i] = current
			go c.runSender(senderCtx, index, current)
		}
		upstream, age := &c.upstreams[i], now.Sub(current.creationTime)
		if !hasPreferredStream || age >= upstream.FallbackDelay || current.hasStream.Load() {
			current.outgoing.put(request, mergeRequests)
		}
		hasPreferredStream = hasPreferredStream || upstream.FallbackDelay == 0 && current.hasStream.Load()
		isAttemptPending = isAttemptPending || !current.hasOutcome.Load() && age < upstream.AttemptDelay
	}
}

func mergeRequests(older, newer *protocol.Request) *protocol.Request {
	merged := *newer
	merged.NeedsReply = merged.NeedsReply || older.NeedsReply
	return &merged
}

// runSender dials whenever a request waits and there is no stream, so the subscription's probes
// set the rate of retries.
func (c *Client) runSender(ctx context.Context, index feed.UpstreamIndex, current *sender) {
	hasFailed := false
	_ = current.outgoing.forward(ctx, func(first *protocol.Request) error {
		if hasFailed && !first.NeedsReply || int64(clock.Now()) < c.dialTimes[index].Load() {
			return nil
		}
		c.dialTimes[index].Store(int64(clock.Now().Add(c.upstreams[index].DialInterval)))
		current.hasStream.Store(true)
		err := c.runStream(ctx, index, first, current)
		current.hasStream.Store(false)
		current.hasOutcome.Store(true)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !hasFailed {
			c.logger.Warn("upstream unreachable", "upstream", c.upstreams[index].Name, "error", err)
		}
		hasFailed = true
		return c.deliver(ctx, index, &protocol.Update{IsUnavailable: true})
	})
}

func (c *Client) runStream(ctx context.Context, index feed.UpstreamIndex, first *protocol.Request, current *sender) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(silenceTimeout+c.upstreams[index].AttemptDelay, func() { cancel(errSilent) })
	defer watchdog.Stop()

	connection, err := transport.NewGRPCClient(c.upstreams[index].Endpoint, c.upstreams[index].Config)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := lumenpb.NewFeedClient(connection).Subscribe(ctx)
	if err != nil {
		return err
	}
	go func() { cancel(c.receiveUpdates(ctx, index, current, stream, watchdog)) }()

	// A failed Send reports only io.EOF; Recv has the cause.
	send := func(request *protocol.Request) (err error) {
		message := request.Encode()
		for i := 0; i <= c.DuplicateCount && err == nil; i++ {
			err = stream.Send(message)
		}
		return err
	}
	if send(first) == nil {
		_ = current.outgoing.forward(ctx, send)
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

func (c *Client) receiveUpdates(ctx context.Context, index feed.UpstreamIndex, current *sender, stream lumenpb.Feed_SubscribeClient, watchdog *time.Timer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		watchdog.Reset(silenceTimeout + c.upstreams[index].AttemptDelay)
		update, err := protocol.DecodeUpdate(message)
		if err != nil {
			return err
		}
		if err := c.deliver(ctx, index, update); err != nil {
			return err
		}
		if update.HasLeader {
			current.hasOutcome.Store(true)
		}
	}
}

func (c *Client) deliver(ctx context.Context, index feed.UpstreamIndex, update *protocol.Update) error {
	select {
	case c.deliveries <- Delivery{From: index, Update: update}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
