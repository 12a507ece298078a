package discovery

import (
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
