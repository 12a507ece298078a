package protocol

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/lumenpb"
)

// maxUnpackedBytes holds the ready set of the largest manifest.
const maxUnpackedBytes = 64 << 20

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
	message.Positions, message.Changes = slices.Clone(delta.Positions), slices.Clone(delta.Changes)
	if delta.FromIndex != 0 {
		message.ChangeAges = make([]uint64, len(delta.ChangeAges)) // Index is an upper bound too, and compresses to nothing
	}
	for row := len(message.Positions) - 1; row > 0; row-- {
		message.Positions[row] -= message.Positions[row-1]
	}
	for changes := range delta.SplitChanges(message.Changes) {
		sortChanges(changes)
		for i := len(changes) - 1; i > 0; i-- {
			changes[i] -= changes[i-1] &^ 1
		}
	}
	encoded, _ := proto.Marshal(message) // fails only for strings, and a delta has none
	return getCompressor().EncodeAll(encoded, nil)
}

// sortChanges orders changes by instance index. Those of one instance keep their order, but a stable sort is several times slower.
func sortChanges(changes []uint32) {
	var buffer [64]uint64
	keys := buffer[:0]
	for order, change := range changes {
		keys = append(keys, uint64(change>>1)<<32|uint64(order)<<1|uint64(change&1))
	}
	slices.Sort(keys)
	for i, key := range keys {
		changes[i] = uint32(key>>32)<<1 | uint32(key&1)
	}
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
	for row := 1; row < len(delta.Positions); row++ {
		delta.Positions[row] += delta.Positions[row-1]
	}
	for changes := range delta.SplitChanges(delta.Changes) {
		for i := 1; i < len(changes); i++ {
			changes[i] += changes[i-1] &^ 1
		}
	}
	return delta, nil
}
