package feed

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestDeltaCacheSharesOnlyUsableDeltas(t *testing.T) {
	set := readyset.NewSet(regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1]}]`))
	for name, test := range map[string]struct {
		index, minIndex region.LedgerIndex
		age             time.Duration
		isShared        bool
	}{
		"same index":       {100, 101, maxCachedDeltaAge, true},
		"small overlap":    {110, 111, 0, true},
		"large overlap":    {150, 151, 0, false},
		"earlier index":    {99, 100, 0, false},
		"later min index":  {100, 201, 0, false},
		"expired":          {100, 101, maxCachedDeltaAge + 1, false},
		"beyond the delta": {205, 206, 0, false},
	} {
		var cache deltaCache
		view := readyset.NewMirror(set, 200)
		first := cache.getDelta(0, view, readyset.Interest{FollowsAll: true, HeldCount: 1, Index: 100}, 200, true)
		view.Mirror(set, 210, nil, nil)
		second := cache.getDelta(clock.Instant(test.age), view, readyset.Interest{FollowsAll: true, HeldCount: 1, Index: test.index}, test.minIndex, true)
		if second == first != test.isShared || second.FromIndex > test.index || second.Index < test.minIndex {
			t.Errorf("%s: the delta leads from index %d to %d, expected one for %+v", name, second.FromIndex, second.Index, test)
		}
	}
}
