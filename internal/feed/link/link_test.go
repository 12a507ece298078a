package link

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
)

// testUpstream is a server that counts its connections and keeps the subscriber of each request.
type testUpstream struct {
	transport.HostNetwork
	publisher   *feed.Publisher
	dialCount   atomic.Int32
	subscribers chan *feed.Subscriber
}

func (u *testUpstream) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	u.dialCount.Add(1)
	return u.HostNetwork.Dial(ctx, address)
}

func (u *testUpstream) Publisher() *feed.Publisher { return u.publisher }

func (u *testUpstream) ReceiveRequest(_ clock.Instant, subscriber *feed.Subscriber, _ *protocol.Request) error {
	u.subscribers <- subscriber
	return nil
}

// startUpstreams returns a client of two relays and two nodes, none of which ever replies.
func startUpstreams(t *testing.T) (*Client, []*testUpstream) {
	credentials, compiled := testsupport.NewAuthority(t).IssueMachine(0), &plan.Plan{Machines: make([]plan.Machine, 1)}
	var upstreams []Upstream
	var servers []*testUpstream
	for index := range 4 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		upstream := &testUpstream{publisher: feed.NewPublisher(compiled), subscribers: make(chan *feed.Subscriber, 16)}
		streams := &Server{Receiver: upstream, NeedsFlush: NewSignal()}
		go func() {
			for range streams.NeedsFlush {
				streams.HandleRequests()
			}
		}()
		server := streams.NewGRPCServer(t.Context(), credentials)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		servers, upstreams = append(servers, upstream), append(upstreams, Upstream{
			Endpoint: listener.Addr().(*net.TCPAddr).AddrPort(), IsRelay: index < 2,
			Config: transport.Config{Credentials: credentials, CheckPeer: pki.ExpectMachine(0), Network: upstream},
		})
	}
	return NewClient(upstreams, 0, slog.New(slog.DiscardHandler)), servers
}

func sendProbe(t *testing.T, client *Client, upstreams feed.UpstreamSet) {
	client.Send(t.Context(), feed.Route{Send: upstreams, Keep: upstreams, IsFallback: true}, &protocol.Request{NeedsReply: true})
}

func TestRepeatedSearchReusesConnections(t *testing.T) {
	client, servers := startUpstreams(t)
	sendProbe(t, client, 0b11)
	first := <-servers[1].subscribers
	// The end of a stream is dropped if the next request overtakes it.
	testsupport.WaitUntil(t, time.Minute, func() bool {
		client.Send(t.Context(), feed.Route{Keep: 0b01}, nil)
		testsupport.WaitUntil(t, time.Minute, func() bool { return len(client.senders[1].outgoing) == 0 })
		sendProbe(t, client, 0b10)
		return <-servers[1].subscribers != first
	})
	if actual := servers[1].dialCount.Load(); actual != 1 {
		t.Errorf("two streams took %d connections, expected 1", actual)
	}
}

func TestSubscriberOfOneNodeKeepsConnectionsToTheOthers(t *testing.T) {
	client, _ := startUpstreams(t)
	sendProbe(t, client, 0b1111)
	sendProbe(t, client, 0b1000)
	client.endStreams(clock.Now().Add(feed.IdleTimeout), 0b1000)
	for index, expected := range []bool{false, false, true, true} {
		if actual := client.senders[index] != nil; actual != expected {
			t.Errorf("after the idle timeout, upstream %d has a sender = %v, expected %v", index, actual, expected)
		}
	}
}

func TestFirstStreamUsesAnIdleConnection(t *testing.T) {
	client, servers := startUpstreams(t)
	client.KeepIdleConnections(t.Context())
	testsupport.WaitUntil(t, time.Minute, func() bool { return client.getConnection(3).IsConnected })
	sendProbe(t, client, 0b1000)
	<-servers[3].subscribers
	if actual := servers[3].dialCount.Load(); actual != 1 || len(servers[2].subscribers) != 0 {
		t.Errorf("%d dials, and %d requests on an idle connection, expected 1 and 0", actual, len(servers[2].subscribers))
	}
}
