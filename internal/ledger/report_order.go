package ledger

import (
	"math/bits"
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// bucketCount keeps the counters and the write positions of a sort within a core's own cache.
	bucketCount = 2048
	// Fewer states share too few cache lines to repay a sort.
	minSortedStates = 512
)

// reportedState is one item of an accepted report.
type reportedState struct {
	region.InstanceState
	machine region.MachineID
}

// reportedStates collects the items of one entry.
type reportedStates struct{ items, sorted []reportedState }

var reportedStatesPool = sync.Pool{New: func() any { return new(reportedStates) }}

// drainByInstance returns the items ordered by ranges of instance IDs, which must be below instanceCount.
// The items of one instance keep their order. The ledger and its observers then pass through their tables
// by instance and by service once, in the order of memory (journal/write-path.md).
func (r *reportedStates) drainByInstance(instanceCount int) []reportedState {
	items := r.items
	r.items = items[:0]
	if len(items) < minSortedStates {
		return items
	}
	shift := bits.Len(uint(instanceCount / bucketCount))
	var offsets [bucketCount + 1]uint32
	for _, item := range items {
		offsets[item.Instance>>shift+1]++
	}
	for bucket := range bucketCount {
		offsets[bucket+1] += offsets[bucket]
	}
	r.sorted = slices.Grow(r.sorted[:0], len(items))[:len(items)]
	for _, item := range items {
		offset := &offsets[item.Instance>>shift]
		r.sorted[*offset] = item
		*offset++
	}
	return r.sorted
}
