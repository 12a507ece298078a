package discovery

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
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
	var parser requestParser
	var builder replyBuilder
	f.Fuzz(func(t *testing.T, packet []byte) {
		expected, actual := new(dns.Msg), parser.parseRequest(packet)
		if err := expected.Unpack(packet); err == nil && actual.String() != expected.String() || err != nil && len(actual.Question) > 0 {
			t.Fatalf("parseRequest =\n%v\nexpected\n%v\nwith error %v", actual, expected, err)
		}
		builder.answerRequest(actual, false, resolver.lookUpNow)
		maxBytes, reply := dns.MinMsgSize, new(dns.Msg)
		if options := actual.IsEdns0(); options != nil {
			maxBytes = max(maxBytes, int(options.UDPSize()))
		}
		if err := reply.Unpack(builder.packet); err != nil || len(builder.packet) > maxBytes || reply.Id != actual.Id ||
			len(reply.Question) > 0 && reply.Question[0] != actual.Question[0] {
			t.Fatalf("the reply of %d bytes to\n%v\nis\n%v\nwith error %v", len(builder.packet), actual, reply, err)
		}
	})
}

// Whatever the fast path answers, the general server must answer with the same service and number of instances.
func FuzzHTTPRequest(f *testing.F) {
	f.Add([]byte("GET /v1/services/wide?limit=3&wait=1s&index=0 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"))
	f.Add([]byte("GET /v1/services/wide?0 HTTP/1.1\nHost:t 0\r\n\r\n"))
	f.Add([]byte("GET /v1/services/wide?a#&limit=3 HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	store := NewStore()
	attachFreshView(f, store, 100)
	polled := polledExchange{resolver: newResolver(Config{Store: store}), reader: bufio.NewReaderSize(nil, maxPolledRequestBytes)}
	ctx, cancel := context.WithCancel(f.Context())
	cancel() // so that no lookup waits
	handler := newHTTPHandler(ctx, polled.resolver)
	f.Fuzz(func(t *testing.T, request []byte) {
		request = request[:min(len(request), maxPolledRequestBytes)]
		var general fasthttp.RequestCtx
		if general.Request.ReadLimitBody(bufio.NewReader(bytes.NewReader(request)), maxRequestBytes) == nil {
			general.Request.Header.SetHost("localhost") // the fast path does not validate it
			handler(&general)
		}
		summarizeAnswer := func(body []byte) string {
			var answer struct {
				Service   string
				Instances []any
			}
			err := json.Unmarshal(body, &answer)
			return fmt.Sprint(answer.Service, len(answer.Instances), err)
		}
		if polled.buildResponse(request) && summarizeAnswer(polled.body) != summarizeAnswer(general.Response.Body()) {
			t.Fatalf("the fast path answers %q with %.200s, expected %.200s", request, polled.body, general.Response.Body())
		}
	})
}
