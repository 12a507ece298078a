package consensus

import (
	"flag"
	"maps"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/testsupport"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the seeded fault tests")
	seedCount = flag.Uint64("seed-count", 90, "the number of seeds of the seeded fault tests")
)

func chooseFaultPlan(seed uint64) faultPlan {
	sizes := [][2]int{{3, 1}, {3, 3}, {3, 5}, {5, 3}, {3, 1}, {7, 5}, {5, 1}, {1, 1}, {3, 0}}
	size := sizes[seed%uint64(len(sizes))]
	return faultPlan{nodeCount: size[0], witnessCount: size[1], hasOldDisks: size[1] > 0, hasMembershipChanges: seed%2 == 0}
}

// P3 and P5: no acknowledged entry is lost and no stale read is confirmed.
func TestSeededFaultsLoseNothing(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	var entryCount, termCount int
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		result := runFaults(seed, chooseFaultPlan(seed)).checker
		if result.violation != nil {
			t.Errorf("%v\nreproduce: go test ./internal/consensus -run %s -first-seed %d -seed-count 1", result.violation, t.Name(), seed)
		}
		entryCount, termCount = entryCount+int(result.acknowledgedIndex), termCount+len(result.ledTerms)
	}
	t.Logf("%d seeds committed %d entries under %d leaders", *seedCount, entryCount, termCount)
}

func TestSeededOldDisksLoseEntriesWithoutWitnesses(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	countsByKind := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if violation := runFaults(seed, faultPlan{nodeCount: 3, hasOldDisks: true}).checker.violation; violation != nil {
			kind, _, _ := strings.Cut(violation.Error(), ":")
			countsByKind[kind]++
		}
	}
	t.Logf("first violations in %d seeds: %v", *seedCount, countsByKind)
	if countsByKind["lost entry"] == 0 {
		t.Error("a bare majority lost no entry, so the faults or the checker are too weak")
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(6) {
		expected, actual := runFaults(seed, chooseFaultPlan(seed)), runFaults(seed, chooseFaultPlan(seed))
		if actual.now != expected.now || !maps.Equal(actual.checker.digests, expected.checker.digests) {
			t.Errorf("two runs of seed %d differ", seed)
		}
	}
}
