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

// mergeSimilarBlockers replaces each large fault class by a copy of its largest blocker, with the work of all.
func mergeSimilarBlockers(blockers []*blocker) (merged []*blocker) {
	classes := map[rankingKey][]*blocker{}
	for _, found := range blockers {
		class := found.getFaultClass()
		classes[class] = append(classes[class], found)
	}
	for _, found := range blockers {
		switch members := classes[found.getFaultClass()]; {
		case len(members) <= maxSimilarBlockers:
			merged = append(merged, found)
		case found == members[0]:
			representative := new(*slices.MinFunc(members, compareBlockers))
			representative.similarCount, representative.instanceCount = len(members)-1, 0
			for _, member := range members {
				representative.instanceCount += member.instanceCount
			}
			merged = append(merged, representative)
		}
	}
	return merged
}
