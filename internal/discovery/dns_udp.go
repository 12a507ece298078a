package discovery

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"runtime"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
	"golang.org/x/sync/errgroup"
)

const (
	// udpBatchSize is the largest number of packets in one system call.
	udpBatchSize = 16
	// maxUDPWorkers leaves the other cores of a large machine to its services.
	maxUDPWorkers = 4
)

// serveUDP answers in batches the queries that need no wait. It passes every other packet to a
// dns.Server, which rejects it or gives it a goroutine to wait in.
func serveUDP(ctx context.Context, socket *net.UDPConn, resolver resolver, logger *slog.Logger) error {
	defer socket.Close()
	// Go serializes the writes to one descriptor, and a write is most of a query's cost.
	var duplicates []net.PacketConn
	for range min(runtime.GOMAXPROCS(0), maxUDPWorkers) {
		duplicate, err := duplicateSocket(socket)
		if err != nil {
			return err
		}
		defer duplicate.Close()
		duplicates = append(duplicates, duplicate)
	}
	group, ctx := errgroup.WithContext(ctx)
	deferred := deferredPackets{PacketConn: socket, queue: make(chan udpPacket, udpBatchSize), closed: ctx.Done()}
	group.Go(func() error {
		return serveDNS(ctx, &dns.Server{PacketConn: deferred, UDPSize: maxUDPBytes}, resolver, logger)
	})
	for _, duplicate := range duplicates {
		group.Go(func() error { return answerBatches(socket, duplicate, deferred, resolver, logger) })
	}
	return group.Wait()
}

// answerBatches returns when socket is closed.
func answerBatches(socket, duplicate net.PacketConn, deferred deferredPackets, resolver resolver, logger *slog.Logger) error {
	// The batch calls of package ipv4 work on both address families.
	reader, writer := ipv4.NewPacketConn(socket), ipv4.NewPacketConn(duplicate)
	var queries, replies [udpBatchSize]ipv4.Message
	var builders [udpBatchSize]replyBuilder
	for i := range queries {
		queries[i].Buffers, replies[i].Buffers = [][]byte{make([]byte, maxUDPBytes)}, make([][]byte, 1)
	}
	for {
		queryCount, err := reader.ReadBatch(queries[:], 0)
		if err != nil {
			return err
		}
		replyCount := 0
		for _, query := range queries[:queryCount] {
			var request dns.Msg
			packet, builder := query.Buffers[0][:query.N], &builders[replyCount]
			if request.Unpack(packet) != nil || !isPlainQuery(&request) ||
				builder.answerRequest(&request, false, resolver.lookUpNow) == dns.RcodeServerFailure {
				deferred.addPacket(udpPacket{bytes.Clone(packet), query.Addr})
				continue
			}
			replies[replyCount].Buffers[0], replies[replyCount].Addr = builder.packet, query.Addr
			replyCount++
		}
		for unsent := replies[:replyCount]; len(unsent) > 0; {
			sentCount, err := writer.WriteBatch(unsent, 0)
			if err != nil {
				logger.Debug("DNS reply not sent", "error", err)
			}
			unsent = unsent[max(sentCount, 1):] // An error concerns the first packet alone.
		}
	}
}

func isPlainQuery(request *dns.Msg) bool {
	return !request.Response && len(request.Question) == 1 && len(request.Answer)+len(request.Ns) == 0 && len(request.Extra) <= 1
}

// duplicateSocket must not overlap a read: it puts socket in blocking mode for a moment.
func duplicateSocket(socket *net.UDPConn) (net.PacketConn, error) {
	file, err := socket.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return net.FilePacketConn(file)
}

type udpPacket struct {
	data   []byte
	sender net.Addr
}

// deferredPackets is a socket whose reads come from a queue.
type deferredPackets struct {
	net.PacketConn
	queue  chan udpPacket
	closed <-chan struct{}
}

func (d deferredPackets) addPacket(packet udpPacket) {
	select {
	case d.queue <- packet:
	case <-d.closed:
	}
}

func (d deferredPackets) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-d.queue:
		return copy(buffer, packet.data), packet.sender, nil
	case <-d.closed:
		return 0, nil, net.ErrClosed
	}
}

// SetReadDeadline keeps the deadlines of dns.Server from the batched reads.
func (deferredPackets) SetReadDeadline(time.Time) error { return nil }
