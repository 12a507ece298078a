package column

import (
	"encoding/binary"
	"errors"
)

// A stored Packed is its length, the minimum and width of each block, and then its data as it is in memory.
const lengthBytes, blockHeaderBytes = 4, 5

var errMalformedPacked = errors.New("a packed column is truncated or has a block wider than 32 bits")

// AppendTo appends the stored form of the column.
func (p *Packed) AppendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(p.length))
	for _, block := range p.blocks {
		buffer = append(binary.LittleEndian.AppendUint32(buffer, block.minimum), block.width)
	}
	return append(buffer, p.data...)
}

// CutPacked reverses AppendTo. The column aliases stored.
func CutPacked(stored []byte) (p Packed, rest []byte, err error) {
	if len(stored) < lengthBytes {
		return Packed{}, nil, errMalformedPacked
	}
	p.length, rest = int(binary.LittleEndian.Uint32(stored)), stored[lengthBytes:]
	blockCount := (p.length + packedBlockLength - 1) / packedBlockLength
	if len(rest) < blockCount*blockHeaderBytes {
		return Packed{}, nil, errMalformedPacked
	}
	headers, rest, byteCount := rest, rest[blockCount*blockHeaderBytes:], 0
	p.blocks = make([]packedBlock, blockCount)
	for i := range p.blocks {
		header := headers[i*blockHeaderBytes:]
		p.blocks[i] = packedBlock{uint32(byteCount), binary.LittleEndian.Uint32(header), header[4]}
		byteCount += int(header[4]) * packedBlockLength / 8
		if header[4] > 32 {
			return Packed{}, nil, errMalformedPacked
		}
	}
	byteCount += paddingBytes
	if len(rest) < byteCount {
		return Packed{}, nil, errMalformedPacked
	}
	p.data = rest[:byteCount:byteCount]
	return p, rest[byteCount:], nil
}
