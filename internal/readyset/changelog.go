package readyset

import (
	"slices"
	"sort"

	"github.com/bits-and-blooms/bitset"

	"lumen/internal/region"
)

// ChangeLog remembers which IDs of a Set changed recently, so that a subscriber costs only its
// index. A subscriber that is too far behind gets the whole bitmap, which is then the smaller form.
type ChangeLog struct {
	index         region.LedgerIndex
	records       bitmapLog[region.InstanceID]
	confirmations bitmapLog[region.MachineID]
}

// NewChangeLog starts a log of set, which is at ledgerIndex.
func NewChangeLog(set *Set, ledgerIndex region.LedgerIndex) *ChangeLog {
	return &ChangeLog{
		index:         ledgerIndex,
		records:       bitmapLog[region.InstanceID]{current: set.recorded, baseIndex: ledgerIndex},
		confirmations: bitmapLog[region.MachineID]{current: set.confirmed, baseIndex: ledgerIndex},
	}
}

// Append logs the IDs that the entry at ledgerIndex changed in the set.
func (l *ChangeLog) Append(ledgerIndex region.LedgerIndex, instances []region.InstanceID, machines []region.MachineID) {
	l.index = ledgerIndex
	l.records.append(ledgerIndex, instances)
	l.confirmations.append(ledgerIndex, machines)
}

// BuildDelta returns the delta from fromIndex to the last appended index. Its slices are immutable.
func (l *ChangeLog) BuildDelta(fromIndex region.LedgerIndex) Delta {
	return Delta{
		FromIndex:     fromIndex,
		Index:         l.index,
		Records:       l.records.buildChanges(fromIndex),
		Confirmations: l.confirmations.buildChanges(fromIndex),
	}
}

type loggedChange[ID ~uint32] struct {
	index region.LedgerIndex
	id    ID
}

type bitmapLog[ID ~uint32] struct {
	current   *bitset.BitSet
	baseIndex region.LedgerIndex // changes holds every change after this index
	changes   []loggedChange[ID]
	words     []uint64 // a copy of current that deltas share; nil if outdated
}

// changesPerWord is the number of varint IDs that take about as many bytes as one bitmap word.
const changesPerWord = 3

func (l *bitmapLog[ID]) append(index region.LedgerIndex, ids []ID) {
	for _, id := range ids {
		l.changes = append(l.changes, loggedChange[ID]{index, id})
		l.words = nil
	}
	if excess := len(l.changes) - changesPerWord*len(l.current.Words()); excess > 0 {
		l.baseIndex = l.changes[excess-1].index
		l.changes = l.changes[excess:]
	}
}

func (l *bitmapLog[ID]) buildChanges(fromIndex region.LedgerIndex) Changes[ID] {
	if fromIndex < l.baseIndex {
		if l.words == nil {
			l.words = slices.Clone(l.current.Words())
		}
		return Changes[ID]{Words: l.words}
	}
	var result Changes[ID]
	start := sort.Search(len(l.changes), func(i int) bool { return l.changes[i].index > fromIndex })
	for _, change := range l.changes[start:] {
		if l.current.Test(uint(change.id)) {
			result.Added = append(result.Added, change.id)
		} else {
			result.Removed = append(result.Removed, change.id)
		}
	}
	return result
}
