// Package bytediff describes a byte string by its difference from a similar one. Unlike a compressor with a
// dictionary, it passes over the equal parts of 20 MB in milliseconds (journal/plan-differences.md).
package bytediff

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A difference is the length and the xxHash of the result, and then any number of steps. A step is three varints,
// and the literal bytes: their count, the count of bytes to copy after them, and the change in the shift, which is
// the offset in the base less that in the result.
const headerBytes = 4 + 8

const (
	// minCopyBytes is the shortest copy that repays its step.
	minCopyBytes = 5
	// After an insertion or a deletion, the new shift is found by the keyBytes at every indexStride bytes of the base.
	keyBytes, indexStride = 16, 64
)

// ErrMismatch means that a difference is damaged, or belongs to another base.
var ErrMismatch = errors.New("the difference does not match its base")

// Compute returns the difference that turns base into result. Both must be shorter than 1 GiB.
func Compute(base, result []byte) []byte {
	difference := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(result))), xxhash.Sum64(result))
	index, literalStart, shift := newKeyIndex(base), 0, 0
	appendStep := func(offset, copyCount, nextShift int) {
		for _, value := range []int{offset - literalStart, copyCount, nextShift - shift} {
			difference = binary.AppendVarint(difference, int64(value))
		}
		difference, literalStart, shift = append(difference, result[literalStart:offset]...), offset+copyCount, nextShift
	}
	for offset := 0; offset+keyBytes <= len(result); offset = max(offset+1, literalStart) {
		rest := result[offset:]
		if count := countEqualBytes(base[min(offset+shift, len(base)):], rest); count >= minCopyBytes {
			appendStep(offset, count, shift)
			continue
		}
		baseOffset := int(*index.findSlot(rest))
		if count := countEqualBytes(base[baseOffset:], rest); count >= keyBytes {
			appendStep(offset, count, baseOffset-offset)
		}
	}
	appendStep(len(result), 0, -len(result))
	return difference
}

// keyIndex is a hash table of offsets in the base. A collision costs only a missed copy.
type keyIndex []uint32

func newKeyIndex(base []byte) keyIndex {
	index := make(keyIndex, 2<<bits.Len(uint(len(base)/indexStride)))
	for offset := 0; offset+keyBytes <= len(base); offset += indexStride {
		*index.findSlot(base[offset:]) = uint32(offset)
	}
	return index
}

func (i keyIndex) findSlot(data []byte) *uint32 {
	return &i[xxhash.Sum64(data[:keyBytes])&uint64(len(i)-1)]
}

func countEqualBytes(a, b []byte) (count int) {
	limit := min(len(a), len(b))
	for count+8 <= limit && binary.LittleEndian.Uint64(a[count:]) == binary.LittleEndian.Uint64(b[count:]) {
		count += 8
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// Apply reverses Compute. It refuses a result above maxBytes.
func Apply(base, difference []byte, maxBytes int) ([]byte, error) {
	if len(difference) < headerBytes || int(binary.LittleEndian.Uint32(difference)) > maxBytes {
		return nil, ErrMismatch
	}
	result, steps := make([]byte, 0, binary.LittleEndian.Uint32(difference)), bytes.NewBuffer(difference[headerBytes:])
	readValue := func() int {
		value, _ := binary.ReadVarint(steps) // the hash detects a malformed one
		return int(int32(value))
	}
	for shift := 0; steps.Len() > 0; {
		literalCount, copyCount := readValue(), readValue()
		shift += readValue()
		baseOffset := len(result) + literalCount + shift
		if min(literalCount, copyCount, baseOffset) < 0 || baseOffset+copyCount > len(base) || len(result)+literalCount+copyCount > cap(result) {
			return nil, ErrMismatch
		}
		result = append(append(result, steps.Next(literalCount)...), base[baseOffset:][:copyCount]...)
	}
	if xxhash.Sum64(result) != binary.LittleEndian.Uint64(difference[4:]) {
		return nil, ErrMismatch
	}
	return result, nil
}
