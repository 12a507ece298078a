package diskformat

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestDecompressFrameAcceptsOnlyTheDeclaredSizeUpToTheLimit(t *testing.T) {
	const maxBytes = 1 << 20
	for _, size := range []int{1, 255, 256, 1025, maxBytes, maxBytes + 1} {
		expected := bytes.Repeat([]byte("x"), size)
		if actual, err := DecompressFrame(zstd.EncodeTo(nil, expected), maxBytes); (err == nil && bytes.Equal(actual, expected)) != (size <= maxBytes) {
			t.Errorf("a frame of %d bytes gives %d bytes and the error %v", size, len(actual), err)
		}
	}
	// No size, and blocks that each repeat one byte 128 Ki times.
	undeclared := "\x28\xb5\x2f\xfd\x00\x38" + strings.Repeat("\x02\x00\x10x", 1000) + "\x01\x00\x00"
	if actual, err := DecompressFrame([]byte(undeclared), 1<<30); !errors.Is(err, zstd.ErrDecoderSizeExceeded) || len(actual) > maxBytes {
		t.Errorf("a frame without a size gives %d bytes and the error %v", len(actual), err)
	}
}
