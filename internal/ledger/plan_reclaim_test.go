package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// stageReuse stages a plan that gives row 0 to new/0 on m2, whatever its record.
func (l testLedger) stageReuse() PlanActivation {
	return l.stagePlan(func(successor *plan.Successor) {
		successor.ReclaimRows(l.generation, func(region.InstanceID) bool { return true })
		successor.Declare(regiontest.CompilePlan(l.t, regiontest.TwoMachines+"services: [{name: new, machines: [m2]}]"), true)
	})
}

// P3
func TestIDIsNotReusedWhileAProcessMayCarryIt(t *testing.T) {
	for name, keepID := range map[string]func(testLedger){
		"open grant":  func(testLedger) {},
		"false fence": func(l testLedger) { l.setInstance(0, Instance{}); l.machines[m1].IsFenced = true },
		"unaccounted": func(l testLedger) { l.setInstance(0, Instance{}); l.unaccountedCount++ },
		"replacement": func(l testLedger) {
			l.setInstance(0, Instance{})
			l.replacements[region.NewReplacementID(0, 1)] = replacement{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: old, machines: [m1]}]")
			l.startInstance("old/0")
			l.applyServices("")
			activation := l.stageReuse()
			keepID(l)
			if changes := l.applyBatch(Batch{PlanActivation: &activation}); changes.PlanChanged {
				t.Error("the ledger has accepted the reuse of the ID of old/0")
			}
		})
	}
}

func TestReusedIDInheritsNoRecord(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: old, type: oneshot, machines: [m1]}]")
	l.expectWave("old/0")
	l.reportPhase("old/0", region.PhaseCompleted)
	generation := l.GetInstance(0).Generation
	l.applyServices("")
	l.expectActivation(l.stageReuse(), "")
	if actual := l.GetInstance(0); actual != (Instance{Generation: generation}) || l.plan.FormatInstance(0) != "new/0" {
		t.Fatalf("row 0 is %s with the record %+v, expected new/0 with only the generation %d", l.plan.FormatInstance(0), actual, generation)
	}
	l.expectWave("new/0")
}
