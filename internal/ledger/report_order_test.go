package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

func TestReorderingKeepsEveryItemAndTheOrderWithinAnInstance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var reported reportedStates
	for _, instanceCount := range []int{1, bucketCount - 1, bucketCount, bucketCount + 1, 2 * bucketCount, 2_100_000} {
		for position := range region.MachineID(2 * minSortedStates) {
			item := reportedState{machine: position}
			item.Instance = region.InstanceID(instanceCount - 1)
			if position%10 != 0 {
				item.Instance = region.InstanceID(random.IntN(instanceCount))
			}
			reported.items = append(reported.items, item)
		}
		expected := slices.Clone(reported.items)
		actual := reported.drainByInstance(instanceCount)
		for _, items := range [][]reportedState{expected, actual} {
			slices.SortStableFunc(items, func(a, b reportedState) int { return cmp.Compare(a.Instance, b.Instance) })
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("drainByInstance(%d) lost an item, or reordered those of one instance", instanceCount)
		}
	}
}
