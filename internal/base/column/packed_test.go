package column

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPackedReturnsEveryValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expected, actual []uint32
		var deltas []byte
		var previous uint32
		for _, value := range rapid.SliceOf(rapid.Uint32()).Draw(t, "values") {
			for range rapid.IntRange(1, 2*packedBlockLength).Draw(t, "run_length") {
				deltas, expected, previous = binary.AppendVarint(deltas, int64(int32(value-previous))), append(expected, value), value
			}
		}
		packed := PackDeltas(deltas)
		for index := range packed.Len() {
			actual = append(actual, packed.Get(index))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("values = %v, expected %v", actual, expected)
		}
		limit := rapid.SampledFrom(append(actual, 0, math.MaxUint32)).Draw(t, "limit")
		if index := slices.IndexFunc(append(expected, limit), func(value uint32) bool { return value >= limit }); packed.FindAtLeast(int(limit)) != index {
			t.Fatalf("FindAtLeast(%d) = %d, expected %d", limit, packed.FindAtLeast(int(limit)), index)
		}
	})
}
