package agent

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestPlanOfLaterEpochNeedsItsLaunches(t *testing.T) {
	const body = regiontest.TwoMachines + `services: [{name: db, machines: [m1]}]`
	active, next := &datadir.PlanFiles{Plan: regiontest.CompilePlan(t, body)}, regiontest.CompilePlan(t, body)
	for epoch, expected := range []bool{false, true} {
		next.BaseGeneration = region.Epoch(epoch).GetBaseGeneration() + 5
		if actual := (&process{}).needsLaunches(active, next); actual != expected {
			t.Errorf("needsLaunches = %t for a plan of epoch %d", actual, epoch)
		}
	}
}
