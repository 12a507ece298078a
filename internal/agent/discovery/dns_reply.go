package discovery

import (
	"math/rand/v2"
	"net/netip"
	"sync"

	"github.com/bits-and-blooms/bitset"
	"github.com/miekg/dns"
)

// The sizes of RFC 1035, where compression makes each owner name a pointer to the question or to an SRV target.
const (
	recordHeaderBytes = 12
	srvFieldBytes     = 6
)

// replyBuilder adds only the records that fit. dns.Msg.Truncate would set TC for a dropped record, and
// so send the client to TCP for what is a subset anyway. Each TTL is 0, so that no cache adds to the staleness.
type replyBuilder struct {
	dns.Msg
	freeBytes int
	isOverTCP bool
	listed    bitset.BitSet // by machine
	// These back the records of the most frequent reply. An agent's heap is so small that
	// allocations, through the collections that they cause, decide the rate (journal/lookup-speed.md).
	ipv4Records   [DefaultLimit]dns.A
	ipv4Addresses [DefaultLimit][4]byte
}

// replyBuilders is a pool, so that an idle server holds none.
var replyBuilders = sync.Pool{New: func() any { return new(replyBuilder) }}

func (b *replyBuilder) reserveBytes(count int) bool {
	b.freeBytes -= count
	return b.freeBytes >= 0
}

func (b *replyBuilder) addAddressRecord(address netip.Addr) {
	if b.reserveBytes(getAddressRecordBytes(address)) {
		b.Answer = append(b.Answer, b.buildAddressRecord(b.Question[0].Name, address))
	}
}

// addAddressRecords lists each machine once. No two machines share an address.
func (b *replyBuilder) addAddressRecords(result lookupResult) {
	b.listed.ClearAll()
	for _, id := range result.Instances {
		if machine := result.GetPlacement(result.plan, id).Machine; !b.listed.Test(uint(machine)) {
			b.listed.Set(uint(machine))
			b.addAddressRecord(result.plan.Machines[machine].Address)
		}
	}
	// The subset is stable, and a client that takes the first record still spreads its load. SRV clients choose by weight.
	rand.Shuffle(len(b.Answer), func(i, j int) { b.Answer[i], b.Answer[j] = b.Answer[j], b.Answer[i] })
}

// addServiceRecords adds SRV records, and the address of each target as an additional record.
func (b *replyBuilder) addServiceRecords(result lookupResult) {
	b.listed.ClearAll()
	for _, id := range result.Instances {
		placement := result.GetPlacement(result.plan, id)
		machine, port := placement.Machine, placement.Port
		target, address := result.zone.getTargets()[machine], result.plan.Machines[machine].Address
		isListed := b.listed.Test(uint(machine))
		recordBytes := recordHeaderBytes + srvFieldBytes + len(target) + 1
		if !isListed {
			recordBytes += getAddressRecordBytes(address)
			if b.isOverTCP { // a pointer reaches only the first 16 KiB
				recordBytes += len(target)
			}
		}
		fits := b.reserveBytes(recordBytes)
		if !fits {
			return
		}
		if !isListed {
			b.listed.Set(uint(machine))
			b.Extra = append(b.Extra, b.buildAddressRecord(target, address))
		}
		b.Answer = append(b.Answer, &dns.SRV{Hdr: buildRecordHeader(b.Question[0].Name, dns.TypeSRV), Weight: 1, Port: port, Target: target})
	}
}

func buildRecordHeader(name string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET}
}

// buildAddressRecord may be called once for each answer record, before that is added.
func (b *replyBuilder) buildAddressRecord(name string, address netip.Addr) dns.RR {
	switch index := len(b.Answer); {
	case !address.Is4():
		return &dns.AAAA{Hdr: buildRecordHeader(name, dns.TypeAAAA), AAAA: address.AsSlice()}
	case index >= len(b.ipv4Records):
		return &dns.A{Hdr: buildRecordHeader(name, dns.TypeA), A: address.AsSlice()}
	default:
		b.ipv4Addresses[index] = address.As4()
		b.ipv4Records[index] = dns.A{Hdr: buildRecordHeader(name, dns.TypeA), A: b.ipv4Addresses[index][:]}
		return &b.ipv4Records[index]
	}
}

func getRecordType(address netip.Addr) uint16 {
	if address.Is4() {
		return dns.TypeA
	}
	return dns.TypeAAAA
}

func getAddressRecordBytes(address netip.Addr) int { return recordHeaderBytes + address.BitLen()/8 }
