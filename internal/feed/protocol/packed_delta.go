package protocol

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/lumenpb"
)

const (
	// maxUnpackedBytes holds the ready set of the largest manifest.
	maxUnpackedBytes = 64 << 20
	// escapeGap stands for a change that needs more than one byte.
	escapeGap = 255
)

// The constructors fail only for invalid options. They run on first use, so an agent that relays nothing pays no memory.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(128<<10), zstd.WithEncoderCRC(false))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxMemory(maxUnpackedBytes))
		return decoder
	})
)

// packDelta replaces each position, and each changed instance index, by its distance from the previous one,
// and compresses the result (journal/ready-set-distribution.md).
func packDelta(delta *readyset.Delta) []byte {
	message := encodeDelta(delta)
	message.Positions, message.Lengths = slices.Clone(delta.Positions), slices.Clone(delta.Lengths)
	message.Changes, message.ChangeGaps = nil, make([]byte, 0, len(delta.Changes))
	if delta.FromIndex != 0 {
		message.ChangeAges = nil // Index is an upper bound too
	}
	for row := len(message.Positions) - 1; row > 0; row-- {
		message.Positions[row] -= message.Positions[row-1]
	}
	var words []changedWord
	for row, changes := range delta.SplitChanges() {
		words = markChanges(words, changes)
		message.Lengths[row] = appendGaps(message, words)
	}
	encoded, _ := proto.Marshal(message) // fails only for strings, and a delta has none
	return getCompressor().EncodeAll(encoded, nil)
}

// changedWord describes 64 instances of a service.
type changedWord struct{ isChanged, isReady uint64 }

// markChanges overwrites words with the last change of each instance. That is several times faster than sorting.
func markChanges(words []changedWord, changes []uint32) []changedWord {
	words = words[:0]
	if len(changes) > 0 {
		words = append(words, make([]changedWord, slices.Max(changes)>>1/64+1)...)
	}
	for _, change := range changes {
		word, shift := &words[change>>1/64], change>>1%64
		word.isChanged |= 1 << shift
		word.isReady = word.isReady&^(1<<shift) | uint64(change&1)<<shift
	}
	return words
}

// appendGaps adds the changes of one row to message, and returns their number.
func appendGaps(message *lumenpb.Delta, words []changedWord) (count uint32) {
	gaps, previous := message.ChangeGaps, 0
	for i, word := range words {
		for rest := word.isChanged; rest != 0; rest &= rest - 1 {
			shift := bits.TrailingZeros64(rest)
			gap, readyBit := uint32(64*i+shift-previous), uint32(word.isReady>>shift&1)
			if gap >= escapeGap || readyBit == 0 {
				message.Changes, gap = append(message.Changes, gap<<1|readyBit), escapeGap
			}
			gaps, previous, count = append(gaps, byte(gap)), 64*i+shift, count+1
		}
	}
	message.ChangeGaps = gaps
	return count
}

// expandGaps returns each gap above its ready bit. It ends at an escapeGap whose value is missing.
func expandGaps(gaps []byte, escaped []uint32) []uint32 {
	changes := make([]uint32, len(gaps))
	for i, gap := range gaps {
		switch {
		case gap != escapeGap:
			changes[i] = uint32(gap)<<1 | 1
		case len(escaped) == 0:
			return changes[:i]
		default:
			changes[i], escaped = escaped[0], escaped[1:]
		}
	}
	return changes
}

// unpackDelta returns a delta with the same effect as the packed one. The view checks the result.
func unpackDelta(packed []byte) (readyset.Delta, error) {
	var message lumenpb.Delta
	encoded, err := getDecompressor().DecodeAll(packed, nil)
	if err == nil {
		err = proto.Unmarshal(encoded, &message)
	}
	if err != nil {
		return readyset.Delta{}, fmt.Errorf("decode update: packed_delta of %d bytes: %w", len(packed), err)
	}
	delta := decodeDelta(&message)
	delta.Changes = expandGaps(message.ChangeGaps, message.Changes)
	if delta.FromIndex != 0 {
		delta.ChangeAges = make([]uint64, len(delta.Positions))
	}
	for row := 1; row < len(delta.Positions); row++ {
		delta.Positions[row] += delta.Positions[row-1]
	}
	for _, changes := range delta.SplitChanges() {
		for i := 1; i < len(changes); i++ {
			changes[i] += changes[i-1] &^ 1
		}
	}
	return delta, nil
}
