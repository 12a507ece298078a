package agent

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// activateInStandby brings the view to next, and acknowledges all earlier reports.
func (a *testAgent) activateInStandby(next *plan.Plan) {
	a.OfferPlans(next)
	sequence := a.sequence
	for range 2 { // The first update only announces the plan.
		update := a.buildUpdate(0)
		update.Plans.Active, update.Delta.Plan = next.Revision, next.Revision
		update.Assignments[0].Owner, update.Assignments[0].Sequence = ledger.OwnerScheduler, sequence
		a.expectLaunches(update)
	}
}

// P5: the ledger drops the observation of a removed instance.
func TestObservationIsReportedAgainAfterRemovalAndRollback(t *testing.T) {
	for _, skipsRemoval := range []bool{false, true} {
		a, observed := newTestAgent(t), buildState(0, region.PhaseObserved)
		initial := a.view.Plan()
		buildSuccessor := func(active, declared *plan.Plan) *plan.Plan {
			successor := plan.NewSuccessor(active, 1)
			successor.Declare(declared, true)
			next, err := successor.Build()
			if err != nil {
				t.Fatal(err)
			}
			return next
		}
		removal := buildSuccessor(initial, regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]"))
		a.activateInStandby(initial)
		a.ReportState(a.now, observed)
		if !skipsRemoval {
			a.activateInStandby(removal)
		}
		a.activateInStandby(buildSuccessor(removal, initial))
		if !skipsRemoval { // The supervisor reports the first result of a new observation.
			a.ReportState(a.now, observed)
		}
		if actual := a.listStates(a.unreported); !slices.Equal(actual, []region.InstanceState{observed}) {
			t.Errorf("with skipsRemoval %t, unreported states = %v, expected %v", skipsRemoval, actual, observed)
		}
	}
}
