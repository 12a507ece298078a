package history

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"lumen.example/lumen.git/internal/base/clock"
)

// Magic is the first bytes of a history file.
const Magic = "LUMENHST"

// Version is the version of the file format.
const Version = 3

const (
	bufferBytes = 64 << 10
	// endKind marks the last record of a file. Its Digest is the CRC-32 of all earlier bytes.
	endKind Kind = 0
)

// Detail says which kinds of event a run records.
type Detail uint8

const (
	// DetailProcess is what the processes and the environment did.
	DetailProcess Detail = iota
	// DetailProtocol adds what agents, discovery clients and ledger nodes sent, received and applied.
	DetailProtocol
)

// Header describes the run of a history file.
type Header struct {
	Origin clock.Instant // power-on
	Speed  clock.Speed
	Detail Detail
	// PlacementDigest identifies the names and the placement that the events' IDs refer to.
	PlacementDigest uint64
}

// Footer is the content of the end record. Earlier releases wrote the zero value.
type Footer struct {
	EndTime clock.Instant
	// HasRealStarts means that the manifest's commands ran, so that no scenario describes their starts.
	HasRealStarts bool
}

// realStartsDetail is the Detail of an end record with HasRealStarts.
const realStartsDetail = "real"

type filePrefix struct {
	Magic   [len(Magic)]byte
	Version uint32
	Header  Header
}

// Writer writes a history file. It is not safe for concurrent use.
type Writer struct {
	Footer Footer // for Close

	output   io.Writer
	buffer   []byte
	checksum uint32
	err      error
}

// NewWriter returns a buffered writer. Close reports the first error of any write.
func NewWriter(output io.Writer, header Header) *Writer {
	prefix := filePrefix{Magic: [len(Magic)]byte([]byte(Magic)), Version: Version, Header: header}
	buffer, err := binary.Append(make([]byte, 0, 2*bufferBytes), binary.LittleEndian, prefix)
	return &Writer{output: output, buffer: buffer, err: err}
}

// Write appends event.
func (w *Writer) Write(event Event) {
	w.buffer = AppendEvent(w.buffer, event)
	if len(w.buffer) >= bufferBytes {
		w.flushBuffer()
	}
}

func (w *Writer) flushBuffer() {
	w.checksum = crc32.Update(w.checksum, crc32.IEEETable, w.buffer)
	if w.err == nil {
		_, w.err = w.output.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// Close writes the end record. It does not close the underlying writer.
func (w *Writer) Close() error {
	w.flushBuffer()
	end := Event{Kind: endKind, Time: w.Footer.EndTime, Digest: uint64(w.checksum)}
	if w.Footer.HasRealStarts {
		end.Detail = realStartsDetail
	}
	w.Write(end)
	w.flushBuffer()
	if w.err != nil {
		return fmt.Errorf("write history: %w", w.err)
	}
	return nil
}

// Decoder reads a stream of AppendEvent encodings that has no header.
type Decoder struct{ scanner *bufio.Scanner }

// NewDecoder returns a buffered decoder.
func NewDecoder(input io.Reader) *Decoder {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, MaxEventBytes)
	scanner.Split(splitEvent)
	return &Decoder{scanner}
}

// Read returns the next event, io.EOF after the last, or io.ErrUnexpectedEOF after a partial one.
func (d *Decoder) Read() (Event, error) {
	if !d.scanner.Scan() {
		return Event{}, cmp.Or(d.scanner.Err(), io.EOF)
	}
	event, _, err := DecodeEvent(d.scanner.Bytes())
	return event, err
}

// Reader reads a history file.
type Reader struct {
	Header   Header
	Footer   Footer // set once Read has returned io.EOF
	decoder  *Decoder
	checksum uint32
}

// NewReader reads and validates the header.
func NewReader(input io.Reader) (*Reader, error) {
	var prefix filePrefix
	checksum := crc32.NewIEEE()
	if err := binary.Read(io.TeeReader(input, checksum), binary.LittleEndian, &prefix); err != nil {
		return nil, fmt.Errorf("read history header: %w", err)
	}
	switch header := prefix.Header; {
	case string(prefix.Magic[:]) != Magic:
		return nil, fmt.Errorf("%w: the file does not begin with %q", ErrCorrupt, Magic)
	case prefix.Version < 1 || prefix.Version > Version:
		return nil, fmt.Errorf("history version %d is not supported; expected at most %d", prefix.Version, Version)
	case !(header.Speed > 0) || math.IsInf(float64(header.Speed), 0) || header.Detail > DetailProtocol:
		return nil, fmt.Errorf("%w: the header has speed %v and detail %d", ErrCorrupt, header.Speed, header.Detail)
	}
	return &Reader{Header: prefix.Header, decoder: NewDecoder(input), checksum: checksum.Sum32()}, nil
}

// Read returns the next event. The error is io.EOF at a valid end record, and io.ErrUnexpectedEOF
// if the file ends without one.
func (r *Reader) Read() (Event, error) {
	event, err := r.decoder.Read()
	switch {
	case errors.Is(err, io.EOF):
		return Event{}, io.ErrUnexpectedEOF
	case err != nil:
		return Event{}, err
	case event.Kind != endKind:
		r.checksum = crc32.Update(r.checksum, crc32.IEEETable, r.decoder.scanner.Bytes())
		return event, nil
	case event.Digest != uint64(r.checksum):
		return Event{}, fmt.Errorf("%w: checksum is %08x, expected %08x", ErrCorrupt, r.checksum, event.Digest)
	}
	if _, err := r.decoder.Read(); !errors.Is(err, io.EOF) {
		return Event{}, fmt.Errorf("%w: data follows the end record", ErrCorrupt)
	}
	r.Footer = Footer{event.Time, event.Detail == realStartsDetail}
	return Event{}, io.EOF
}
