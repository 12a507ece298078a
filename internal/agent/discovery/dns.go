package discovery

import (
	"context"
	"strings"
	"time"

	"github.com/miekg/dns"
)

const (
	// dnsWait covers a typical leader election, and ends before a resolver's usual timeout of 2 to 5 s.
	dnsWait = time.Second
	// maxUDPBytes avoids IP fragmentation.
	maxUDPBytes = 1232
	// maxTCPInstances is the number of A records that a message of 64 KiB can hold.
	maxTCPInstances = 4096
)

var filtersByType = map[uint16]Filter{dns.TypeA: FilterIPv4, dns.TypeAAAA: FilterIPv6, dns.TypeSRV: FilterHasPort}

// zoneAuthority is the SOA record. Its minimum of 0 keeps forwarders from caching a denial (RFC 2308).
var zoneAuthority = &dns.SOA{Hdr: buildRecordHeader(zoneName, dns.TypeSOA), Ns: zoneName, Mbox: zoneName, Serial: 1, Refresh: 3600, Retry: 600, Expire: 86400}

// awaitUDPReply returns the reply in wire format, after waiting up to dnsWait for an answer.
func (r resolver) awaitUDPReply(ctx context.Context, request *dns.Msg) []byte {
	packet, _ := encodeReply(nil, request, false, func(query Query) lookupResult {
		result, _ := r.awaitResult(ctx, query, dnsWait, hasDNSAnswer)
		return result
	})
	return packet
}

// encodeReply returns the reply in wire format, and its response code. It reuses buffer if that is large enough.
func encodeReply(buffer []byte, request *dns.Msg, overTCP bool, lookUp func(Query) lookupResult) (packet []byte, code int) {
	reply := replyBuilders.Get().(*replyBuilder)
	defer replyBuilders.Put(reply)
	reply.answerRequest(request, overTCP, lookUp)
	packet, err := reply.PackBuffer(buffer[:cap(buffer)])
	if err != nil { // Only the question's name can be invalid. A header alone always packs.
		packet, _ = new(dns.Msg).SetRcodeFormatError(request).Pack()
	}
	return packet, reply.Rcode
}

func (b *replyBuilder) answerRequest(request *dns.Msg, overTCP bool, lookUp func(Query) lookupResult) {
	options, maxBytes := request.IsEdns0(), dns.MinMsgSize
	if overTCP {
		maxBytes = dns.MaxMsgSize
	} else if options != nil {
		maxBytes = min(max(int(options.UDPSize()), dns.MinMsgSize), maxUDPBytes)
	}
	b.Msg = dns.Msg{Answer: b.Answer[:0], Extra: b.Extra[:0]}
	b.SetReply(request)
	if options != nil {
		b.SetEdns0(maxUDPBytes, options.Do())
	}
	b.freeBytes, b.Compress = maxBytes-b.Len(), true
	b.isOverTCP = overTCP
	switch {
	case request.Opcode != dns.OpcodeQuery:
		b.Rcode = dns.RcodeNotImplemented
	case len(request.Question) != 1:
		b.Rcode = dns.RcodeFormatError
	case options != nil && options.Version() != 0:
		b.Rcode = dns.RcodeBadVers
	default:
		b.Rcode = b.answerQuestion(request.Question[0], lookUp)
		// Go's resolver takes an empty reply without this flag for a lame referral.
		if len(b.Answer) == 0 && !b.Truncated && (b.Rcode == dns.RcodeSuccess || b.Rcode == dns.RcodeNameError) {
			b.Ns = []dns.RR{zoneAuthority}
		}
		b.Authoritative = b.Rcode != dns.RcodeRefused
	}
}

// answerQuestion adds the records for question, and returns the response code.
func (b *replyBuilder) answerQuestion(question dns.Question, lookUp func(Query) lookupResult) int {
	name := strings.ToLower(question.Name)
	if question.Qclass != dns.ClassINET || name != zoneName && !strings.HasSuffix(name, "."+zoneName) {
		return dns.RcodeRefused
	}
	// Any other question looks up the empty name, which is Undeclared once the view is fresh.
	query := Query{Limit: DefaultLimit, isStable: true}
	if b.isOverTCP {
		query.Limit = maxTCPInstances
	}
	service, isService := strings.CutSuffix(name, serviceSuffix)
	if filter, hasRecords := filtersByType[question.Qtype]; isService && hasRecords {
		query.Service, query.Filter = service, filter
	}
	result := lookUp(query)
	if result.outcome == Undeclared && query.Filter == FilterHasPort { // a declared name of that form comes first
		if aliased, isSRVName := parseSRVName(service); isSRVName {
			query.Service = aliased
			result = lookUp(query)
		}
	}
	switch {
	case !hasDNSAnswer(result):
		return dns.RcodeServerFailure
	case result.outcome == Undeclared:
		machine, exists := result.zone.findName(name)
		if !exists {
			return dns.RcodeNameError
		}
		if machine != nil && question.Qtype == getRecordType(machine.Address) {
			b.addAddressRecord(machine.Address)
		} else if name == zoneName && question.Qtype == dns.TypeSOA {
			b.Answer = append(b.Answer, zoneAuthority)
		}
	case question.Qtype == dns.TypeSRV:
		b.addServiceRecords(result)
	default:
		b.addAddressRecords(result)
	}
	// With very long names not even one SRV record fits in 512 bytes.
	b.Truncated = len(result.Instances) > 0 && len(b.Answer) == 0
	return dns.RcodeSuccess
}

// hasDNSAnswer is false for a service without a ready instance: clients take an empty reply as
// permanent, and retry after SERVFAIL.
func hasDNSAnswer(result lookupResult) bool {
	return result.outcome == Undeclared || result.outcome == Unmatched || len(result.Instances) > 0
}
