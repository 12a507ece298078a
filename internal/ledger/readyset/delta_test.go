package readyset

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

var twoServices = regiontest.TwoMachines + "services:\n" +
	"  - {name: a, machines: [" + strings.Repeat("m1, m2, ", 50) + "m1]}\n  - {name: b, machines: [m2]}"

func listReady(ready readiness, service region.ServiceID) []region.InstanceID {
	return slices.DeleteFunc(slices.Clone(ready.Plan().Services[service].Instances), func(id region.InstanceID) bool { return !ready.IsReady(id) })
}

// P5: whichever deltas arrive, in whatever order and over whichever hops, a view equals the ledger
// at the view's index.
func TestViewMatchesTheLedgerAtItsIndex(t *testing.T) {
	checkViews(t, twoServices)
	// A service of this size is mostly sent as changes, and a suspension of m1 fits its log.
	checkViews(t, regiontest.TwoMachines+"services:\n"+
		"  - {name: a, machines: [m1, m1, "+strings.Repeat("m2, ", 600)+"m1]}\n  - {name: b, machines: [m2]}")
}

func checkViews(t *testing.T, manifestBody string) {
	compiled := regiontest.CompilePlan(t, manifestBody)
	rapid.Check(t, func(t *rapid.T) {
		set := NewSet(compiled)
		leader, relay, agent := NewMirror(set, 0), NewSourceView(compiled), NewView(compiled)
		readyByIndex, sent := [][2][]region.InstanceID{{}}, map[*View][]Delta{}
		exchangeDelta := func(source, view *View, maxDelay int) {
			sent[view] = append(sent[view], source.BuildDelta(view.GetInterest(0)))
			delay := rapid.IntRange(0, min(maxDelay, len(sent[view])-1)).Draw(t, "delay")
			if err := view.Apply(&sent[view][len(sent[view])-1-delay]); err != nil {
				t.Fatal(err)
			}
			for service, expected := range readyByIndex[view.Index()] {
				state, _ := view.GetService(region.ServiceID(service))
				if actual := listReady(view, region.ServiceID(service)); state != nil && (!slices.Equal(actual, expected) || int(state.ReadyCount) != len(expected)) {
					t.Fatalf("ready at index %d = %v, expected %v", view.Index(), actual, expected)
				}
			}
		}
		const lastIndex = 30
		for index := region.LedgerIndex(1); index <= lastIndex; index++ {
			instances := rapid.SliceOfN(rapid.SampledFrom([]region.InstanceID{0, 1, 63, 64, 100, 101}), 0, 2).Draw(t, "instances")
			for _, id := range instances {
				set.SetRecorded(id, !set.IsRecorded(id))
			}
			machine := region.MachineID(rapid.IntRange(0, 1).Draw(t, "machine"))
			set.SetConfirmed(machine, rapid.IntRange(0, 5).Draw(t, "status") < 5)
			leader.Mirror(set, index, instances, []region.MachineID{machine})
			readyByIndex = append(readyByIndex, [2][]region.InstanceID{listReady(set, 0), listReady(set, 1)})
			if service := rapid.IntRange(0, 9).Draw(t, "followed"); service < 2 {
				agent.Follow(region.ServiceID(service))
			}
			exchangeDelta(leader, relay, 2)
			exchangeDelta([]*View{relay, leader}[rapid.IntRange(0, 1).Draw(t, "upstream")], agent, 2)
		}
		agent.Follow(0)
		exchangeDelta(leader, relay, 0)
		exchangeDelta(relay, agent, 0)
		if state, _ := agent.GetService(0); state == nil || agent.Index() != lastIndex {
			t.Fatalf("the agent holds %v at index %d, expected a state at index %d", state, agent.Index(), lastIndex)
		}
	})
}

func TestApplyRefusesADeltaOutsideThePlan(t *testing.T) {
	view := NewCompleteView(regiontest.CompilePlan(t, twoServices))
	for _, delta := range []Delta{
		{Positions: []uint32{2}, Flags: []byte{0}, Lengths: []uint32{0}},
		{Positions: []uint32{0}, Flags: []byte{0}, Lengths: []uint32{2}, Changes: []uint32{1, 101 << 1}},
		{Positions: []uint32{0}, Flags: []byte{flagWhole}, Lengths: []uint32{1}, Words: []uint64{1}},
		{Positions: []uint32{0}, Flags: []byte{flagWhole}, Lengths: []uint32{2}, Words: []uint64{1, 1 << 63}},
		{Machines: &MachineDelta{IsWhole: true, Words: []uint64{1 << 2}}},
		{Machines: &MachineDelta{IsWhole: true, Changes: []uint32{2 << 1}}},
	} {
		delta.Index, delta.FollowCount, delta.ChangeAges = 1, 2, make([]uint64, len(delta.Positions))
		if err := view.Apply(&delta); err == nil || view.Index() != 0 || view.IsReady(0) {
			t.Errorf("Apply(%+v) = %v at index %d, expected an error and no change", delta, err, view.Index())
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
