package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// applyWithoutRemovedEdges activates services in a plan that lacks removed_edges, as those of fef1084 do.
func (l testLedger) applyWithoutRemovedEdges(services string) {
	l.t.Helper()
	active, err := plan.Decode(l.plan.Encode())
	if err != nil {
		l.t.Fatal(err)
	}
	active.Edges = nil
	successor := plan.NewSuccessor(active, uint64(l.index))
	successor.Declare(regiontest.CompilePlan(l.t, regiontest.TwoMachines+"services: ["+services+"]"), true)
	next, err := successor.Build()
	if err != nil {
		l.t.Fatal(err)
	}
	bundle := plan.Bundle{Revision: next.Revision, Plan: next.Encode()}.Encode()
	l.applyBatch(Batch{PlanChunk: &PlanChunk{Revision: next.Revision, Size: len(bundle), Data: bundle}})
	l.expectActivation(PlanActivation{Revision: next.Revision}, "")
}

func TestStopWaitsForARemovedServiceWithoutStoredEdges(t *testing.T) {
	const database = "{name: db, machines: [m1]}"
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+database+", {name: api, machines: [m2], depends_on: [db]}]")
	l.startInstance("db/0")
	l.startInstance("api/0")
	exit := l.buildReport("api/0", region.PhaseExited)
	l.applyWithoutRemovedEdges(database)
	l.submitControl(ActionStop, "region")
	l.expectStops("api/0")
	l.applyBatch(Batch{Reports: []Report{exit}})
	l.expectStops("db/0")
}
