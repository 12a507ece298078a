package discovery

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"lumen/internal/region"
)

const (
	// dnsWait covers a typical leader election, and ends before a resolver's usual timeout of 2 to 5 s.
	dnsWait = time.Second
	// maxUDPBytes avoids IP fragmentation.
	maxUDPBytes = 1232

	// Wire sizes. An owner name is always a 2-byte pointer to the question or to an SRV target.
	recordHeaderBytes = 12
	srvFieldBytes     = 6
)

var filtersByType = map[uint16]Filter{dns.TypeA: FilterIPv4, dns.TypeAAAA: FilterIPv6, dns.TypeSRV: FilterHasPort}

func (r resolver) buildDNSReply(ctx context.Context, request *dns.Msg, overTCP bool) *dns.Msg {
	reply := replyBuilder{Msg: new(dns.Msg).SetReply(request), freeBytes: dns.MinMsgSize}
	options := request.IsEdns0()
	if options != nil {
		reply.SetEdns0(maxUDPBytes, options.Do())
		reply.freeBytes = min(max(int(options.UDPSize()), dns.MinMsgSize), maxUDPBytes)
	}
	if overTCP {
		reply.freeBytes = dns.MaxMsgSize
	}
	reply.freeBytes -= reply.Len()
	reply.Compress = true
	switch {
	case request.Opcode != dns.OpcodeQuery:
		reply.Rcode = dns.RcodeNotImplemented
	case len(request.Question) != 1:
		reply.Rcode = dns.RcodeFormatError
	case options != nil && options.Version() != 0:
		reply.Rcode = dns.RcodeBadVers
	default:
		reply.Rcode = r.answerQuestion(ctx, request.Question[0], &reply)
		// Go's resolver takes an empty reply without this bit for a lame referral.
		reply.Authoritative = reply.Rcode != dns.RcodeRefused
	}
	return reply.Msg
}

// answerQuestion adds the records for question to reply, and returns the response code.
func (r resolver) answerQuestion(ctx context.Context, question dns.Question, reply *replyBuilder) int {
	name := strings.ToLower(question.Name)
	if question.Qclass != dns.ClassINET || name != zoneName && !strings.HasSuffix(name, "."+zoneName) {
		return dns.RcodeRefused
	}
	// Any other question looks up the empty name, which is Undeclared once the view is fresh.
	var query Query
	if service, isService := strings.CutSuffix(name, serviceSuffix); isService {
		if filter, hasRecords := filtersByType[question.Qtype]; hasRecords {
			query = Query{Service: service, Limit: DefaultLimit, Filter: filter}
		}
	}
	result, _ := r.awaitResult(ctx, query, dnsWait, hasDNSAnswer)
	switch {
	case !hasDNSAnswer(result):
		return dns.RcodeServerFailure
	case result.outcome == Undeclared:
		machine, exists := result.zone.getNames()[name]
		if !exists {
			return dns.RcodeNameError
		}
		if machine != nil && question.Qtype == getRecordType(machine.Address) {
			reply.Answer = []dns.RR{new(addressRecord).buildRecord(question.Name, machine.Address)}
		}
	case question.Qtype == dns.TypeSRV:
		reply.addServiceRecords(question.Name, result)
	default:
		reply.addAddressRecords(question.Name, result)
	}
	// With very long names not even one SRV record fits in 512 bytes.
	reply.Truncated = len(result.Instances) > 0 && len(reply.Answer) == 0
	return dns.RcodeSuccess
}

// hasDNSAnswer is false for a service without a ready instance: clients take an empty reply as
// permanent, and retry after SERVFAIL.
func hasDNSAnswer(result lookupResult) bool {
	return result.outcome == Undeclared || result.outcome == Unmatched || len(result.Instances) > 0
}

// replyBuilder adds only the records that fit. Msg.Truncate would set TC for a dropped record, and
// send the client to TCP for what is a subset anyway.
type replyBuilder struct {
	*dns.Msg
	freeBytes int
}

func (b *replyBuilder) reserveBytes(count int) bool {
	b.freeBytes -= count
	return b.freeBytes >= 0
}

func (b *replyBuilder) addAddressRecords(name string, result lookupResult) {
	records := make([]addressRecord, len(result.Instances))
	b.Answer = make([]dns.RR, 0, len(records))
	listed := make([]netip.Addr, 0, DefaultLimit)
	for i, instance := range result.Instances {
		address := getMachine(result.plan, instance).Address
		if slices.Contains(listed, address) {
			continue
		}
		if !b.reserveBytes(getAddressRecordBytes(address)) {
			return
		}
		listed = append(listed, address)
		b.Answer = append(b.Answer, records[i].buildRecord(name, address))
	}
}

// addServiceRecords adds SRV records, and the address of each target as an additional record.
func (b *replyBuilder) addServiceRecords(name string, result lookupResult) {
	records := make([]struct {
		service dns.SRV
		address addressRecord
	}, len(result.Instances))
	b.Answer, b.Extra = make([]dns.RR, 0, len(records)), slices.Grow(b.Extra, len(records))
	listed := make([]region.MachineID, 0, DefaultLimit)
	for i, id := range result.Instances {
		instance, address := &result.plan.Instances[id], getMachine(result.plan, id).Address
		target := result.zone.getTargets()[instance.Machine]
		if !b.reserveBytes(recordHeaderBytes + srvFieldBytes + len(target) + 1) {
			return
		}
		if !slices.Contains(listed, instance.Machine) {
			if !b.reserveBytes(getAddressRecordBytes(address)) {
				return
			}
			listed = append(listed, instance.Machine)
			b.Extra = append(b.Extra, records[i].address.buildRecord(target, address))
		}
		records[i].service = dns.SRV{Hdr: newRecordHeader(name, dns.TypeSRV), Weight: 1, Port: instance.Port, Target: target}
		b.Answer = append(b.Answer, &records[i].service)
	}
}

// newRecordHeader leaves the TTL at 0, so that no cache adds to the staleness.
func newRecordHeader(name string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET}
}

func getRecordType(address netip.Addr) uint16 {
	if address.Is4() {
		return dns.TypeA
	}
	return dns.TypeAAAA
}

func getAddressRecordBytes(address netip.Addr) int { return recordHeaderBytes + address.BitLen()/8 }

// addressRecord is the storage of one A record, so that a reply allocates all of them at once.
type addressRecord struct {
	record dns.A
	bytes  [16]byte
}

func (r *addressRecord) buildRecord(name string, address netip.Addr) dns.RR {
	r.bytes = address.As16()
	header := newRecordHeader(name, getRecordType(address))
	if !address.Is4() {
		return &dns.AAAA{Hdr: header, AAAA: r.bytes[:]}
	}
	r.record = dns.A{Hdr: header, A: r.bytes[12:]}
	return &r.record
}
