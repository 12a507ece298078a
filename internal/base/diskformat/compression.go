package diskformat

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// DecompressFrame reverses zstd.Encoder.EncodeAll. It allocates only what the frame declares, so it
// refuses one above maxBytes at once.
func DecompressFrame(frame []byte, maxBytes uint64) ([]byte, error) {
	const maxUndeclaredBytes = 255 // EncodeAll omits such a size
	var header zstd.Header
	if err := header.Decode(frame); err != nil {
		return nil, err
	}
	if header.FrameContentSize > maxBytes {
		return nil, fmt.Errorf("the decompressed size of %d bytes exceeds the limit of %d", header.FrameContentSize, maxBytes)
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(frame, make([]byte, 0, header.FrameContentSize+maxUndeclaredBytes))
}
