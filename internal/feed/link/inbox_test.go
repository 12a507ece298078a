package link

import (
	"net"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
)

type recordingReceiver struct {
	testUpstream
	requests []*protocol.Request
}

func (r *recordingReceiver) ReceiveRequest(_ clock.Instant, _ *feed.Subscriber, request *protocol.Request) error {
	r.requests = append(r.requests, request)
	return nil
}

func TestBacklogOfAStalledEventLoopCostsOneRequest(t *testing.T) {
	const requestCount = 1000
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	credentials := testsupport.NewAuthority(t).IssueMachine(0)
	receiver := &recordingReceiver{testUpstream: testUpstream{publisher: feed.NewPublisher(&plan.Plan{Machines: make([]plan.Machine, 1)})}}
	streams := &Server{Receiver: receiver, NeedsFlush: NewSignal()}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(err)
	server := streams.NewGRPCServer(t.Context(), credentials)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	connection, err := transport.DialFrames(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort(), transport.Config{Credentials: credentials, CheckPeer: pki.ExpectMachine(0)})
	requireNoError(err)
	defer connection.Close()
	requireNoError(connection.Handshake(t.Context()))
	for sendTime := range clock.Instant(requestCount) {
		requireNoError(connection.Send((&protocol.Request{Probe: protocol.Probe{SendTime: sendTime + 1}, NeedsReply: sendTime == 0}).Encode()))
	}
	testsupport.WaitUntil(t, time.Minute, func() bool {
		streams.inbox.mutex.Lock()
		defer streams.inbox.mutex.Unlock()
		var newest lumenpb.FeedRequest
		return len(streams.inbox.arrivals) > 0 && streams.inbox.arrivals[0].request.Decode(&newest) == nil && newest.ProbeSendTime == requestCount
	})
	streams.HandleRequests()
	if actual := receiver.requests; len(actual) != 1 || actual[0].Probe.SendTime != requestCount || !actual[0].NeedsReply {
		t.Errorf("handled requests = %+v, expected only the newest, with the first one's NeedsReply", actual)
	}
}
