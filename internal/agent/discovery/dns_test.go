package discovery

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/testsupport"
)

type dnsCase struct {
	name         string
	recordType   uint16
	expectedCode int
	expectedData []string // sorted
}

// expectDNSReplies sends each case over UDP and TCP, concurrently because SERVFAIL takes dnsWait.
func (s testServer) expectDNSReplies(t *testing.T, cases []dnsCase) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, test := range cases {
		for _, protocol := range []string{"udp", "tcp"} {
			group.Go(func() {
				client := dns.Client{Net: protocol, Timeout: testTimeout}
				reply, _, err := client.Exchange(new(dns.Msg).SetQuestion(test.name, test.recordType), s.dnsAddress)
				if err != nil {
					t.Errorf("%s query %+v: %v", protocol, test, err)
					return
				}
				var data []string
				for _, record := range reply.Answer {
					header := dns.RR_Header{Name: test.name, Rrtype: test.recordType, Class: dns.ClassINET, Ttl: 0}
					data = append(data, strings.TrimPrefix(record.String(), header.String()))
				}
				slices.Sort(data)
				if reply.Rcode != test.expectedCode || !slices.Equal(data, test.expectedData) ||
					reply.Authoritative == (test.expectedCode == dns.RcodeRefused) {
					t.Errorf("%s query %+v: reply is\n%v", protocol, test, reply)
				}
			})
		}
	}
}

func TestDNSAnswers(t *testing.T) {
	testsupport.SkipIfShort(t)
	server := startServer(t)
	view := attachFreshView(t, server.Store, 0)
	server.expectDNSReplies(t, []dnsCase{
		{"dB.Service.LUMEN.", dns.TypeA, dns.RcodeSuccess, []string{"127.1.0.1", "127.1.0.2"}},
		{"db.service.lumen.", dns.TypeSRV, dns.RcodeSuccess, []string{"0 1 5432 m1.machine.lumen.", "0 1 5432 m2.machine.lumen."}},
		{"dual.service.lumen.", dns.TypeA, dns.RcodeSuccess, []string{"127.1.0.1"}},
		{"dual.service.lumen.", dns.TypeAAAA, dns.RcodeSuccess, []string{"::1"}},
		{"worker.service.lumen.", dns.TypeA, dns.RcodeSuccess, []string{"127.1.0.1"}},
		{"m1.machine.lumen.", dns.TypeA, dns.RcodeSuccess, []string{"127.1.0.1"}},
		{"_db._tcp.service.lumen.", dns.TypeSRV, dns.RcodeSuccess, []string{"0 1 5432 m1.machine.lumen.", "0 1 5432 m2.machine.lumen."}},
		{"_postgres._tcp.db.orders.service.lumen.", dns.TypeSRV, dns.RcodeSuccess, []string{"0 1 5433 m1.machine.lumen."}},
		{"_db.orders._udp.service.lumen.", dns.TypeSRV, dns.RcodeSuccess, []string{"0 1 5433 m1.machine.lumen."}},
		{"lumen.", dns.TypeSOA, dns.RcodeSuccess, []string{"lumen. lumen. 1 3600 600 86400 0"}},
		{"_db._tcp.service.lumen.", dns.TypeA, dns.RcodeSuccess, nil},
		{"_tcp.service.lumen.", dns.TypeA, dns.RcodeSuccess, nil},
		{"orders._udp.service.lumen.", dns.TypeA, dns.RcodeSuccess, nil},
		{"_tcp.db.service.lumen.", dns.TypeSRV, dns.RcodeSuccess, nil},
		{"_other._tcp.service.lumen.", dns.TypeSRV, dns.RcodeNameError, nil},
		{"_down._tcp.service.lumen.", dns.TypeSRV, dns.RcodeServerFailure, nil},
		// Types that the name never has.
		{"db.service.lumen.", dns.TypeAAAA, dns.RcodeSuccess, nil},
		{"db.service.lumen.", dns.TypeTXT, dns.RcodeSuccess, nil},
		{"down.service.lumen.", dns.TypeTXT, dns.RcodeSuccess, nil},
		{"worker.service.lumen.", dns.TypeSRV, dns.RcodeSuccess, nil},
		{"migrate.service.lumen.", dns.TypeA, dns.RcodeSuccess, nil},
		{"m1.machine.lumen.", dns.TypeAAAA, dns.RcodeSuccess, nil},
		// Names with a declared name below them.
		{"lumen.", dns.TypeA, dns.RcodeSuccess, nil},
		{"service.lumen.", dns.TypeNS, dns.RcodeSuccess, nil},
		{"orders.service.lumen.", dns.TypeA, dns.RcodeSuccess, nil},

		{"other.service.lumen.", dns.TypeA, dns.RcodeNameError, nil},
		{"x.db.service.lumen.", dns.TypeTXT, dns.RcodeNameError, nil},
		{`db\.orders.service.lumen.`, dns.TypeA, dns.RcodeNameError, nil},
		{"down.service.lumen.", dns.TypeA, dns.RcodeServerFailure, nil},
		{"down.service.lumen.", dns.TypeAAAA, dns.RcodeServerFailure, nil},
		{"notlumen.", dns.TypeA, dns.RcodeRefused, nil},
	})
	server.Update(func() { view.applyEntry(buildSuspension(0)) })
	server.expectDNSReplies(t, []dnsCase{
		{"db.service.lumen.", dns.TypeA, dns.RcodeSuccess, []string{"127.1.0.2"}},
		{"worker.service.lumen.", dns.TypeA, dns.RcodeServerFailure, nil},
		{"dual.service.lumen.", dns.TypeA, dns.RcodeSuccess, nil},
		{"dual.service.lumen.", dns.TypeAAAA, dns.RcodeSuccess, []string{"::1"}},
		{"wide.service.lumen.", dns.TypeA, dns.RcodeServerFailure, nil}, // it has no instances
	})
}

