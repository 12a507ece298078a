package discovery

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"testing"

	"github.com/miekg/dns"
	"github.com/valyala/fasthttp"
)

func FuzzDNSQuery(f *testing.F) {
	for name, recordType := range map[string]uint16{"wide" + serviceSuffix: dns.TypeSRV, "DUAL" + serviceSuffix: dns.TypeAAAA, "m1.machine.lumen.": dns.TypeA} {
		plain, _ := new(dns.Msg).SetQuestion(name, recordType).Pack()
		extended, _ := new(dns.Msg).SetQuestion(name, recordType).SetEdns0(700, true).Pack()
		f.Add(plain)
		f.Add(extended)
	}
	store := NewStore()
	attachFreshView(f, store, 100)
	resolver := newResolver(Config{Store: store})
	f.Fuzz(func(t *testing.T, packet []byte) {
		actual := parseRequest(packet)
		if actual == nil {
			return
		}
		packed, _ := encodeReply(nil, actual, false, resolver.lookUpNow)
		maxBytes, reply := dns.MinMsgSize, new(dns.Msg)
		if options := actual.IsEdns0(); options != nil {
			maxBytes = max(maxBytes, int(options.UDPSize()))
		}
		if err := reply.Unpack(packed); err != nil || len(packed) > maxBytes || reply.Id != actual.Id ||
			len(reply.Question) > 0 && reply.Question[0] != actual.Question[0] {
			t.Fatalf("the reply of %d bytes to\n%v\nis\n%v\nwith error %v", len(packed), actual, reply, err)
		}
	})
}

func FuzzHTTPRequest(f *testing.F) {
	f.Add([]byte("GET /v1/services/wide?limit=3&wait=1s&index=0 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"))
	f.Add([]byte("GET /v1/services/wide?0 HTTP/1.1\nHost:t 0\r\n\r\n"))
	f.Add([]byte("GET /v1/services/wide?a#&limit=3 HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	store := NewStore()
	attachFreshView(f, store, 100)
	ctx, cancel := context.WithCancel(f.Context())
	cancel() // so that no lookup waits
	handler := newHTTPHandler(ctx, newResolver(Config{Store: store}))
	f.Fuzz(func(t *testing.T, request []byte) {
		var exchange fasthttp.RequestCtx
		if exchange.Request.ReadLimitBody(bufio.NewReader(bytes.NewReader(request)), maxRequestBytes) != nil {
			return
		}
		handler(&exchange)
		if body := exchange.Response.Body(); !bytes.HasPrefix(exchange.Path(), []byte("/-/")) && !json.Valid(body) {
			t.Fatalf("the response to %q is %.200s, expected JSON", request, body)
		}
	})
}
