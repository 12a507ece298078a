package discovery

import (
	"bytes"
	"context"
	"net"
	"sync"
	"syscall"

	"github.com/miekg/dns"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// backlogPackets is the batch size at which one more worker starts.
const backlogPackets = 8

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

// udpServer answers queries in batches, on as many goroutines as the backlog needs.
type udpServer struct {
	socket       syscall.RawConn
	resolver     resolver
	extraWorkers *semaphore.Weighted
}

func serveUDP(ctx context.Context, socket *net.UDPConn, resolver resolver) error {
	context.AfterFunc(ctx, func() { socket.Close() })
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	server := &udpServer{rawSocket, resolver, semaphore.NewWeighted(int64(countWorkers() - 1))}
	return rawSocket.Read(func(descriptor uintptr) (isDone bool) {
		server.drainSocket(ctx, descriptor)
		return false
	})
}

// drainSocket answers until no query is queued.
func (s *udpServer) drainSocket(ctx context.Context, descriptor uintptr) {
	buffers := udpBufferPool.Get().(*udpBuffers)
	defer udpBufferPool.Put(buffers)
	for ctx.Err() == nil {
		for i := range buffers.queries {
			buffers.queries[i] = buffers.envelopes[i].buildMessage(buffers.packets[i][:])
		}
		queryCount := transferItems(unix.SYS_RECVMMSG, descriptor, buffers.queries[:])
		if queryCount == 0 {
			return
		}
		if queryCount >= backlogPackets && s.extraWorkers.TryAcquire(1) {
			go func() {
				defer s.extraWorkers.Release(1)
				s.useSocket(func(descriptor uintptr) { s.drainSocket(ctx, descriptor) })
			}()
		}
		sendMessages(descriptor, s.answerBatch(ctx, buffers, queryCount))
	}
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
func (s *udpServer) useSocket(use func(descriptor uintptr)) { _ = s.socket.Control(use) }
