package readyset

import "math/bits"

// bitmap is a set of instance indexes or of machine IDs.
type bitmap struct {
	words []uint64
	count int32
}

func countWords(bitCount int) int { return (bitCount + 63) / 64 }

// encodeChange returns an element of Delta.Changes.
func encodeChange(index uint32, isSet bool) uint32 {
	if isSet {
		return index<<1 | 1
	}
	return index << 1
}

func testBit(words []uint64, index uint32) bool { return words[index/64]>>(index%64)&1 != 0 }

// isWholeBitmap reports whether words can replace a bitmap of bitCount bits. No words stand for an empty one.
func isWholeBitmap(words []uint64, bitCount int) bool {
	return len(words) == 0 || len(words) == countWords(bitCount) && (bitCount%64 == 0 || words[len(words)-1]>>(bitCount%64) == 0)
}

// getSentWords returns the argument of replace that copies the bitmap.
func (b *bitmap) getSentWords() []uint64 {
	if b.count == 0 {
		return nil
	}
	return b.words
}

func (b *bitmap) replace(words []uint64) {
	b.count = 0
	clear(b.words[len(words):])
	for i, word := range words {
		b.words[i] = word
		b.count += int32(bits.OnesCount64(word))
	}
}

func (b *bitmap) applyChanges(changes []uint32) {
	words, count := b.words, b.count
	for _, change := range changes {
		word, shift, value := &words[change>>1/64], change>>1%64, uint64(change&1)
		count += int32(value) - int32(*word>>shift&1)
		*word = *word&^(1<<shift) | value<<shift
	}
	b.count = count
}

func (b *bitmap) resize(bitCount int) {
	for i := bitCount / 64; i < len(b.words); i++ {
		dropped := b.words[i] &^ (1<<max(0, bitCount-64*i) - 1)
		b.words[i] &^= dropped
		b.count -= int32(bits.OnesCount64(dropped))
	}
	if wordCount := countWords(bitCount); wordCount != len(b.words) {
		words := make([]uint64, wordCount)
		copy(words, b.words)
		b.words = words
	}
}
