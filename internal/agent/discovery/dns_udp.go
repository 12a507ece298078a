package discovery

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"
)

const (
	// The socket is busy while it gets busyQueryCount queries in each busyInterval.
	busyQueryCount = 256
	busyInterval   = 250 * time.Millisecond
)

// udpBuffers serves one batch. An idle server holds none.
type udpBuffers struct {
	queries, replies [udpBatchSize]udpMessage
	envelopes        [udpBatchSize]udpEnvelope
	packets          [udpBatchSize][maxUDPBytes]byte
	builders         [udpBatchSize]replyBuilder
	parser           requestParser
	subset           subsetBuffer
}

var udpBufferPool = sync.Pool{New: func() any { return new(udpBuffers) }}

// resetQueries returns the messages that the next batch is received into.
func (b *udpBuffers) resetQueries() []udpMessage {
	for i := range b.queries {
		b.queries[i] = b.envelopes[i].buildMessage(b.packets[i][:])
	}
	return b.queries[:]
}

// udpServer answers queries in batches: on one goroutine, or on countWorkers threads while it is busy.
type udpServer struct {
	resolver resolver
	mutex    sync.RWMutex // against the replacement of socket
	socket   rawSocket
}

func serveUDP(ctx context.Context, socket *net.UDPConn, resolver resolver) error {
	s := &udpServer{resolver: resolver, socket: socket}
	defer func() { s.socket.Close() }()
	for isBusy := false; ctx.Err() == nil; {
		if isBusy {
			s.serveWhileBusy(ctx)
		} else if err := s.serveUntilBusy(ctx); err != nil {
			return err
		}
		s.mutex.Lock()
		// Without a free descriptor, the server continues as it is.
		if reopened, err := reopenSocket(s.socket, !isBusy); err == nil {
			s.socket, isBusy = reopened, !isBusy
		}
		s.mutex.Unlock()
	}
	return ctx.Err()
}

// serveUntilBusy holds neither a thread nor buffers while it waits.
func (s *udpServer) serveUntilBusy(ctx context.Context) error {
	socket := s.socket
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	start, total := time.Now(), 0
	return raw.Read(func(descriptor uintptr) (isBusy bool) {
		if time.Since(start) > busyInterval {
			start, total = time.Now(), 0
		}
		buffers := udpBufferPool.Get().(*udpBuffers)
		defer udpBufferPool.Put(buffers)
		for total < busyQueryCount {
			queryCount := transferItems(unix.SYS_RECVMMSG, descriptor, buffers.resetQueries())
			if queryCount == 0 {
				return false
			}
			total += queryCount
			sendMessages(descriptor, s.answerBatch(ctx, buffers, queryCount))
		}
		return true
	})
}

// serveWhileBusy needs a blocking socket.
func (s *udpServer) serveWhileBusy(ctx context.Context) {
	var total atomic.Int64
	var isIdle atomic.Bool
	answerQueries := func(descriptor uintptr) {
		_ = unix.SetsockoptTimeval(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVTIMEO, new(unix.NsecToTimeval(int64(workerExitDelay)))) // The value is valid.
		for buffers := new(udpBuffers); !isIdle.Load(); {
			queryCount := awaitMessages(descriptor, buffers.resetQueries())
			total.Add(int64(queryCount))
			sendMessages(descriptor, s.answerBatch(ctx, buffers, queryCount))
		}
	}
	var workers sync.WaitGroup
	for index, count := 0, countWorkers(); index < count; index++ {
		workers.Go(func() {
			defer confineWorker(index, count)()
			s.useSocket(answerQueries)
		})
	}
	for ticks := time.Tick(busyInterval); !isIdle.Load(); {
		<-ticks
		isIdle.Store(total.Swap(0) < busyQueryCount || ctx.Err() != nil)
	}
	workers.Wait()
}

// answerBatch returns the replies that need no wait. A response or a packet without a header gets none.
func (s *udpServer) answerBatch(ctx context.Context, buffers *udpBuffers, queryCount int) []udpMessage {
	replies := buffers.replies[:0]
	lookUp := func(query Query) lookupResult {
		query.subset = &buffers.subset
		return s.resolver.lookUpNow(query)
	}
	for i, query := range buffers.queries[:queryCount] {
		packet, builder := buffers.packets[i][:query.length], &buffers.builders[i]
		switch request := buffers.parser.parseRequest(packet); {
		case query.length < headerBytes || request.Response:
		case builder.answerRequest(request, false, lookUp) == dns.RcodeServerFailure:
			go s.answerAfterWait(ctx, bytes.Clone(packet), buffers.envelopes[i])
		default:
			replies = append(replies, buffers.envelopes[i].buildMessage(builder.packet))
		}
	}
	return replies
}

func (s *udpServer) answerAfterWait(ctx context.Context, packet []byte, envelope udpEnvelope) {
	reply := envelope.buildMessage(s.resolver.buildDNSReply(ctx, new(requestParser).parseRequest(packet), false))
	s.useSocket(func(descriptor uintptr) { sendMessages(descriptor, []udpMessage{reply}) })
}

// useSocket does nothing once the socket is closed.
func (s *udpServer) useSocket(use func(descriptor uintptr)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_ = useDescriptor(s.socket, use)
}
