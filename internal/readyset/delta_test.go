package readyset

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen/internal/clock"
	"lumen/internal/region"
	"lumen/internal/testsupport/regiontest"
)

var twoServices = regiontest.TwoMachines + "services:\n" +
	"  - {name: a, machines: [" + strings.Repeat("m1, m2, ", 50) + "m1]}\n  - {name: b, machines: [m2]}"

func listReady(set *Set) (ready []region.InstanceID) {
	for id := range set.plan.Instances {
		if set.IsReady(region.InstanceID(id)) {
			ready = append(ready, region.InstanceID(id))
		}
	}
	return ready
}

// P5: whichever deltas arrive, in whatever order, a view equals the ledger at the view's index.
func TestViewMatchesTheSourceAtItsIndex(t *testing.T) {
	compiled := regiontest.CompilePlan(t, twoServices)
	rapid.Check(t, func(t *rapid.T) {
		source, view := NewSet(compiled), NewView(compiled)
		log := NewChangeLog(source, 0)
		readyByIndex := [][]region.InstanceID{nil}
		var deltas []Delta
		applyAndCompare := func(delta Delta) {
			if err := view.Apply(&delta); err != nil {
				t.Fatal(err)
			}
			expected := readyByIndex[view.Index()]
			if actual := listReady(view.Set); !slices.Equal(actual, expected) || view.CountReady(0)+view.CountReady(1) != len(expected) {
				t.Fatalf("ready at index %d = %v, expected %v", view.Index(), actual, expected)
			}
		}
		const lastIndex = 30
		for index := region.LedgerIndex(1); index <= lastIndex; index++ {
			var instances []region.InstanceID
			for _, id := range rapid.SliceOfN(rapid.IntRange(0, len(compiled.Instances)-1), 0, 4).Draw(t, "instances") {
				instances = append(instances, region.InstanceID(id))
				source.SetRecorded(region.InstanceID(id), !source.IsRecorded(region.InstanceID(id)), index)
			}
			machine := region.MachineID(rapid.IntRange(0, 1).Draw(t, "machine"))
			source.SetConfirmed(machine, rapid.Bool().Draw(t, "confirmed"), index)
			log.Append(index, instances, []region.MachineID{machine})
			readyByIndex = append(readyByIndex, listReady(source))
			deltas = append(deltas, log.BuildDelta(index-region.LedgerIndex(rapid.IntRange(1, int(index)).Draw(t, "span"))))
			applyAndCompare(deltas[len(deltas)-rapid.IntRange(1, len(deltas)).Draw(t, "delay")])
		}
		if applyAndCompare(log.BuildDelta(view.Index())); view.Index() != lastIndex {
			t.Fatalf("view index = %d, expected %d", view.Index(), lastIndex)
		}
	})
}

func TestApplyRefusesIDsOutsideThePlan(t *testing.T) {
	view := NewView(regiontest.CompilePlan(t, twoServices))
	for _, records := range []Changes[region.InstanceID]{{Added: []region.InstanceID{0, 102}}, {Words: []uint64{1}}, {Words: []uint64{1, 1 << 63}}} {
		if err := view.Apply(&Delta{Index: 1, Records: records}); err == nil || view.Index() != 0 || view.IsRecorded(0) {
			t.Errorf("Apply(%+v) = %v at index %d, expected an error and no change", records, err, view.Index())
		}
	}
}

// P5
func TestViewIsFreshOnlyWithinMaxAgeOfItsNewestProof(t *testing.T) {
	view, proofTime := NewView(regiontest.CompilePlan(t, twoServices)), clock.Instant(time.Second)
	if _, isFresh := view.GetAge(0); isFresh {
		t.Error("a view without a proof is fresh")
	}
	view.RecordProof(proofTime)
	view.RecordProof(0)
	for age, expected := range map[time.Duration]bool{0: true, MaxAge: true, MaxAge + 1: false} {
		if _, actual := view.GetAge(proofTime.Add(age)); actual != expected {
			t.Errorf("freshness at age %v = %t, expected %t", age, actual, expected)
		}
	}
}
