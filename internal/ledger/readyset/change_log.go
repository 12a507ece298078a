package readyset

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// A row lists changes only while they are smaller on the wire than the service's bitmap. A change takes about one byte
// in the packed delta of a relay, and three in that of an agent (journal/full-size-drill.md).
const (
	packedChangesPerWord = 6
	plainChangesPerWord  = 2
)

// changeLog holds the recent changes of one bitmap, so that a subscriber costs only its index. A nil log holds none.
type changeLog struct {
	baseIndex region.LedgerIndex // the log holds every change after this index
	changes   []uint32
	batches   []changeBatch // divides changes, oldest first
}

// changeBatch is the changes of one appendChanges. index is an upper bound on theirs.
type changeBatch struct {
	index       region.LedgerIndex
	changeCount int
}

func (s *serviceRecords) getChangeLimit(changesPerWord int) int {
	return changesPerWord * (len(s.words) - 1)
}

// logChanges sets the change index of a service. A service of one word gets no log.
func (v *View) logChanges(position uint32, changes []uint32, index region.LedgerIndex) {
	if v.logs != nil && len(changes) > 0 {
		v.logs[position] = v.logs[position].appendChanges(changes, v.changeIndexes[position], index, v.services[position].getChangeLimit(v.loggedChangesPerWord))
	}
	v.changeIndexes[position] = index
}

// appendChanges returns the log with changes, which follow previousIndex, or nil if they exceed limit.
func (l *changeLog) appendChanges(changes []uint32, previousIndex, index region.LedgerIndex, limit int) *changeLog {
	if len(changes) > limit {
		return nil
	}
	if l == nil {
		l = &changeLog{baseIndex: previousIndex}
	}
	if len(l.changes)+len(changes) > 2*limit { // so that the copying costs at most one move per change
		l.dropOldest(limit - len(changes))
	}
	l.changes, l.batches = append(l.changes, changes...), append(l.batches, changeBatch{index, len(changes)})
	return l
}

// dropOldest keeps at most maxChangeCount changes, and reuses the memory of the others.
func (l *changeLog) dropOldest(maxChangeCount int) {
	batchCount, changeCount := 0, 0
	for ; len(l.changes)-changeCount > maxChangeCount; batchCount++ {
		l.baseIndex = l.batches[batchCount].index
		changeCount += l.batches[batchCount].changeCount
	}
	l.changes, l.batches = l.changes[:copy(l.changes, l.changes[changeCount:])], slices.Delete(l.batches, 0, batchCount)
}

// listChangesAfter returns false if the log may lack one of them.
func (l *changeLog) listChangesAfter(index region.LedgerIndex) (changes []uint32, isComplete bool) {
	if l == nil || index == 0 || index < l.baseIndex {
		return nil, false
	}
	start := len(l.changes)
	for i := len(l.batches) - 1; i >= 0 && l.batches[i].index > index; i-- {
		start -= l.batches[i].changeCount
	}
	return l.changes[start:], true
}
