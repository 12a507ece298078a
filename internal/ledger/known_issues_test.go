package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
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

func TestKnownStopDoesNotWaitForAServiceThatAnEarlierReleaseRemoved(t *testing.T) {
	const database = "{name: db, machines: [m1]}"
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+database+", {name: api, machines: [m2], depends_on: [db]}]")
	l.startInstance("db/0")
	l.startInstance("api/0")
	l.applyWithoutRemovedEdges(database)
	l.submitControl(ActionStop, "region")
	if stops := l.ListStops(m2); len(stops) != 1 {
		t.Fatalf("ListStops(m2) = %v, expected the grant of api/0", stops)
	}
	testsupport.ExpectKnownIssue(t, len(l.ListStops(m1)) > 0, "db is told to stop while its removed dependent runs")
}

func TestKnownRecoveryEndsControls(t *testing.T) {
	for _, test := range []struct {
		name      string
		submit    func(testLedger)
		isInForce func(testLedger) bool
	}{
		{"a fence", func(l testLedger) { l.submitControl(ActionFence, "m1") }, func(l testLedger) bool { return l.GetMachine(m1).IsFenced }},
		{"stay-off", func(l testLedger) { l.submitControl(ActionStayOff, "m1") }, func(l testLedger) bool { return l.GetMachine(m1).StaysOff }},
		{"a waiver", func(l testLedger) { l.submitDatabaseControl(ActionWaive, "region") }, func(l testLedger) bool { return l.GetWaiver(0) != NotWaived }},
		{
			"a lowered min_ready", func(l testLedger) { l.submitDatabaseControl(ActionSetMinReady, "db") },
			func(l testLedger) bool { return l.GetMinReady(l.findDatabase()) == 1 },
		},
		{"standby", func(l testLedger) { l.expectControl(Control{Action: ActionHandover, IsForced: true}, true) }, testLedger.IsStandby},
	} {
		t.Run(test.name, func(t *testing.T) {
			l := newRunningLedger(t, lifetimeRegion)
			l.suspendMachines(0, m1)
			if test.submit(l); !test.isInForce(l) {
				t.Fatalf("%s is not in force before the recovery", test.name)
			}
			l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
			testsupport.ExpectKnownIssue(t, !test.isInForce(l), "lumen recover ends "+test.name)
		})
	}
}
