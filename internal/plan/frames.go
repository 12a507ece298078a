package plan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/lumenpb"
)

// An encoded plan is formatMagic, one byte of its format version, any number of sections, and a checksummed zstd frame.
// Together they hold a lumenpb.EncodedPlan. Each large table has a section of its own, so that its bytes do not
// depend on the others, and a small change of the plan is a small change of the file (journal/plan-differences.md).
const (
	formatMagic = "LUMENPLAN"
	// FormatVersion is the newest version that this build reads.
	FormatVersion byte = 3
	// legacyFormatVersion is the last without UIDs.
	legacyFormatVersion byte = 2
)

// A section is a skippable zstd frame: one of these prefixes, a length, the content and its CRC-32.
const (
	columnsMagic = "\x50\x2a\x4d\x18" // the field packed_columns, uncompressed
	tableMagic   = "\x51\x2a\x4d\x18" // another field, as a zstd frame unless it is one of uncompressedFields
)

// uncompressedFields are identities and instance_ids. They can grow with the region, and most moves change them.
var uncompressedFields = []protowire.Number{320, 322}

// frameMagic begins an ordinary zstd frame.
const frameMagic = "\x28\xb5\x2f\xfd"

const (
	// minTableBytes is the size from which a field gets a section.
	minTableBytes = 4 << 10
	// maxTableCount is above the number of fields.
	maxTableCount = 64
	// maxBodyBytes bounds the decompressed message. An instance takes 2 to 14 bytes of it.
	maxBodyBytes = 512 << 20
)

func newCompressor(tableCount int) *zstd.Encoder {
	const maxConcurrency = 4 // each takes 2 MiB
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(min(max(1, tableCount), maxConcurrency)),
		zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(1<<20), zstd.WithZeroFrames(true))
	if err != nil {
		panic(fmt.Sprintf("create a zstd encoder: %v", err))
	}
	return compressor
}

// splitFields yields each run of fields with one number in a protobuf message. A malformed rest has the number 0.
func splitFields(message []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for rest := message; len(rest) > 0; {
			number, _, end := protowire.ConsumeField(rest)
			if end < 0 {
				end = len(rest)
			}
			for next, _, length := protowire.ConsumeField(rest[end:]); length > 0 && next == number; next, _, length = protowire.ConsumeField(rest[end:]) {
				end += length
			}
			if !yield(number, rest[:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

func compressBody(body, columns []byte, version byte) []byte {
	var tables [][]byte
	var rest []byte
	for _, field := range splitFields(body) {
		if len(field) >= minTableBytes {
			tables = append(tables, field)
		} else {
			rest = append(rest, field...)
		}
	}
	compressor := newCompressor(len(tables))
	compress := func(fields []byte) []byte { return compressor.EncodeAll(fields, nil) }
	parts := [][]byte{append([]byte(formatMagic), version)}
	addSection := func(magic string, content []byte) {
		header := binary.LittleEndian.AppendUint32([]byte(magic), uint32(len(content)+crc32.Size))
		parts = append(parts, header, content, binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(content)))
	}
	if len(columns) > 0 {
		addSection(columnsMagic, columns)
	}
	encodeTable := func(field []byte) []byte {
		if number, _, _ := protowire.ConsumeTag(field); slices.Contains(uncompressedFields, number) {
			return field
		}
		return compress(field)
	}
	for _, table := range parallel.Map(tables, encodeTable) {
		addSection(tableMagic, table)
	}
	return bytes.Join(append(parts, compress(rest)), nil)
}

// splitFile returns the packed columns and the zstd frames of an encoded plan. The last frame has the small fields.
func splitFile(encoded []byte) (columns []byte, frames [][]byte, err error) {
	rest, found := bytes.CutPrefix(encoded, []byte(formatMagic))
	if !found || len(rest) < 2 {
		return nil, nil, fmt.Errorf("%d bytes do not begin with %q, a version and a body", len(encoded), formatMagic)
	}
	if err := diskformat.CheckVersion(rest[0], FormatVersion); err != nil {
		return nil, nil, err
	}
	columns, rest, err = cutSection(rest[1:], columnsMagic)
	for err == nil && bytes.HasPrefix(rest, []byte(tableMagic)) && len(frames) < maxTableCount {
		var table []byte
		table, rest, err = cutSection(rest, tableMagic)
		frames = append(frames, table)
	}
	if err == nil && !bytes.HasPrefix(rest, []byte(frameMagic)) { // the decompressor would skip it
		err = errors.New("a section is unknown or truncated")
	}
	return columns, append(frames, rest), err
}

func decodeFrames(frames [][]byte) (*lumenpb.EncodedPlan, error) {
	message, remainingBytes := &lumenpb.EncodedPlan{}, maxBodyBytes
	for _, frame := range frames {
		fields, err := frame, error(nil)
		if bytes.HasPrefix(frame, []byte(frameMagic)) {
			fields, err = diskformat.DecompressFrame(frame, uint64(max(0, remainingBytes)))
		}
		if err == nil {
			err = proto.UnmarshalOptions{Merge: true}.Unmarshal(fields, message)
		}
		if err != nil {
			return nil, err
		}
		remainingBytes -= len(fields)
	}
	return message, nil
}

// decodeMessage reverses compressBody. The packed columns alias encoded.
func decodeMessage(encoded []byte) (*lumenpb.EncodedPlan, error) {
	columns, frames, err := splitFile(encoded)
	if err != nil {
		return nil, err
	}
	message, err := decodeFrames(frames)
	if err == nil && len(columns) > 0 {
		message.PackedColumns = columns
	}
	return message, err
}

// cutSection returns no content unless sections begins with magic.
func cutSection(sections []byte, magic string) (content, rest []byte, err error) {
	rest, found := bytes.CutPrefix(sections, []byte(magic))
	if !found || len(rest) < 4 {
		return nil, sections, nil
	}
	length, rest := int(binary.LittleEndian.Uint32(rest))-crc32.Size, rest[4:]
	if length < 0 || length+crc32.Size > len(rest) || crc32.ChecksumIEEE(rest[:length]) != binary.LittleEndian.Uint32(rest[length:]) {
		return nil, nil, errors.New("a section does not match its checksum")
	}
	return rest[:length], rest[length+crc32.Size:], nil
}
