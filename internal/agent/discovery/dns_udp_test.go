package discovery

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/testsupport"
)

// The packets are queued before the server starts, so each batch mixes all kinds.
func TestBatchedRepliesReachTheirSenders(t *testing.T) {
	testsupport.SkipIfShort(t)
	for _, address := range []string{"127.0.0.1", "::1"} {
		t.Run(address, func(t *testing.T) {
			socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(address)})
			if err != nil {
				t.Skipf("the loopback address is unavailable: %v", err)
			}
			cases := []dnsCase{
				{name: "db", expectedCode: dns.RcodeSuccess},
				{name: "down", expectedCode: dns.RcodeServerFailure},
				{name: "other", expectedCode: dns.RcodeNameError},
			}
			connections, requests := make([]*dns.Conn, 2*udpBatchSize), make([]*dns.Msg, 2*udpBatchSize)
			for i := range connections {
				if connections[i], err = dns.Dial("udp", socket.LocalAddr().String()); err != nil {
					t.Fatal(err)
				}
				defer connections[i].Close()
				requests[i] = new(dns.Msg).SetQuestion(cases[i%len(cases)].name+serviceSuffix, dns.TypeSRV).SetEdns0(maxUDPBytes, i%2 == 0)
				// Neither a short packet nor a response gets a reply.
				_, err := connections[i].Write([]byte{1})
				if err := errors.Join(err, connections[i].WriteMsg(new(dns.Msg).SetReply(new(dns.Msg).SetQuestion("lumen.", dns.TypeA))),
					connections[i].WriteMsg(requests[i]), connections[i].SetDeadline(time.Now().Add(testTimeout))); err != nil {
					t.Fatal(err)
				}
			}
			store, stopped := NewStore(), make(chan error)
			attachFreshView(t, store, 0)
			go func() {
				stopped <- serveUDP(t.Context(), socket, newResolver(Config{Store: store}))
			}()
			t.Cleanup(func() { <-stopped })
			for i, request := range requests {
				reply, err := connections[i].ReadMsg()
				if err != nil || reply.Id != request.Id || reply.Question[0] != request.Question[0] || !reply.RecursionDesired ||
					reply.Rcode != cases[i%len(cases)].expectedCode || reply.IsEdns0().Do() != request.IsEdns0().Do() {
					t.Fatalf("the reply to\n%v\nis\n%v\nwith error %v", request, reply, err)
				}
				for j, record := range reply.Answer {
					target, additional := record.(*dns.SRV).Target, reply.Extra[1+j].(*dns.A)
					if additional.Hdr.Name != target || additional.A.String() != "127.1.0."+target[1:2] {
						t.Errorf("the additional record of %s is %v", target, additional)
					}
				}
			}
		})
	}
}
