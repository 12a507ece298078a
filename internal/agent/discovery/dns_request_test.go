package discovery

import (
	"bufio"
	"testing"

	"github.com/miekg/dns"
	"pgregory.net/rapid"
)

func TestParseRequestAgreesWithUnpack(t *testing.T) {
	var parser requestParser
	rapid.Check(t, func(t *rapid.T) {
		query := new(dns.Msg).SetQuestion("db.service.lumen.", dns.TypeA)
		if rapid.Bool().Draw(t, "has_options") {
			query.SetEdns0(rapid.Uint16().Draw(t, "size"), rapid.Bool().Draw(t, "dnssec"))
		}
		original, _ := query.Pack()
		replacement := rapid.Byte().Draw(t, "replacement")
		for offset := range original {
			for _, packet := range [][]byte{original[:offset+1], append(append(original[:offset:offset], replacement), original[offset+1:]...)} {
				expected, actual := new(dns.Msg), parser.parseRequest(packet)
				if err := expected.Unpack(packet); err == nil && actual.String() != expected.String() || err != nil && len(actual.Question) > 0 {
					t.Fatalf("parseRequest(%x) =\n%v\nexpected\n%v\nwith error %v", packet, actual, expected, err)
				}
			}
		}
	})
}

// An agent collects at 25% growth, so even one allocation for each lookup causes frequent pauses.
func TestBatchedLookupsAllocateNothing(t *testing.T) {
	store := NewStore()
	attachFreshView(t, store, 100)
	server, buffers := udpServer{resolver: newResolver(Config{Store: store})}, new(udpBuffers)
	packet, _ := new(dns.Msg).SetQuestion("wide"+serviceSuffix, dns.TypeA).SetEdns0(maxUDPBytes, false).PackBuffer(buffers.packets[0][:])
	buffers.queries[0].length = uint32(len(packet))
	exchange := polledExchange{resolver: server.resolver, reader: bufio.NewReader(nil)}
	request := []byte("GET /v1/services/wide HTTP/1.1\r\nHost: localhost\r\n\r\n")
	for protocol, answer := range map[string]func() bool{
		"DNS":  func() bool { return len(server.answerBatch(t.Context(), buffers, 1)) == 1 },
		"HTTP": func() bool { return exchange.buildResponse(request) },
	} {
		isAnswered := false
		if actual := testing.AllocsPerRun(1000, func() { isAnswered = answer() }); actual > 0 || !isAnswered {
			t.Errorf("%s: isAnswered = %t with %v allocations, expected true with 0", protocol, isAnswered, actual)
		}
	}
}