func TestDNSWaitsOnlyForRecordsThatCanExist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore()
		view := attachFreshView(t, store, 0)
		const readyAfter = dnsWait / 2
		time.AfterFunc(readyAfter, func() {
			store.Update(func() { view.applyEntry(testEntry{recorded: listInstances(view.Plan(), "down")[:1]}) })
		})
		for _, test := range []struct {
			service      string
			recordType   uint16
			expectedWait time.Duration
		}{{"db", dns.TypeAAAA, 0}, {"down", dns.TypeTXT, 0}, {"down", dns.TypeA, readyAfter}} {
			start, request := time.Now(), new(dns.Msg).SetQuestion(test.service+serviceSuffix, test.recordType)
			reply := new(dns.Msg)
			if err := reply.Unpack(newResolver(Config{Store: store}).awaitUDPReply(t.Context(), request)); err != nil {
				t.Fatal(err)
			}
			if actual := time.Since(start); actual != test.expectedWait || reply.Rcode != dns.RcodeSuccess {
				t.Errorf("expected NOERROR after %v; after %v the reply is\n%v", test.expectedWait, actual, reply)
			}
		}
	})
}

func TestUDPReplyFillsClientBufferWithoutTruncation(t *testing.T) {
	server := startServer(t)
	attachFreshView(t, server.Store, 100)
	connection, err := dns.Dial("udp", server.dnsAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	connection.UDPSize = dns.MaxMsgSize
	for _, recordType := range []uint16{dns.TypeA, dns.TypeSRV} {
		for advertised := 0; advertised < 1400; advertised += 7 {
			request, reply := new(dns.Msg).SetQuestion("WiDe.SERVICE.Lumen.", recordType), new(dns.Msg)
			if advertised > 0 {
				request.SetEdns0(uint16(advertised), false)
			}
			writeError := errors.Join(connection.SetDeadline(time.Now().Add(testTimeout)), connection.WriteMsg(request))
			packet, readError := connection.ReadMsgHeader(nil)
			if err := errors.Join(writeError, readError, reply.Unpack(packet)); err != nil {
				t.Fatal(err)
			}
			freeBytes := min(max(advertised, 512), 1232) - len(packet)
			if freeBytes < 0 || freeBytes > 64 && len(reply.Answer) < DefaultLimit || reply.Truncated ||
				(reply.IsEdns0() != nil) != (advertised > 0) {
				t.Fatalf("for an EDNS0 size of %d, the reply has %d bytes:\n%v", advertised, len(packet), reply)
			}
		}
	}
}

func TestDNSRejectsUnsupportedRequests(t *testing.T) {
	server := startServer(t)
	for expected, modify := range map[int]func(*dns.Msg){
		dns.RcodeFormatError:    func(request *dns.Msg) { request.Question = nil },
		dns.RcodeNotImplemented: func(request *dns.Msg) { request.Opcode = dns.OpcodeNotify },
		dns.RcodeRefused:        func(request *dns.Msg) { request.Question[0].Qclass = dns.ClassCHAOS },
		dns.RcodeBadVers:        func(request *dns.Msg) { request.SetEdns0(512, false).IsEdns0().SetVersion(1) },
	} {
		request := new(dns.Msg).SetQuestion("db.service.lumen.", dns.TypeA)
		modify(request)
		if reply, _, err := (&dns.Client{Timeout: testTimeout}).Exchange(request, server.dnsAddress); err != nil || reply.Rcode != expected {
			t.Errorf("Exchange() = %v, %v; expected code %d", reply, err, expected)
		}
	}
}

func TestGoResolver(t *testing.T) {
	testsupport.SkipIfShort(t)
	server := startServer(t)
	attachFreshView(t, server.Store, 0)
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, protocol, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, protocol, server.dnsAddress)
	}}
	_, records, err := resolver.LookupSRV(t.Context(), "", "", "db.orders.service.lumen.")
	if err != nil || len(records) != 1 || records[0].Port != 5433 {
		t.Fatalf("LookupSRV() = %v, %v; expected one record with port 5433", records, err)
	}
	for _, name := range []string{"db.orders.service.lumen.", records[0].Target} {
		if actual, err := resolver.LookupHost(t.Context(), name); !slices.Equal(actual, []string{"127.1.0.1"}) {
			t.Errorf("LookupHost(%q) = %v, %v; expected 127.1.0.1", name, actual, err)
		}
	}
	for name, expected := range map[string]bool{"other.service.lumen.": true, "down.service.lumen.": false} {
		_, err := resolver.LookupHost(t.Context(), name)
		if failure, isDNSError := errors.AsType[*net.DNSError](err); !isDNSError || failure.IsNotFound != expected {
			t.Errorf("LookupHost(%q) = %v, expected IsNotFound to be %v", name, err, expected)
		}
	}
}
