package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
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

func TestGrantInBootEndsWithTheBoot(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	expectGrantInBoot := func(step string, expected bool) {
		t.Helper()
		restored, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		if actual := restored.HasGrantInBoot(0); actual != expected {
			t.Errorf("after %s and a snapshot, HasGrantInBoot(db/0) = %t, expected %t", step, actual, expected)
		}
	}
	expectGrantInBoot("the first boot", false)
	l.startInstance("db/0")
	l.reportPhase("db/0", region.PhaseExitedAfterReady)
	expectGrantInBoot("an exit", true)
	l.rebootMachines(m1)
	expectGrantInBoot("a reboot", false)
	l.raiseGeneration()
	l.startInstance("db/0")
	expectGrantInBoot("another grant", true)
}
