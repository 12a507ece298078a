package ledger

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/bytediff"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// restart replaces the state by its snapshot, as a node would that has only the plan of lumen init.
func (l testLedger) restart(initial *plan.Plan) {
	l.t.Helper()
	encoded := l.CaptureSnapshot().Encode()
	restored, err := RestoreState(initial, encoded)
	if err != nil || !bytes.Equal(restored.CaptureSnapshot().Encode(), encoded) || !slices.Equal(restored.usage.draw, l.usage.draw) {
		l.t.Fatalf("the restored state differs; error: %v", err)
	}
	*l.State = *restored
}

// stagePlan sends the successor in two chunks, with a restart between them.
func (l testLedger) stagePlan(change func(*plan.Successor)) PlanActivation {
	l.t.Helper()
	successor := plan.NewSuccessor(l.plan, uint64(l.index))
	l.NoteProcesses(successor)
	change(successor)
	next, err := successor.Build()
	if err != nil {
		l.t.Fatal(err)
	}
	staged := plan.Bundle{Revision: next.Revision, Plan: next.Encode()}
	if applied := l.AppliedPlan(); applied != nil {
		staged = staged.ReplacePlan(bytediff.Compute(applied.GetBundle().Plan, staged.Plan))
	}
	bundle := staged.Encode()
	l.applyBatch(Batch{PlanChunk: &PlanChunk{next.Revision, len(bundle), 0, bundle[:10]}})
	l.restart(l.plan)
	l.applyBatch(Batch{PlanChunk: &PlanChunk{next.Revision, len(bundle), 10, bundle[10:]}})
	return PlanActivation{Revision: next.Revision, Event: Event{Action: "apply"}}
}

func (l testLedger) stageManifest(body string) PlanActivation {
	return l.stagePlan(func(successor *plan.Successor) { successor.Declare(regiontest.CompilePlan(l.t, body), true) })
}

// expectActivation expects a refusal that contains expectedText, or success if that is empty.
func (l testLedger) expectActivation(activation PlanActivation, expectedText string) {
	l.t.Helper()
	changes := l.applyBatch(Batch{PlanActivation: &activation})
	if changes.PlanChanged != (expectedText == "") || !changes.PlanChanged && !strings.Contains(changes.PlanRefusal.Error(), expectedText) {
		l.t.Fatalf("the activation was refused with %v, expected %q", changes.PlanRefusal, expectedText)
	}
	if changes.PlanChanged {
		l.restart(nil)
	}
}

func (l testLedger) applyServices(services string) {
	l.t.Helper()
	l.expectActivation(l.stageManifest(regiontest.TwoMachines+"services: ["+services+"]"), "")
}

// P2
func TestOpenGrantKeepsItsWattsAndDomainThroughPlanChanges(t *testing.T) {
	const first = `
domains: [{name: a, budget_watts: 100}, {name: b, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: a}]
services: [{name: db, machines: [m1, m1], start_watts: 10, run_watts: 4}]`
	l := newRunningLedger(t, first)
	l.expectWave("db/0")
	second := strings.NewReplacer("domain: a", "domain: b", "start_watts: 10, run_watts: 4", "start_watts: 30").Replace(first)
	l.expectActivation(l.stageManifest(second), "")
	l.expectWave("db/1")
	l.expectActivation(l.stageManifest(strings.Replace(first, "[m1, m1]", "[m1]", 1)), "")
	l.expectDraw(0, 10)
	l.expectDraw(1, 30)
	l.reportPhase("db/0", region.PhaseRunning)
	l.expectDraw(0, 4)
	l.registerAgent(m1, "second")
	l.expectDraw(0, 0)
	l.expectDraw(1, 0)
}

// P1, P5
func TestRemovedInstanceHasNoRecordAndHoldsItsPortUntilItIsStopped(t *testing.T) {
	const former, renamed = "{name: old, machines: [m1], port: 80, run_watts: 1}", "{name: new, machines: [m1], port: 80}"
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+former+"]")
	l.startInstance("old/0")
	exit := l.buildReport("old/0", region.PhaseExited)
	l.applyServices(renamed)
	l.expectWave("new/0", ReasonPortHeld)
	if l.ready.CountRecorded(0) != 0 || len(l.ListStops(m1)) != 0 {
		t.Fatalf("the removed service has %d records and the stops %v, expected none", l.ready.CountRecorded(0), l.ListStops(m1))
	}
	l.applyServices(former)
	if !l.ready.IsServiceReady(0) {
		t.Fatal("the instance is declared again and still runs, but is not ready")
	}

	activation := l.stageManifest(regiontest.TwoMachines + "services: [" + renamed + "]")
	activation.StopsRemoved = true
	l.expectActivation(activation, "")
	if len(l.ListStops(m1)) != 1 {
		t.Fatalf("stops = %v, expected old/0", l.ListStops(m1))
	}
	l.applyBatch(Batch{Reports: []Report{exit}})
	l.expectWave("new/0")
	if changes := l.applyBatch(Batch{Wave: Wave{l.generation, []region.InstanceID{0}}}); len(changes.Rejected) != 1 {
		t.Error("the removed instance was granted again")
	}
}

