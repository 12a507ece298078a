package discovery

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/miekg/dns"
)

// requestParser parses a plain query without the allocations of dns.Msg.Unpack
// (journal/lookup-speed.md). A plain query has one question, and at most an OPT record without options.
type requestParser struct {
	request  dns.Msg
	question [1]dns.Question
	options  dns.OPT
	extra    [1]dns.RR
	name     []byte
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
	end, isPlain := p.parseName(packet)
	if !isPlain || len(packet) < end+questionFieldBytes || p.request.Unpack(packet[:headerBytes]) != nil {
		return false
	}
	order, record := binary.BigEndian, packet[end+questionFieldBytes:]
	p.request.Question = append(p.question[:0], dns.Question{Name: borrowString(p.name), Qtype: order.Uint16(packet[end:]), Qclass: order.Uint16(packet[end+2:])})
	counts := order.Uint64(packet[countsOffset:])
	if counts == questionAndExtra && len(record) == optRecordBytes && record[0] == 0 && order.Uint16(record[1:]) == dns.TypeOPT && order.Uint16(record[9:]) == 0 {
		p.options.Hdr = dns.RR_Header{Name: ".", Rrtype: dns.TypeOPT, Class: order.Uint16(record[3:]), Ttl: order.Uint32(record[5:])}
		p.request.Extra = append(p.extra[:0], &p.options)
		p.request.Rcode |= p.options.ExtendedRcode()
		return true
	}
	return counts == questionOnly
}

// parseName reads the question's name, unless it is the root, is compressed or needs escapes.
func (p *requestParser) parseName(packet []byte) (end int, isPlain bool) {
	const maxLabelBytes, maxNameBytes = 63, 254
	isUnusual := func(b byte) bool {
		return (b < 'a' || b > 'z') && (b < 'A' || b > 'Z') && (b < '0' || b > '9') && b != '-' && b != '_'
	}
	for p.name, end = p.name[:0], headerBytes; end < len(packet) && packet[end] != 0; {
		start, length := end+1, int(packet[end])
		if end = start + length; length > maxLabelBytes || end > len(packet) || slices.ContainsFunc(packet[start:end], isUnusual) {
			return 0, false
		}
		p.name = append(append(p.name, packet[start:end]...), '.')
	}
	return end + 1, len(p.name) > 0 && len(p.name) <= maxNameBytes
}

// borrowString returns a string that is valid until text changes. A lookup keeps no name.
func borrowString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }
