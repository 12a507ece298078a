package agent

import (
	"fmt"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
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

// P5: the agent skips the versions in which the ID was elsewhere.
func TestReusedIDInheritsNoState(t *testing.T) {
	a := newTestAgent(t)
	next, completed := a.view.Plan(), buildState(1, region.PhaseCompleted)
	a.ReportState(a.now, completed)
	machine := next.GetInstance(completed.Instance).Machine
	for step := 0; step == 0 || next.GetInstance(completed.Instance).Machine != machine || next.HasSameInstance(a.view.Plan(), completed.Instance); step++ {
		successor := plan.NewSuccessor(next, 1)
		successor.ReclaimRows(2, func(id region.InstanceID) bool { return id == completed.Instance })
		successor.Declare(regiontest.CompilePlan(t, regiontest.TwoMachines+fmt.Sprintf("services: [{name: s%d, machines: [m%d]}]", step, step%2+1)), true)
		var err error
		next, err = successor.Build()
		if err != nil || step > 10 {
			t.Fatalf("after %d changes the ID has not returned to its machine; error: %v", step, err)
		}
	}
	a.view.ReplacePlan(next)
	a.followViewPlan()
	if len(a.listStates(a.listHosted())) > 0 {
		t.Errorf("inventory = %v, expected none", a.listStates(a.listHosted()))
	}
}

// P3: a machine was falsely fenced, removed and declared again.
func TestFencedAgentStopsAGrantWhoseIDWasReused(t *testing.T) {
	a := newTestAgent(t)
	next, running := a.view.Plan(), buildState(1, region.PhaseRunning)
	a.ReportState(a.now, running)
	for _, services := range []string{"", fmt.Sprintf("{name: new, machines: [m%d]}", 2-a.config.Machine)} {
		successor := plan.NewSuccessor(next, 1)
		successor.ReclaimRows(2, func(id region.InstanceID) bool { return id == running.Instance })
		successor.Declare(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: ["+services+"]"), true)
		var err error
		if next, err = successor.Build(); err != nil {
			t.Fatal(err)
		}
	}
	a.view.ReplacePlan(next)
	a.followViewPlan()
	a.registration, a.assignment = 0, &protocol.Assignment{IsFenced: true}
	if actual := a.takeStops(a.now); !slices.Equal(actual, []region.Grant{running.Grant}) || len(a.takeStops(a.now)) > 0 {
		t.Errorf("stops = %v, expected %v, once", actual, running.Grant)
	}
}

// P3: only its probe shows that what a oneshot has set up was retired.
func TestCompletedOneshotWithAProbeIsObservedInStandby(t *testing.T) {
	for _, hasProbe := range []bool{false, true} {
		a := newTestAgent(t)
		a.view.Plan().GetService(app).HasExecProbe = hasProbe
		a.ReportState(a.now, buildState(1, region.PhaseCompleted))
		a.activateInStandby(a.view.Plan())
		if actual := slices.Contains(a.observed, app); actual != hasProbe {
			t.Errorf("with hasProbe %t, the instance is observed: %t", hasProbe, actual)
		}
	}
}

// P5: a probe reports only changes, so nothing would restore the observation.
func TestLateReturnOfAGrantKeepsTheObservation(t *testing.T) {
	a, observed := newTestAgent(t), buildState(1, region.PhaseObserved)
	a.ReportState(a.now, buildState(1, region.PhaseReturned))
	a.activateInStandby(a.view.Plan())
	a.ReportState(a.now, observed)
	a.ReportState(a.now, buildState(1, region.PhaseReturned))
	if actual := a.listStates(a.unreported); !slices.Equal(actual, []region.InstanceState{observed}) {
		t.Errorf("unreported states = %v, expected %v", actual, observed)
	}
}
