package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestReleaseOfPowerLastsAsLongAsItsStop(t *testing.T) {
	state := NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]"))
	stop := Control{Action: ActionStop, Target: target.Target{Kind: target.Service}}
	release := stop
	release.ReleasesPower = true
	for index, step := range []struct {
		control  Control
		version  Version
		expected bool
	}{
		{stop, Version3, false}, {release, Version3, false}, {release, Version4, true}, {stop, Version4, false}, {release, Version4, true},
		{Control{Action: ActionStart}, Version4, false}, {stop, Version4, false},
	} {
		batch, err := DecodeBatch(state.Plan(), (&Batch{Version: step.version, Controls: []Control{step.control}}).Encode())
		if err != nil {
			t.Fatal(err)
		}
		state.Apply(state.Index()+1, 1, batch)
		restored, err := RestoreState(state.Plan(), state.CaptureSnapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		if actual := restored.HasReleasedPower(0); actual != step.expected {
			t.Errorf("step %d: HasReleasedPower(db/0) = %t after a snapshot, expected %t", index, actual, step.expected)
		}
	}
}
