package column

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// A stored Packed is its length, the minimum and width of each block, and then its data as it is in memory.
const lengthBytes, blockHeaderBytes = 4, 5

var errMalformedPacked = errors.New("a packed column is truncated or has a block wider than 32 bits")

// JoinPacked returns the stored forms of columns, one after another.
func JoinPacked(columns []*Packed) []byte {
	var parts [][]byte
	for _, p := range columns {
		header := binary.LittleEndian.AppendUint32(nil, uint32(p.length))
		for _, block := range p.blocks {
			header = append(binary.LittleEndian.AppendUint32(header, block.minimum), block.width)
		}
		parts = append(parts, header, p.data)
	}
	return bytes.Join(parts, nil)
}

// CutPacked returns the first column of a result of JoinPacked. The column aliases stored.
func CutPacked(stored []byte) (p Packed, rest []byte, err error) {
	if len(stored) < lengthBytes {
		return Packed{}, nil, errMalformedPacked
	}
	p.length, rest = int(binary.LittleEndian.Uint32(stored)), stored[lengthBytes:]
	blockCount := countBlocks(p.length)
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