// P3
func TestActivationRefusesToMoveAnInstanceThatMayRun(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	initial, move := l.plan, func(successor *plan.Successor) { successor.Move(0, m2, 0) }
	activation := l.stagePlan(move)
	l.expectWave("db/0")
	l.expectActivation(activation, "lumen stop db/0")
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.expectActivation(l.stagePlan(move), "lumen fence m1")
	l.submitControl(ActionFence, "m1")
	l.expectActivation(l.stagePlan(move), "")
	l.startInstance("db/0")
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Restore(initial) }), "open grant on m2")
	l.expectActivation(l.stageManifest(regiontest.TwoMachines+"services: [{name: db, type: external, machines: [m1]}]"), "type of service db")
}

func TestActivationIsACompareAndSwapWithinOneTerm(t *testing.T) {
	const body = regiontest.TwoMachines + "services: [{name: db, machines: [m1]}]"
	l := newRunningLedger(t, body)
	replaced, orphaned := l.stageManifest(body), l.stageManifest(body)
	l.expectActivation(replaced, "not staged")
	l.applyBatch(Batch{TermStart: TermStartWarm})
	l.expectActivation(orphaned, "not staged")
	for range maxRetainedBundles + 1 {
		activation := l.stageManifest(body)
		l.expectActivation(activation, "")
		l.expectActivation(activation, "not staged")
	}
	if versions := l.ListPlanVersions(); len(versions) != maxRetainedBundles+1 || versions[0].Bundle != nil || versions[1].Bundle == nil {
		t.Errorf("%d versions, expected %d, of which only the first has lost its bundle", len(versions), maxRetainedBundles+1)
	}
}

func TestPlanChangeKeepsWhatOperatorsHaveOrdered(t *testing.T) {
	const services = `{name: log, machines: [m1]}, {name: web, machines: [m1], depends_on: [{service: log, kind: soft}]}, {name: held, machines: [m1]}`
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+services+"]")
	l.submitControl(ActionWaive, "web")
	l.submitControl(ActionStop, "held")
	l.submitControl(ActionPause, "region")
	l.expectControl(NewBudgetControl(0, 500*region.Watt), true)
	l.applyServices("{name: api, machines: [m2], depends_on: [{service: log, kind: soft}]}, " + strings.TrimSuffix(services, "]}") + ", m2]}")
	l.expectWave("web/0", ReasonPaused)
	l.submitControl(ActionResume, "region")
	l.expectWave("web/0 api/0 held/0 held/1", ReasonDependency, ReasonHeld, ReasonHeld)
	if budget := l.GetBudget(0); budget != 500*region.Watt || len(l.Events()) != 6 {
		t.Errorf("the budget is %v with %d events, expected 500 with 6", budget, len(l.Events()))
	}
	l.expectActivation(l.stageManifest(strings.Replace(regiontest.TwoMachines, "1000", "800", 1)+"services: []"), "")
	if l.GetBudget(0) != 800*region.Watt {
		t.Errorf("the budget is %v, expected the manifest's new 800", l.GetBudget(0))
	}
}

func TestNewCommandClearsFailedAttempts(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1], max_attempts: 1}]")
	l.expectWave("db/0")
	l.reportPhase("db/0", region.PhaseExited)
	l.expectActivation(l.stagePlan(func(*plan.Successor) {}), "")
	l.expectWave("db/0", ReasonMaxAttempts)
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.NoteLaunchChange(0) }), "")
	l.expectWave("db/0")
}

func TestDifferenceFromAnotherPlanIsRefused(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: []")
	l.applyServices("")
	other, revision := make([]byte, 100), plan.Revision{ChangeCount: 2}
	bundle := plan.Bundle{Revision: revision}.ReplacePlan(bytediff.Compute(other, other)).Encode()
	l.applyBatch(Batch{PlanChunk: &PlanChunk{revision, len(bundle), 0, bundle}})
	l.expectActivation(PlanActivation{Revision: revision}, bytediff.ErrMismatch.Error())
}

// P5
func TestMachineWithANewAddressIsSuspendedUntilItIsHeardUnderThatPlan(t *testing.T) {
	const body = regiontest.TwoMachines + "services: [{name: a, machines: [m1, m2]}]"
	l := newRunningLedger(t, body)
	l.startInstance("a/0")
	l.startInstance("a/1")
	l.expectActivation(l.stageManifest(strings.Replace(body, "127.1.0.1", "127.1.0.9", 1)), "")
	activationIndex := l.index
	for offset, expected := range []int{1, 2} {
		l.confirmMachine(0, activationIndex-1+region.LedgerIndex(offset))
		if actual := l.ReadySet().CountReady(0); actual != expected {
			t.Errorf("%d instances are listed, expected %d", actual, expected)
		}
	}
}
