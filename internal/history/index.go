package history

import "lumen.example/lumen.git/internal/base/region"

// SplitIndex takes an index of a trace or an answer. It returns the index of the original and the number of the
// replacement, which is 0 for a declared instance. The service has rowCount instances, with those that were removed.
func SplitIndex(index region.InstanceIndex, rowCount int) (original region.InstanceIndex, number int) {
	if rowCount == 0 || int(index)/rowCount > region.MaxReplacementNumber {
		return index, 0
	}
	return index % region.InstanceIndex(rowCount), int(index) / rowCount
}
