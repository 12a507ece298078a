package readyset

import "lumen.example/lumen.git/internal/base/region"

// A row lists changes only while they are smaller on the wire than the service's bitmap. A change takes about one byte
// in the packed delta of a relay, and three in that of an agent (journal/full-size-drill.md).
const (
	packedChangesPerWord = 6
	plainChangesPerWord  = 2
)

// changeLog holds the recent changes of one service, so that a subscriber costs only its index. A nil log holds none.
type changeLog struct {
	baseIndex region.LedgerIndex // the log holds every change after this index
	changes   []uint32
	batches   []changeBatch // divides changes, oldest first
}

// changeBatch is the changes of one logChanges. index is an upper bound on theirs.
type changeBatch struct {
	index       region.LedgerIndex
	changeCount int
}

func (s *ServiceState) getChangeLimit(changesPerWord int) int {
	return changesPerWord * (len(s.Words) - 1)
}

// logChanges must precede the update of changeIndexes. A service of one word gets no log.
func (v *View) logChanges(position uint32, changes []uint32, index region.LedgerIndex) {
	if v.logs == nil || len(changes) == 0 {
		return
	}
	limit := v.services[position].getChangeLimit(packedChangesPerWord)
	if len(changes) > limit {
		v.logs[position] = nil
		return
	}
	if v.logs[position] == nil {
		v.logs[position] = &changeLog{baseIndex: v.changeIndexes[position]}
	}
	l := v.logs[position]
	for len(l.changes)+len(changes) > limit {
		oldest := l.batches[0]
		*l = changeLog{baseIndex: oldest.index, changes: l.changes[oldest.changeCount:], batches: l.batches[1:]}
	}
	l.changes, l.batches = append(l.changes, changes...), append(l.batches, changeBatch{index, len(changes)})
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
