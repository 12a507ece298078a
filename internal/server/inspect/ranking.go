package inspect

import (
	"cmp"
	"math"
	"slices"
)

// maxSimilarBlockers is the number of blockers of one fault class that keep their own rows. A large region has
// hundreds of late machines and slow starts, which would otherwise hide the stall that needs an operator.
const maxSimilarBlockers = 5

// rankBlockers returns the stalls first, and then orders by the work that waits.
func (d *Diagnosis) rankBlockers() (ranked []*blocker) {
	for index := range d.blockers {
		if found := &d.blockers[index]; found.instanceCount+found.serviceCount > 0 {
			ranked = append(ranked, found)
		}
	}
	slices.SortStableFunc(ranked, compareBlockers)
	ranked = mergeSimilarBlockers(ranked)
	slices.SortStableFunc(ranked, compareBlockers)
	return ranked
}

func compareBlockers(a, b *blocker) int {
	switch {
	case a.isStall == b.isStall:
		return cmp.Compare(b.instanceCount, a.instanceCount)
	case a.isStall:
		return -1
	default:
		return 1
	}
}

// rankingKey identifies a row of the ranking across diagnoses.
type rankingKey struct {
	blockerKey
	isStall bool
}

// getFaultClass is the key that the faults of one kind share if they keep no service below min_ready.
func (b *blocker) getFaultClass() rankingKey {
	key := rankingKey{b.blockerKey, b.isStall}
	if b.isBreakage() && b.serviceCount == 0 {
		key.subject = math.MaxUint32
	}
	return key
}

func (b *blocker) getKey() rankingKey {
	if b.similarCount > 0 {
		return b.getFaultClass()
	}
	return rankingKey{b.blockerKey, b.isStall}
}

// mergeSimilarBlockers replaces each large fault class by a copy of its first blocker, with the work of all.
func mergeSimilarBlockers(ranked []*blocker) (merged []*blocker) {
	classSizes, representatives := map[rankingKey]int{}, map[rankingKey]*blocker{}
	for _, found := range ranked {
		classSizes[found.getFaultClass()]++
	}
	for _, found := range ranked {
		class := found.getFaultClass()
		switch representative := representatives[class]; {
		case classSizes[class] <= maxSimilarBlockers:
			merged = append(merged, found)
		case representative == nil:
			representatives[class] = new(*found)
			merged = append(merged, representatives[class])
		default:
			representative.similarCount++
			representative.instanceCount += found.instanceCount
		}
	}
	return merged
}
