package column

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const packedBlockLength = 128

// Packed is an immutable column. Each block of values is stored as offsets from its minimum, in as
// many bits as its largest offset needs.
type Packed struct {
	blocks []packedBlock
	data   []byte
	length int
}

type packedBlock struct {
	firstByte, minimum uint32
	width              uint8
}

// PackDeltas returns the running sums, modulo 2^32, of a sequence of binary.AppendVarint. It stops at
// a malformed varint.
func PackDeltas(deltas []byte) Packed {
	var p Packed
	byteCount := 0
	visitBlocks(deltas, func(values []uint32) {
		minimum := slices.Min(values)
		width := bits.Len32(slices.Max(values) - minimum)
		p.blocks = append(p.blocks, packedBlock{uint32(byteCount), minimum, uint8(width)})
		byteCount += width * packedBlockLength / 8
	})
	p.data = make([]byte, byteCount+8) // Every access is 8 bytes wide.
	visitBlocks(deltas, func(values []uint32) {
		for _, value := range values {
			block, word, shift := p.locateValue(uint(p.length))
			binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|uint64(value-block.minimum)<<shift)
			p.length++
		}
	})
	return p
}

func visitBlocks(deltas []byte, visit func(values []uint32)) {
	var sum uint32
	values := make([]uint32, 0, packedBlockLength)
	for delta, length := binary.Varint(deltas); length > 0; delta, length = binary.Varint(deltas) {
		sum, deltas = sum+uint32(delta), deltas[length:]
		if values = append(values, sum); len(values) == packedBlockLength {
			visit(values)
			values = values[:0]
		}
	}
	if len(values) > 0 {
		visit(values)
	}
}

func (p *Packed) locateValue(index uint) (block packedBlock, word []byte, shift uint) {
	block = p.blocks[index/packedBlockLength]
	firstBit := index % packedBlockLength * uint(block.width)
	return block, p.data[uint(block.firstByte)+firstBit/8:], firstBit % 8
}

// Len returns the number of values.
func (p *Packed) Len() int { return p.length }

// Get returns the value at index, which must be below Len.
func (p *Packed) Get(index int) uint32 {
	block, word, shift := p.locateValue(uint(index))
	return block.minimum + uint32(binary.LittleEndian.Uint64(word)>>shift&(1<<block.width-1))
}
