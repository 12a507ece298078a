package transport

import (
	"context"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport"
)

// messageStream is what both kinds of stream offer.
type messageStream struct {
	send, receive func(*lumenpb.FeedRequest) error
}

func wrapFrames(connection *FrameConnection) messageStream {
	return messageStream{
		func(message *lumenpb.FeedRequest) error { return connection.Send(message) },
		func(message *lumenpb.FeedRequest) error { return connection.Receive(message) },
	}
}

// grpcStream is either end of a call.
type grpcStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

func wrapGRPC(stream grpcStream) messageStream {
	return messageStream{
		func(message *lumenpb.FeedRequest) error { return stream.SendMsg(message) },
		func(message *lumenpb.FeedRequest) error { return stream.RecvMsg(message) },
	}
}

func (s messageStream) echoMessages() error {
	for message := new(lumenpb.FeedRequest); s.receive(message) == nil && s.send(message) == nil; {
	}
	return nil
}

// BenchmarkStreams compares frames with a gRPC stream: the CPU time of a heartbeat and its reply, and the
// memory of a connection. Each covers both ends (journal/stream-framing.md).
func BenchmarkStreams(b *testing.B) {
	config := Config{Credentials: testsupport.NewAuthority(b).IssueMachine(0), CheckPeer: pki.ExpectMachine(0)}
	config.ServeFrames = func(connection *FrameConnection, _ pki.Identity) {
		defer connection.Close()
		_ = wrapFrames(connection).echoMessages()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	server := NewGRPCServer(config, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return wrapGRPC(stream).echoMessages() }))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	endpoint := listener.Addr().(*net.TCPAddr).AddrPort()

	b.Run("frames", func(b *testing.B) {
		measureStreams(b, func(ctx context.Context) (messageStream, error) {
			connection, err := DialFrames(ctx, endpoint, config)
			if err != nil {
				return messageStream{}, err
			}
			b.Cleanup(connection.Close)
			return wrapFrames(connection), connection.Handshake(ctx)
		})
	})
	b.Run("grpc", func(b *testing.B) {
		measureStreams(b, func(ctx context.Context) (messageStream, error) {
			connection, err := NewGRPCClient(endpoint, config)
			if err != nil {
				return messageStream{}, err
			}
			b.Cleanup(func() { connection.Close() })
			stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/echo/Echo")
			return wrapGRPC(stream), err
		})
	})
}

func measureStreams(b *testing.B, openStream func(context.Context) (messageStream, error)) {
	const streamCount = 1000
	initialBytes, streams := measureMemory(), make([]messageStream, streamCount)
	for i := range streams {
		var err error
		if streams[i], err = openStream(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
	initialCPUTime := measureCPUTime()
	for b.Loop() {
		var exchanges sync.WaitGroup
		for _, stream := range streams {
			exchanges.Go(func() {
				message := &lumenpb.FeedRequest{ProbeNonce: 1, ProbeSendTime: 1, ViewIndex: 1 << 20, NeedsReply: true}
				if stream.send(message) != nil || stream.receive(message) != nil {
					b.Error("the stream has ended")
				}
			})
		}
		exchanges.Wait()
	}
	b.ReportMetric(float64((measureCPUTime()-initialCPUTime).Microseconds())/float64(b.N*streamCount), "CPU-µs/exchange")
	b.ReportMetric((measureMemory()-initialBytes)/1024/streamCount, "KiB/connection")
	runtime.KeepAlive(streams)
}

func measureMemory() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only moves the contents of pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
