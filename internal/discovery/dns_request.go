package discovery

import (
	"encoding/binary"

	"github.com/miekg/dns"
)

// requestParser parses a plain query with one allocation, where dns.Msg.Unpack makes seven
// (journal/lookup-speed.md). A plain query has one question, and at most an OPT record without options.
type requestParser struct {
	request  dns.Msg
	question [1]dns.Question
	options  dns.OPT
	extra    [1]dns.RR
}

// parseRequest returns a message that is valid until the next call. That of a malformed packet has no question.
func (p *requestParser) parseRequest(packet []byte) *dns.Msg {
	if !p.parsePlainQuery(packet) && p.request.Unpack(packet) != nil {
		p.request = dns.Msg{MsgHdr: p.request.MsgHdr}
	}
	return &p.request
}

func (p *requestParser) parsePlainQuery(packet []byte) bool {
	const (
		countsOffset, questionFieldBytes = 4, 4
		// The four section counts.
		questionOnly, questionAndExtra = 1 << 48, 1<<48 | 1
	)
	name, end, err := dns.UnpackDomainName(packet, headerBytes)
	if err != nil || len(packet) < end+questionFieldBytes || p.request.Unpack(packet[:headerBytes]) != nil {
		return false
	}
	order, record := binary.BigEndian, packet[end+questionFieldBytes:]
	p.request.Question = append(p.question[:0], dns.Question{Name: name, Qtype: order.Uint16(packet[end:]), Qclass: order.Uint16(packet[end+2:])})
	counts := order.Uint64(packet[countsOffset:])
	if counts == questionAndExtra && len(record) == optRecordBytes && record[0] == 0 && order.Uint16(record[1:]) == dns.TypeOPT && order.Uint16(record[9:]) == 0 {
		p.options.Hdr = dns.RR_Header{Name: ".", Rrtype: dns.TypeOPT, Class: order.Uint16(record[3:]), Ttl: order.Uint32(record[5:])}
		p.request.Extra = append(p.extra[:0], &p.options)
		p.request.Rcode |= p.options.ExtendedRcode()
		return true
	}
	return counts == questionOnly
}
