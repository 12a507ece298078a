package manifest

import "lumen.example/lumen.git/internal/base/region"

// JoinIndex returns the index of a replacement, from its number and the ordinal of its original. Number 0 gives ordinal.
func JoinIndex(ordinal region.InstanceIndex, number int) region.InstanceIndex {
	return region.InstanceIndex(number)*MaxInstances + ordinal
}

// SplitIndex reverses JoinIndex. An index that no replacement can have gives number 0.
func SplitIndex(index region.InstanceIndex) (ordinal region.InstanceIndex, number int) {
	if index/MaxInstances > region.MaxReplacementNumber {
		return index, 0
	}
	return index % MaxInstances, int(index / MaxInstances)
}
