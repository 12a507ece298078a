package discovery

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"
)

const (
	// maxConnectionWaits bounds the queries of one connection that wait for an answer. Further ones get SERVFAIL at once.
	maxConnectionWaits = 256
	// maxUnreadyWaits bounds the queries of all connections that have a fresh view, and wait for a ready instance. HAProxy opens
	// a connection for every 4 unanswered queries, so the unready services of a cold start would use up its sockets.
	maxUnreadyWaits = 16
	dnsIdleTimeout  = 2 * time.Minute
	dnsWriteTimeout = 10 * time.Second
)

// serveTCP answers each query as soon as it can, as RFC 7766 recommends. dns.Server answers those of a
// connection in turn, so a service without a ready instance would delay all that a proxy asks after it.
func serveTCP(ctx context.Context, listener net.Listener, resolver resolver) error {
	for {
		resolver.budget.AwaitTurn()
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go resolver.answerConnection(ctx, connection.(*evictableConnection))
	}
}

// tcpSession answers the queries of one connection.
type tcpSession struct {
	resolver
	connection *evictableConnection
	framed     *dns.Conn
	writeMutex sync.Mutex
	// largeRequests holds those whose answers wait for a turn, so that they delay no other query.
	largeRequests chan *dns.Msg
}

func (r resolver) answerConnection(ctx context.Context, connection *evictableConnection) {
	s := &tcpSession{resolver: r, connection: connection, framed: &dns.Conn{Conn: connection}, largeRequests: make(chan *dns.Msg, maxConnectionWaits)}
	var worker sync.WaitGroup
	worker.Go(func() {
		for request := range s.largeRequests {
			s.sendLargeReply(ctx, request)
			connection.lookupCount.Add(-1)
		}
	})
	s.readRequests(ctx)
	close(s.largeRequests)
	worker.Wait()
	connection.Close()
}

func (s *tcpSession) readRequests(ctx context.Context) {
	var waits errgroup.Group
	waits.SetLimit(maxConnectionWaits)
	defer func() { _ = waits.Wait() }() // they return no error
	for {
		s.budget.AwaitTurn()
		_ = s.connection.SetReadDeadline(time.Now().Add(dnsIdleTimeout)) // fails only on a closed connection
		packet, err := s.framed.ReadMsgHeader(nil)
		if err != nil {
			return
		}
		request := parseRequest(packet)
		if request == nil {
			continue
		}
		isHandled, hasView := s.answerNow(request, false)
		if isHandled {
			continue
		}
		if hasView && !s.unreadyWaits.TryAcquire(1) {
			s.answerNow(request, true)
			continue
		}
		s.connection.lookupCount.Add(1)
		finishLookup := func() {
			if hasView {
				s.unreadyWaits.Release(1)
			}
			s.answerNow(request, true)
			s.connection.lookupCount.Add(-1)
		}
		waiter := s.resolver
		if !hasView { // otherwise answerNow has noted the query
			waiter = s.watchQuery(s.connection.getClient(true))
		}
		isWaiting := waits.TryGo(func() error {
			waiter.awaitUDPReply(ctx, request) // only for its wait
			finishLookup()
			return nil
		})
		if !isWaiting {
			finishLookup()
		}
	}
}

// answerNow sends the reply or queues a large one, and reports whether it has. Only with isFinal does it send SERVFAIL.
func (s *tcpSession) answerNow(request *dns.Msg, isFinal bool) (isHandled, hasView bool) {
	isLarge := false
	// The reply is built under the lock, so a client that does not read holds one, and no reply ages in a queue.
	s.writeMutex.Lock()
	packet, code := encodeReply(nil, request, true, func(query Query) lookupResult {
		query.canStream = true
		result := s.lookUpNow(query)
		if !isFinal && s.isWatched(&result) {
			result = s.watchQuery(s.connection.getClient(true)).lookUpNow(query)
		}
		isLarge, hasView = result.streamed != nil, result.outcome != Stale && result.outcome != Unfollowed
		return result
	})
	isHandled = !isLarge && (isFinal || code != dns.RcodeServerFailure)
	if isHandled {
		s.writeReply(packet)
	}
	s.writeMutex.Unlock()
	if isLarge {
		s.connection.lookupCount.Add(1)
		s.largeRequests <- request
	}
	return isHandled || isLarge, hasView
}

// sendLargeReply holds its turn only to encode, so a client that does not read delays no other.
func (s *tcpSession) sendLargeReply(ctx context.Context, request *dns.Msg) {
	var packet []byte
	hasTurn := s.awaitStreamTurn(ctx)
	if hasTurn {
		packet, _ = encodeReply(nil, request, true, s.lookUpNow)
		s.streaming.Release(1)
	} else {
		packet, _ = encodeReply(nil, request, true, func(Query) lookupResult { return lookupResult{outcome: Stale} })
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writeReply(packet)
}

// writeReply needs writeMutex.
func (s *tcpSession) writeReply(packet []byte) {
	_ = s.connection.SetWriteDeadline(time.Now().Add(dnsWriteTimeout)) // fails only on a closed connection
	if _, err := s.framed.Write(packet); err != nil {
		s.connection.Close()
	}
}
