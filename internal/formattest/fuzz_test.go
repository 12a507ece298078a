package formattest

import (
	"runtime/metrics"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
)

// limitAllocation fails the test if, when it ends, it has allocated more than inputBytes explain.
func limitAllocation(t *testing.T, inputBytes int) {
	const maxBaseBytes, maxBytesPerInputByte = 64 << 20, 16 << 10
	countAllocatedBytes := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	initial := countAllocatedBytes()
	t.Cleanup(func() {
		if allocated := countAllocatedBytes() - initial; allocated > maxBaseBytes+maxBytesPerInputByte*uint64(inputBytes) {
			t.Errorf("%d bytes of input allocated %d MiB", inputBytes, allocated>>20)
		}
	})
}

func marshalMessage(t testing.TB, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	requireNoError(t, err)
	return encoded
}

// decompressFrame returns a seed for a target that compresses its input, because no mutation passes a checksum.
func decompressFrame(t testing.TB, frame []byte) []byte {
	content, err := zstd.DecodeTo(nil, frame)
	requireNoError(t, err)
	return content
}
