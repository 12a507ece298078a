package link

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/transport"
)

var errSilent = errors.New("no reply for " + feed.IdleTimeout.String())

// sender keeps the connection to one upstream.
type sender struct {
	client   *Client
	index    feed.UpstreamIndex
	outgoing mailbox[*protocol.Request] // nil ends the stream and keeps the connection
	cancel   context.CancelFunc

	// Only the methods of Client use these.
	isInUse  bool
	idleTime clock.Instant // when isInUse became false

	dialsWhenIdle atomic.Bool
	hasFailed     atomic.Bool
	isFollower    atomic.Bool // its latest update said that it does not lead
	// These describe the latest TCP connection.
	isConnected, hasUpdate, hasHeardLeader atomic.Bool
}

func (c *Client) openSender(ctx context.Context, index feed.UpstreamIndex) *sender {
	if c.senders[index] != nil {
		return c.senders[index]
	}
	s := &sender{client: c, index: index, outgoing: newMailbox[*protocol.Request]()}
	ctx, s.cancel = context.WithCancel(ctx)
	go s.run(ctx, &c.upstreams[index])
	c.senders[index] = s
	return s
}

func (s *sender) endStream(now clock.Instant) {
	s.isInUse, s.idleTime = false, now
	s.outgoing.put(nil, mergeRequests)
}

// run dials whenever a request waits and there is no connection, so the subscription's probes set
// the rate of retries.
func (s *sender) run(ctx context.Context, upstream *Upstream) {
	_ = s.outgoing.forward(ctx, func(first *protocol.Request) error {
		if first == nil && !s.dialsWhenIdle.Load() || first != nil && s.hasFailed.Load() && !first.NeedsReply {
			return nil
		}
		s.hasUpdate.Store(false)
		err := s.runConnection(ctx, upstream, first)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !s.hasFailed.Swap(true) {
			s.client.logger.Warn("upstream unreachable", "upstream", upstream.Name, "error", err)
		}
		return s.deliver(ctx, &protocol.Update{IsUnavailable: true})
	})
}

func (s *sender) runConnection(ctx context.Context, upstream *Upstream, first *protocol.Request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var isIdle atomic.Bool
	watchdog := time.AfterFunc(feed.IdleTimeout, func() {
		if !isIdle.Load() {
			cancel(errSilent)
		}
	})
	defer watchdog.Stop()

	connection, err := transport.DialFrames(ctx, upstream.Endpoint, upstream.Config)
	if err != nil {
		return err
	}
	connection.SetPriority(true)
	s.hasHeardLeader.Store(false)
	s.isConnected.Store(true)
	defer s.isConnected.Store(false)
	if err := connection.Handshake(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	context.AfterFunc(ctx, connection.Close)
	go func() { cancel(s.receiveUpdates(ctx, connection, func() { watchdog.Reset(feed.IdleTimeout) })) }()

	send := func(request *protocol.Request) error {
		if request == nil {
			isIdle.Store(true)
			return connection.EndStream("")
		}
		if isIdle.Load() {
			watchdog.Reset(feed.IdleTimeout)
			isIdle.Store(false)
			s.isFollower.Store(false) // it may lead by now
		}
		// A follower ignores the machines' states, and pushes an update when it leads. A search because the
		// leader is late would else multiply the bytes by the number of nodes.
		if s.isFollower.Load() {
			request = new(*request)
			request.Heartbeats, request.Registrations = nil, nil
		}
		return connection.SendCopies(request.Encode(), 1+s.client.DuplicateCount)
	}
	err = send(first)
	if err == nil {
		err = s.outgoing.forward(ctx, send)
	}
	// In TLS 1.3 a peer refuses a certificate after the handshake, so its alert may still be unread.
	if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		clock.Sleep(ctx, feed.IdleTimeout)
	}
	return cmp.Or(context.Cause(ctx), err)
}

func (s *sender) receiveUpdates(ctx context.Context, connection *transport.FrameConnection, noteReply func()) error {
	for {
		var message lumenpb.FeedUpdate
		if err := connection.Receive(&message); err != nil {
			return err
		}
		noteReply()
		update, err := protocol.DecodeUpdate(&message)
		if err != nil {
			return err
		}
		s.isFollower.Store(update.IsUnavailable || update.IsFromFollower)
		s.hasUpdate.Store(true)
		if update.HasLeader {
			s.hasHeardLeader.Store(true)
		}
		if err := s.deliver(ctx, update); err != nil {
			return err
		}
	}
}

func (s *sender) deliver(ctx context.Context, update *protocol.Update) error {
	select {
	case s.client.deliveries <- Delivery{From: s.index, Update: update}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
