package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// MaxEventBytes limits one encoded event. It holds a lookup that lists 4 million instances.
const MaxEventBytes = 16 << 20

// ErrCorrupt reports bytes that are no valid encoding.
var ErrCorrupt = errors.New("corrupt history")

const (
	lengthBytes  = 4
	prefixBytes  = lengthBytes + 3 // the length, the kind and the presence mask
	numericCount = 13
	detailBit    = 1 << numericCount
	lookupBit    = detailBit << 1
	delayBit     = lookupBit << 1
)

// AppendEvent appends the self-delimiting encoding of event to buffer. Encodings do not depend on
// each other, so several processes may append to one file, each event in one write.
func AppendEvent(buffer []byte, event Event) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0, byte(event.Kind), 0, 0)
	var mask uint16
	for bit, value := range [numericCount]uint64{
		uint64(event.Time), uint64(event.Phase), uint64(event.Machine), uint64(event.Service),
		uint64(event.Index), uint64(event.Generation), uint64(event.Domain), uint64(event.Node),
		uint64(event.Nonce), uint64(event.Sequence), uint64(event.LedgerIndex), event.Digest, uint64(event.Budget),
	} {
		if value != 0 {
			mask |= 1 << bit
			buffer = binary.AppendUvarint(buffer, value)
		}
	}
	if event.Detail != "" {
		mask |= detailBit
		buffer = append(binary.AppendUvarint(buffer, uint64(len(event.Detail))), event.Detail...)
	}
	if event.Lookup != nil {
		mask |= lookupBit
		buffer = appendLookup(buffer, event.Lookup)
	}
	if event.Delay != 0 {
		mask |= delayBit
		buffer = binary.AppendUvarint(buffer, uint64(event.Delay))
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start))
	binary.LittleEndian.PutUint16(buffer[start+lengthBytes+1:], mask)
	return buffer
}

func appendLookup(buffer []byte, lookup *Lookup) []byte {
	var answered uint64
	if lookup.Answered {
		answered = 1
	}
	for _, value := range [...]uint64{
		uint64(lookup.SendTime), answered, uint64(lookup.LedgerIndex), uint64(lookup.Age),
		uint64(lookup.ReadyCount), uint64(len(lookup.Instances)),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, index := range lookup.Instances {
		buffer = binary.AppendUvarint(buffer, uint64(index))
	}
	return buffer
}

// DecodeEvent decodes the event at the start of data and returns its size in bytes. The error is
// io.ErrUnexpectedEOF if data holds only a part of it.
func DecodeEvent(data []byte) (Event, int, error) {
	size, frame, err := splitEvent(data, true)
	if err != nil {
		return Event{}, 0, err
	}
	if size == 0 {
		return Event{}, 0, io.ErrUnexpectedEOF
	}
	mask := binary.LittleEndian.Uint16(frame[lengthBytes+1:])
	fields := fieldReader{remaining: frame[prefixBytes:]}
	var values [numericCount]uint64
	for bit := range values {
		if mask&(1<<bit) != 0 {
			values[bit] = fields.readNumber()
		}
	}
	event := Event{
		Kind: Kind(frame[lengthBytes]), Time: clock.Instant(values[0]), Phase: region.Phase(values[1]),
		Machine: region.MachineID(values[2]), Service: region.ServiceID(values[3]),
		Index: region.InstanceIndex(values[4]), Generation: region.Generation(values[5]),
		Domain: region.DomainID(values[6]), Node: region.NodeID(values[7]), Nonce: region.Nonce(values[8]),
		Sequence: region.Sequence(values[9]), LedgerIndex: region.LedgerIndex(values[10]),
		Digest: values[11], Budget: region.Milliwatts(values[12]),
	}
	if mask&detailBit != 0 {
		length := fields.readLength()
		event.Detail, fields.remaining = string(fields.remaining[:length]), fields.remaining[length:]
	}
	if mask&lookupBit != 0 {
		event.Lookup = fields.readLookup()
	}
	if mask&delayBit != 0 {
		event.Delay = time.Duration(fields.readNumber())
	}
	if fields.failed || len(fields.remaining) != 0 {
		return Event{}, 0, fmt.Errorf("%w: the fields of an event do not match its size of %d bytes", ErrCorrupt, size)
	}
	return event, size, nil
}

// splitEvent is a bufio.SplitFunc for encoded events.
func splitEvent(data []byte, atEOF bool) (int, []byte, error) {
	if len(data) >= lengthBytes {
		size := int(binary.LittleEndian.Uint32(data))
		if size < prefixBytes || size > MaxEventBytes {
			return 0, nil, fmt.Errorf("%w: event size %d is outside %d to %d bytes", ErrCorrupt, size, prefixBytes, MaxEventBytes)
		}
		if size <= len(data) {
			return size, data[:size], nil
		}
	}
	if atEOF && len(data) > 0 {
		return 0, nil, io.ErrUnexpectedEOF
	}
	return 0, nil, nil
}

// fieldReader reads the fields of one event. After a failure it returns zeros.
type fieldReader struct {
	remaining []byte
	failed    bool
}

func (r *fieldReader) readNumber() uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		r.failed = true
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// readLength reads a count of items that take at least one byte each.
func (r *fieldReader) readLength() int {
	length := r.readNumber()
	if length > uint64(len(r.remaining)) {
		r.failed = true
		return 0
	}
	return int(length)
}

func (r *fieldReader) readLookup() *Lookup {
	lookup := &Lookup{
		SendTime: clock.Instant(r.readNumber()), Answered: r.readNumber() != 0,
		LedgerIndex: region.LedgerIndex(r.readNumber()), Age: time.Duration(r.readNumber()),
		ReadyCount: int(r.readNumber()),
	}
	for range r.readLength() {
		lookup.Instances = append(lookup.Instances, region.InstanceIndex(r.readNumber()))
	}
	return lookup
}
