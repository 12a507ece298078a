package readyset

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// compileService returns a plan whose service has firstCount instances on m1, and then secondCount on m2.
func compileService(t *testing.T, firstCount, secondCount int) *plan.Plan {
	machines := strings.Repeat("m1, ", firstCount) + strings.Repeat("m2, ", secondCount)
	return regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: a, machines: ["+machines+"]}]")
}

// carrySet returns set under a successor with the declarations of declared. Both machines are confirmed.
func carrySet(t rapid.TB, set *Set, declared *plan.Plan) *Set {
	successor := plan.NewSuccessor(set.plan, 1)
	successor.Declare(declared, true)
	next, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	carried := NewSet(next)
	carried.SetConfirmed(0, true)
	carried.SetConfirmed(1, true)
	for _, id := range next.Services[0].Instances {
		carried.SetRecorded(id, set.IsRecorded(id))
	}
	return carried
}

// P5: a view equals the ledger at its index, also if it lags by several plans or gets old deltas.
func TestViewMatchesTheLedgerAcrossPlanChanges(t *testing.T) {
	manifests := []*plan.Plan{compileService(t, 600, 3), compileService(t, 598, 9), compileService(t, 600, 0), compileService(t, 570, 6), compileService(t, 1, 1)}
	rapid.Check(t, func(t *rapid.T) {
		set := carrySet(t, NewSet(manifests[0]), manifests[0])
		leader, relay, agent := NewMirror(set, 0), NewSourceView(set.plan), NewView(set.plan)
		agent.Follow(0)
		readyByIndex, sent := [][]region.InstanceID{nil}, map[*View][]Delta{}
		exchangeDelta := func(source, view *View, maxDelay int) {
			if source.plan.Revision.IsNewerThan(view.plan.Revision) {
				view.HoldPlan(source.plan)
			}
			interest, holdsPlan := view.GetInterest(0).ConvertToPlan(source.plan.Revision)
			if !holdsPlan {
				return
			}
			sent[view] = append(sent[view], source.BuildDelta(interest))
			formerPlan, formerIndex := view.plan, view.index
			if err := view.Apply(&sent[view][max(0, len(sent[view])-1-rapid.IntRange(0, maxDelay).Draw(t, "delay"))]); err != nil {
				t.Fatal(err)
			}
			if actual, expected := listReady(view, 0), readyByIndex[view.index]; !slices.Equal(actual, expected) || view.CountReady(0) != len(expected) {
				t.Fatalf("ready at index %d = %v with count %d, expected %v", view.index, actual, view.CountReady(0), expected)
			}
			if _, changeIndex := view.GetService(0); view.plan != formerPlan && changeIndex <= formerIndex {
				t.Fatalf("change index %d would not end a lookup that waits since index %d of another plan", changeIndex, formerIndex)
			}
		}
		for index := region.LedgerIndex(1); index <= 30; index++ {
			if rapid.IntRange(0, 3).Draw(t, "step") == 3 {
				set = carrySet(t, set, manifests[rapid.IntRange(0, len(manifests)-1).Draw(t, "manifest")])
				leader.MirrorPlan(set, index)
			} else {
				instances := set.plan.Services[0].Instances
				id := instances[max(0, len(instances)-1-rapid.IntRange(0, 9).Draw(t, "offset"))]
				set.SetRecorded(id, !set.IsRecorded(id))
				leader.Mirror(set, index, []region.InstanceID{id}, nil)
			}
			readyByIndex = append(readyByIndex, listReady(set, 0))
			exchangeDelta(leader, relay, 2)
			exchangeDelta([]*View{relay, leader}[rapid.IntRange(0, 1).Draw(t, "upstream")], agent, 2)
		}
		exchangeDelta(leader, relay, 0)
		exchangeDelta(relay, agent, 0)
		if agent.index != leader.index {
			t.Fatalf("the agent is at index %d, expected %d", agent.index, leader.index)
		}
	})
}

func TestDeltaAcrossAPlanChangeHoldsOnlyTheDifference(t *testing.T) {
	initial := compileService(t, 600, 0)
	set := carrySet(t, NewSet(initial), initial)
	for _, id := range set.plan.Services[0].Instances {
		set.SetRecorded(id, true)
	}
	leader, subscriber, next := NewMirror(set, 1), NewMirror(set, 1), carrySet(t, set, compileService(t, 599, 1))
	leader.MirrorPlan(next, 2)
	subscriber.HoldPlan(next.plan)
	interest, _ := subscriber.GetInterest(0).ConvertToPlan(next.plan.Revision)
	if delta := leader.BuildDelta(interest); len(delta.Words) > 0 || !slices.Equal(delta.Changes, []uint32{599 << 1}) {
		t.Errorf("the delta has %d words and the changes %v, expected only the withdrawal of index 599", len(delta.Words), delta.Changes)
	}
}
