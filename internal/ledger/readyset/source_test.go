package readyset

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P5
func TestDeltaCoversAnIndexThatItsSourceSkipped(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1]}]`)
	set, changed := NewSet(compiled), []region.InstanceID{0}
	set.SetConfirmed(0, true)
	prompt, deferring, view := NewMirror(set, 1), NewMirror(set, 1), NewCompleteView(compiled)
	expectReady := func(source *View, index region.LedgerIndex, expected bool) {
		set.SetRecorded(0, expected)
		source.Mirror(set, index, changed, nil)
		if err := view.Apply(new(source.BuildDelta(view.GetInterest(0)))); err != nil || view.IsReady(0) != expected {
			t.Fatalf("IsReady at index %d = %t with error %v, expected %t", index, view.IsReady(0), err, expected)
		}
	}
	expectReady(prompt, 2, true)
	expectReady(deferring, 3, false)
}
