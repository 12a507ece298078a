package discovery

import (
	"context"
	"net"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// udpBatchSize is the largest number of packets in one system call. An idle worker keeps their buffers.
	udpBatchSize = 8
	headerBytes  = 12
)

// serveUDP answers queries in batches. dns.Server spends a goroutine and two system calls on each
// (journal/lookup-speed.md).
func serveUDP(ctx context.Context, socket *net.UDPConn, resolver resolver) error {
	if err := awaitPacket(ctx, socket); err != nil {
		socket.Close()
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	for _, descriptor := range listWorkerSockets(socket) {
		defer descriptor.Close()
		context.AfterFunc(ctx, func() { descriptor.Close() })
		workers.Go(func() error { return resolver.answerBatches(ctx, descriptor) })
	}
	return workers.Wait()
}

// awaitPacket leaves the packet in socket. An agent without DNS clients thus has no workers, and none of their buffers.
func awaitPacket(ctx context.Context, socket *net.UDPConn) error {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	_, err := ipv4.NewPacketConn(socket).ReadBatch([]ipv4.Message{{Buffers: [][]byte{{0}}}}, unix.MSG_PEEK)
	return err
}

// listWorkerSockets returns socket and, if a descriptor is free, a duplicate for a second core. Go
// admits one writer at a time to a descriptor, and sending is most of the work.
func listWorkerSockets(socket *net.UDPConn) []*net.UDPConn {
	file, err := socket.File()
	if err != nil {
		return []*net.UDPConn{socket}
	}
	defer file.Close()
	duplicate, err := net.FilePacketConn(file)
	if err != nil {
		return []*net.UDPConn{socket}
	}
	return []*net.UDPConn{socket, duplicate.(*net.UDPConn)}
}

// answerBatches returns when socket is closed. A reply that cannot be sent is dropped, as the network may drop it.
func (r resolver) answerBatches(ctx context.Context, socket *net.UDPConn) error {
	batches := ipv4.NewPacketConn(socket) // Its batch calls work for both address families.
	queries, replies := make([]ipv4.Message, udpBatchSize), make([]ipv4.Message, udpBatchSize)
	for i := range queries {
		queries[i].Buffers, replies[i].Buffers = [][]byte{make([]byte, maxUDPBytes)}, [][]byte{nil}
	}
	var isWatched bool
	lookUp := func(query Query) lookupResult {
		result := r.lookUpNow(query)
		isWatched = r.isWatched(&result)
		return result
	}
	for {
		r.budget.AwaitTurn()
		queryCount, err := batches.ReadBatch(queries, 0)
		if err != nil {
			return err
		}
		replyCount := 0
		for _, query := range queries[:queryCount] {
			request := parseRequest(query.Buffers[0][:query.N])
			if request == nil {
				continue
			}
			isWatched = false
			packet, code := encodeReply(replies[replyCount].Buffers[0], request, false, lookUp)
			if code == dns.RcodeServerFailure || isWatched {
				go func(peer net.Addr) {
					_, _ = socket.WriteTo(r.watchQuery(newClient(peer, socket.LocalAddr(), true)).awaitUDPReply(ctx, request), peer)
				}(query.Addr)
				continue
			}
			replies[replyCount].Addr, replies[replyCount].Buffers[0] = query.Addr, packet
			replyCount++
		}
		for unsent := replies[:replyCount]; len(unsent) > 0; {
			sentCount, _ := batches.WriteBatch(unsent, 0)
			unsent = unsent[max(sentCount, 1):]
		}
	}
}

// parseRequest returns nil for a packet that gets no reply: a response, or one without a header.
// The message of a malformed packet has no question.
func parseRequest(packet []byte) *dns.Msg {
	request := new(dns.Msg)
	err := request.Unpack(packet)
	switch {
	case len(packet) < headerBytes || request.Response:
		return nil
	case err != nil:
		return &dns.Msg{MsgHdr: request.MsgHdr}
	default:
		return request
	}
}
