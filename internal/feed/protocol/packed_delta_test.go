package protocol

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/ledger/readyset"
)

func TestPackingKeepsTheLastChangeOfEachInstance(t *testing.T) {
	delta := readyset.Delta{
		FromIndex: 1, Index: 9, Positions: []uint32{2, 5, 300}, ChangeAges: make([]uint64, 3), Flags: []byte{0, 1, 0}, Lengths: []uint32{4, 1, 4},
		Words: []uint64{6}, Changes: []uint32{901, 6, 900, 7, 3, 511, 1021, 1024},
	}
	actual, err := unpackDelta(packDelta(&delta))
	if expected := []uint32{7, 900, 3, 511, 1021, 1024}; err != nil || !slices.Equal(actual.Lengths, []uint32{2, 1, 4}) ||
		!slices.Equal(actual.Changes, expected) || !slices.Equal(actual.Positions, delta.Positions) || !slices.Equal(actual.Words, delta.Words) {
		t.Errorf("unpacked %+v with error %v, expected %+v with the changes %v", actual, err, delta, expected)
	}
	if _, err := unpackDelta([]byte("not zstd")); err == nil {
		t.Error("unpackDelta accepted malformed bytes")
	}
}
