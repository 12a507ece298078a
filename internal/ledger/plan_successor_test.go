package ledger

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/plan/target"
)

// P2, P3: the leader, which activates with a Successor, stays equal to the followers, whatever follows the copy.
func TestActivationWithASuccessorEqualsOneWithout(t *testing.T) {
	initial := newRunningLedger(t, mixedRegion)
	activation := initial.stageManifest(strings.NewReplacer(
		"[m1, m2, m2], start_together: true, start_watts: 3", "[m2, m1], start_watts: 2", "domain: site}", "domain: left}",
		"app, machines: [m1, m2]", "app, machines: [m1, m1, m2]",
	).Replace(mixedRegion))
	rapid.Check(t, func(t *rapid.T) {
		state := copyState(t, initial.State)
		applyBatches := func() {
			for range rapid.IntRange(0, 12).Draw(t, "batch_count") {
				batch := drawBatch(t, state)
				batch.TermStart = TermContinued // another would discard the staged plan
				if rapid.IntRange(0, 3).Draw(t, "has_control") == 3 {
					batch.Controls = []Control{rapid.SampledFrom([]Control{
						{Action: ActionStop}, {Action: ActionStart}, {Action: ActionHandover, IsForced: true}, {Action: ActionArm},
						{Action: ActionStop, Target: target.Target{Kind: target.Service, ID: 1}, IsForced: true},
					}).Draw(t, "control")}
				}
				state.Apply(state.index+1, 1, batch)
			}
		}
		applyBatches()
		successor := state.Clone(nil).DeriveSuccessor()
		state.OfferSuccessor(func() *Successor { return successor })
		applyBatches()

		expected := deriveState(state.plan, state.CaptureSnapshot().records)
		activation.StopsRemoved = rapid.Bool().Draw(t, "stops_removed")
		for _, activated := range []*State{state, expected} {
			activated.Apply(activated.index+1, 1, &Batch{PlanActivation: &activation})
		}
		if successor.Missed == nil {
			t.Fatalf("the successor was not used; refusal: %v", state.changes.PlanRefusal)
		}
		if !bytes.Equal(state.CaptureSnapshot().Encode(), expected.CaptureSnapshot().Encode()) || !state.ready.Equal(expected.ready) ||
			!reflect.DeepEqual(listCounters(state), listCounters(expected)) || state.isOutageSuspected != expected.isOutageSuspected {
			t.Fatalf("the state is %+v, expected %+v", *state, *expected)
		}
	})
}
