package server

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestReusedMachineIDGetsANewAssignment(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: []"))
	state.Apply(1, 1, &ledger.Batch{})
	source := newLedgerSource(state)
	state.Apply(2, 1, &ledger.Batch{})
	source.observe(&ledger.Changes{PlanChanged: true, Reused: plan.ReusedRows{Machines: []region.MachineID{1}}}, false)
	for machine, expected := range []bool{false, true} {
		if _, actual := source.GetAssignment(region.MachineID(machine), 1); actual != expected {
			t.Errorf("GetAssignment(%d, 1) has a change: %t, expected %t", machine, actual, expected)
		}
	}
}
