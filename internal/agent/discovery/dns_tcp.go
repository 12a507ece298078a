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
	// maxConnectionWaits bounds the queries of one connection that wait for an answer. Further ones are read later.
	maxConnectionWaits = 256
	dnsIdleTimeout     = 2 * time.Minute
	dnsWriteTimeout    = 10 * time.Second
)

// serveTCP answers each query as soon as it can, as RFC 7766 recommends. dns.Server answers those of a
// connection in turn, so a service without a ready instance would delay all that a proxy asks after it.
func serveTCP(ctx context.Context, listener net.Listener, resolver resolver) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go resolver.answerConnection(ctx, &dns.Conn{Conn: connection})
	}
}

func (r resolver) answerConnection(ctx context.Context, connection *dns.Conn) {
	var waits errgroup.Group
	waits.SetLimit(maxConnectionWaits)
	defer connection.Close()
	defer func() { _ = waits.Wait() }() // they return no error

	// A reply is built under the lock, so a client that does not read holds one, and no reply ages in a queue.
	var mutex sync.Mutex
	sendReply := func(request *dns.Msg, isFinal bool) (isSent bool) {
		mutex.Lock()
		defer mutex.Unlock()
		packet, code := encodeReply(nil, request, true, r.lookUpNow)
		if code == dns.RcodeServerFailure && !isFinal {
			return false
		}
		_ = connection.SetWriteDeadline(time.Now().Add(dnsWriteTimeout)) // fails only on a closed connection
		if _, err := connection.Write(packet); err != nil {
			connection.Close()
		}
		return true
	}
	for {
		_ = connection.SetReadDeadline(time.Now().Add(dnsIdleTimeout)) // likewise
		packet, err := connection.ReadMsgHeader(nil)
		if err != nil {
			return
		}
		request := parseRequest(packet)
		if request == nil || sendReply(request, false) {
			continue
		}
		waits.Go(func() error {
			r.awaitUDPReply(ctx, request) // only for its wait
			sendReply(request, true)
			return nil
		})
	}
}
