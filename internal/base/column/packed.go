package column

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

const packedBlockLength = 128

// paddingBytes follow the last block, because every access is 8 bytes wide.
const paddingBytes = 8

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
	return packBlocks(func(visit func([]uint32)) { visitBlocks(deltas, visit) })
}

// Pack returns the values of getValue, which it calls twice for each index.
func Pack(length int, getValue func(index int) uint32) Packed {
	return packBlocks(func(visit func([]uint32)) {
		var buffer [packedBlockLength]uint32
		for first := 0; first < length; first += packedBlockLength {
			values := buffer[:min(packedBlockLength, length-first)]
			for i := range values {
				values[i] = getValue(first + i)
			}
			visit(values)
		}
	})
}

func packBlocks(visitAll func(visit func(values []uint32))) Packed {
	var p Packed
	var bounds []blockBounds
	visitAll(func(values []uint32) { bounds = append(bounds, blockBounds{slices.Min(values), slices.Max(values)}) })
	p.allocateBlocks(bounds)
	visitAll(p.fillNextBlock)
	return p
}

// fillNextBlock gathers the bits in a register. setValue would wait for each overlapping store.
func (p *Packed) fillNextBlock(values []uint32) {
	block, data, _ := p.locateValue(uint(p.length))
	var word uint64
	var bitCount uint8
	for _, value := range values {
		word |= uint64(value-block.minimum) << bitCount
		bitCount += block.width
		if bitCount >= 32 {
			binary.LittleEndian.PutUint32(data, uint32(word))
			data, word, bitCount = data[4:], word>>32, bitCount-32
		}
	}
	binary.LittleEndian.PutUint32(data, uint32(word))
	p.length += len(values)
}

// EncodeDeltas returns the argument of PackDeltas. It calls getValue once for each index, in ascending order.
func EncodeDeltas(length int, getValue func(index int) uint32) []byte {
	deltas := make([]byte, 0, length)
	var previous uint32
	for index := range length {
		value := getValue(index)
		deltas, previous = binary.AppendVarint(deltas, int64(int32(value-previous))), value
	}
	return deltas
}

// Invert returns the index of each value of getValue, if the values are a permutation of the indexes below length.
func Invert(length int, getValue func(index int) uint32) (inverse Packed, isPermutation bool) {
	bounds := slices.Repeat([]blockBounds{{minimum: math.MaxUint32}}, countBlocks(length))
	seen := bitset.New(uint(length))
	for index := range length {
		value := uint(getValue(index))
		if value >= uint(length) || seen.Test(value) {
			return Packed{}, false
		}
		seen.Set(value)
		block := &bounds[value/packedBlockLength]
		*block = blockBounds{min(block.minimum, uint32(index)), uint32(index)}
	}
	inverse.allocateBlocks(bounds)
	for ; inverse.length < length; inverse.length++ {
		inverse.setValue(uint(getValue(inverse.length)), uint32(inverse.length))
	}
	return inverse, true
}

func countBlocks(length int) int { return (length + packedBlockLength - 1) / packedBlockLength }

type blockBounds struct{ minimum, maximum uint32 }

func (p *Packed) allocateBlocks(bounds []blockBounds) {
	byteCount := 0
	p.blocks = make([]packedBlock, len(bounds))
	for i, block := range bounds {
		width := bits.Len32(block.maximum - block.minimum)
		p.blocks[i] = packedBlock{uint32(byteCount), block.minimum, uint8(width)}
		byteCount += width * packedBlockLength / 8
	}
	p.data = make([]byte, byteCount+paddingBytes)
}

// setValue may be called once for each index.
func (p *Packed) setValue(index uint, value uint32) {
	block, word, shift := p.locateValue(index)
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|uint64(value-block.minimum)<<shift)
}

func visitBlocks(deltas []byte, visit func(values []uint32)) {
	var sum uint32
	values := make([]uint32, 0, packedBlockLength)
	for delta, length := binary.Varint(deltas); length > 0; delta, length = binary.Varint(deltas) {
		sum, deltas = sum+uint32(delta), deltas[length:]
		values = append(values, sum)
		if len(values) == packedBlockLength {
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

// Clone returns a column with its own data.
func (p *Packed) Clone() Packed { return Packed{p.blocks, slices.Clone(p.data), p.length} }

// Len returns the number of values.
func (p *Packed) Len() int { return p.length }

// Get returns the value at index, which must be below Len.
func (p *Packed) Get(index int) uint32 {
	block, word, shift := p.locateValue(uint(index))
	return block.minimum + uint32(binary.LittleEndian.Uint64(word)>>shift&(1<<block.width-1))
}

// FindAll yields the indexes of the values from minimum to maximum, inclusive. It skips the blocks that can have none.
func (p *Packed) FindAll(minimum, maximum uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, block := range p.blocks {
			if highest := uint64(block.minimum) + 1<<block.width - 1; highest <= math.MaxUint32 && (block.minimum > maximum || highest < uint64(minimum)) {
				continue
			}
			for index := i * packedBlockLength; index < min((i+1)*packedBlockLength, p.length); index++ {
				if p.Get(index)-minimum <= maximum-minimum && !yield(index) {
					return
				}
			}
		}
	}
}

// FindAtLeast returns the index of the first value that is not below limit, or Len.
func (p *Packed) FindAtLeast(limit int) int {
	for index := range p.FindAll(uint32(limit), math.MaxUint32) {
		return index
	}
	return p.length
}
