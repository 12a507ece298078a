package discovery

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/base/region"
)

// The wire format of RFC 1035 and RFC 6891. An owner name is always a 2-byte pointer to the
// question or to an SRV target.
const (
	headerBytes       = 12
	recordHeaderBytes = 12
	srvFieldBytes     = 6
	optRecordBytes    = 11

	namePointer     = 0xC000
	questionPointer = namePointer | headerBytes

	flagResponse         = 1 << 15
	opcodeShift          = 11
	flagAuthoritative    = 1 << 10
	flagTruncated        = 1 << 9
	flagRecursionDesired = 1 << 8
	flagCheckingDisabled = 1 << 4
	flagDNSSECOK         = 1 << 15 // in the OPT record
)

// replyBuilder writes a reply in wire format, which dns.Msg does at several times the cost
// (journal/lookup-speed.md). It adds only the records that fit: TC for a dropped record would send
// the client to TCP for what is a subset anyway. A reused builder allocates nothing.
type replyBuilder struct {
	header     dns.Header
	packet     []byte
	additional []byte // the records that follow the answers
	freeBytes  int
}

// beginReply repeats the question of request, and reports whether it has exactly one.
func (b *replyBuilder) beginReply(request *dns.Msg, maxBytes int) bool {
	b.header = dns.Header{Id: request.Id, Bits: flagResponse | uint16(request.Opcode)<<opcodeShift}
	if request.RecursionDesired {
		b.header.Bits |= flagRecursionDesired
	}
	if request.CheckingDisabled {
		b.header.Bits |= flagCheckingDisabled
	}
	b.packet, b.additional = slices.Grow(b.packet[:0], dns.MinMsgSize)[:headerBytes], b.additional[:0]
	if len(request.Question) != 1 || !b.appendName(request.Question[0].Name) {
		return false
	}
	b.packet = appendFields(b.packet, request.Question[0].Qtype, request.Question[0].Qclass)
	b.header.Qdcount, b.freeBytes = 1, maxBytes-len(b.packet)
	if request.IsEdns0() != nil {
		b.freeBytes -= optRecordBytes
	}
	return true
}

// finishReply completes b.packet. options is the request's OPT record, or nil.
func (b *replyBuilder) finishReply(code int, options *dns.OPT) {
	if options != nil {
		var flags uint16
		if options.Do() {
			flags = flagDNSSECOK
		}
		const rootName, dataBytes = 0, 0
		b.packet = appendFields(append(b.packet, rootName), dns.TypeOPT, maxUDPBytes, uint16(code>>4)<<8, flags, dataBytes)
		b.header.Arcount++
	}
	b.packet = append(b.packet, b.additional...)
	appendFields(b.packet[:0], b.header.Id, b.header.Bits|uint16(code&0xF), b.header.Qdcount, b.header.Ancount, 0, b.header.Arcount)
}

func (b *replyBuilder) reserveBytes(count int) bool {
	b.freeBytes -= count
	return b.freeBytes >= 0
}

// appendName reports whether name is valid.
func (b *replyBuilder) appendName(name string) bool {
	b.packet = slices.Grow(b.packet, len(name)+1)
	end, err := dns.PackDomainName(name, b.packet[:cap(b.packet)], len(b.packet), nil, false)
	if err == nil {
		b.packet = b.packet[:end]
	}
	return err == nil
}

func (b *replyBuilder) addAddressRecord(address netip.Addr) {
	if b.reserveBytes(getAddressRecordBytes(address)) {
		b.packet = appendAddressRecord(b.packet, questionPointer, address)
		b.header.Ancount++
	}
}

// addAddressRecords lists each machine once. No two machines share an address.
func (b *replyBuilder) addAddressRecords(result lookupResult) {
	listed := make([]region.MachineID, 0, DefaultLimit)
	for _, id := range result.Instances {
		if machine := result.plan.GetPlacement(id).Machine; !slices.Contains(listed, machine) {
			listed = append(listed, machine)
			b.addAddressRecord(result.plan.Machines[machine].Address)
		}
	}
}

// addServiceRecords adds SRV records, and the address of each target as an additional record.
func (b *replyBuilder) addServiceRecords(result lookupResult) {
	const priority, weight = 0, 1
	listed := make([]region.MachineID, 0, DefaultLimit)
	for _, id := range result.Instances {
		machine, port := result.plan.GetPlacement(id).Machine, result.plan.GetPlacement(id).Port
		target, address := result.zone.getTargets()[machine], result.plan.Machines[machine].Address
		dataBytes, isListed := srvFieldBytes+len(target)+1, slices.Contains(listed, machine)
		if !b.reserveBytes(recordHeaderBytes+dataBytes) || !isListed && !b.reserveBytes(getAddressRecordBytes(address)) {
			return
		}
		b.packet = appendFields(appendRecordHeader(b.packet, questionPointer, dns.TypeSRV, dataBytes), priority, weight, port)
		b.header.Ancount++
		if !isListed {
			listed = append(listed, machine)
			// DefaultLimit records with the longest names stay within a pointer's 14 bits.
			b.additional = appendAddressRecord(b.additional, namePointer|uint16(len(b.packet)), address)
			b.header.Arcount++
		}
		b.appendName(target) // The manifest admits only valid names.
	}
}

func appendFields(packet []byte, fields ...uint16) []byte {
	for _, field := range fields {
		packet = binary.BigEndian.AppendUint16(packet, field)
	}
	return packet
}

// appendRecordHeader writes a TTL of 0, so that no cache adds to the staleness.
func appendRecordHeader(packet []byte, ownerPointer, recordType uint16, dataBytes int) []byte {
	return appendFields(packet, ownerPointer, recordType, dns.ClassINET, 0, 0, uint16(dataBytes))
}

func appendAddressRecord(packet []byte, ownerPointer uint16, address netip.Addr) []byte {
	data, dataBytes := address.As16(), address.BitLen()/8
	return append(appendRecordHeader(packet, ownerPointer, getRecordType(address), dataBytes), data[len(data)-dataBytes:]...)
}

func getRecordType(address netip.Addr) uint16 {
	if address.Is4() {
		return dns.TypeA
	}
	return dns.TypeAAAA
}

func getAddressRecordBytes(address netip.Addr) int { return recordHeaderBytes + address.BitLen()/8 }
