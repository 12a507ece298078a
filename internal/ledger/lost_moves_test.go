package ledger

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const threeMachines = regiontest.TwoMachines + "  - {name: m3, address: 127.1.0.3, domain: site}\n"

// newLedgerWithLostMove returns a recovered ledger in which only m1 has registered, and a lost version that moves db/0 from there to m3.
func newLedgerWithLostMove(t *testing.T) (testLedger, *plan.Plan) {
	l := newRunningLedger(t, threeMachines+"services: [{name: db, machines: [m1]}, {name: web, machines: [m1], replace: always}]")
	successor := plan.NewSuccessor(l.plan, 1)
	successor.Move(0, 2, 0)
	lost, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	snapshot := NewRecoverySnapshot(l.plan, 1, l.budgets)
	snapshot.NoteSourceCount(1, 3)
	l.startRecoveredLedger(snapshot)
	l.applyBatch(Batch{Suspensions: []region.MachineID{m2, 2}})
	l.rebootFirstMachine("first")
	return l, lost
}

func (l testLedger) rebootFirstMachine(bootID region.BootID) {
	l.registerAgent(m1, bootID)
	l.confirmMachine(m1, l.index)
	l.applyBatch(Batch{Watermark: l.index})
}

// P3
func TestInstanceWithDataWaitsForHalfOfTheMachinesAfterARecovery(t *testing.T) {
	l, _ := newLedgerWithLostMove(t)
	l.expectWave("db/0", ReasonReplaced)
	l.expectWave("web/0")
	l.submitControl(ActionFence, "m2")
	l.expectWave("db/0")
}

func TestKnownLostMoveIsUnnoticedWhileNoHolderOfItsPlanAnswers(t *testing.T) {
	l, _ := newLedgerWithLostMove(t)
	l.registerAgent(m2, "first") // it was off during the move too
	l.confirmMachine(m2, l.index)
	testsupport.ExpectKnownIssue(t, l.CheckStart(0).Reason == ReasonNone, "db/0 can start on m1 while m3 may run it")
}

// P3
func TestInstanceOfALostMoveIsStoppedOnceAndStaysHeld(t *testing.T) {
	l, lost := newLedgerWithLostMove(t)
	l.submitControl(ActionFence, "m2")
	l.startInstance("db/0")
	controls, err := l.BuildLostMoveControls(lost)
	if err != nil || len(controls) != 1 || !l.IsLostRevision(lost.Revision) || l.IsLostRevision(l.plan.Revision) {
		t.Fatalf("BuildLostMoveControls() = %v, %v; expected one control, and that only its version is lost", controls, err)
	}
	l.applyBatch(Batch{Controls: controls})
	if stops := l.ListStops(m1); len(stops) != 1 {
		t.Errorf("ListStops(m1) = %v, expected db/0", stops)
	}
	l.rebootFirstMachine("second")
	l.expectWave("db/0", ReasonHeld)
	l.submitControl(ActionStart, "db/0")
	l.applyBatch(Batch{Controls: controls})
	l.raiseGeneration()
	l.expectWave("db/0")

	l.submitControl(ActionFence, "m3")
	if controls, err := l.BuildLostMoveControls(lost); err != nil || len(controls) > 0 {
		t.Errorf("BuildLostMoveControls() = %v, %v; expected none once the destination is fenced", controls, err)
	}
}

func TestIncomparableLostPlanGivesOneWarning(t *testing.T) {
	formatManifest := func(instances string) string {
		return regiontest.TwoMachines + "services: [{name: db, machines: [" + instances + "]}]"
	}
	// The second row has its own directory in the recovered plan, and that of the first in the lost one.
	successor := plan.NewSuccessor(regiontest.CompilePlan(t, formatManifest("{machine: m1, port: 80}")).WithoutUIDs(), 1)
	successor.KeepLegacyFormat()
	successor.Declare(regiontest.CompilePlan(t, formatManifest("{machine: m1, port: 81}")), true)
	lost, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	l := newRunningLedger(t, formatManifest("{machine: m1, port: 80}, {machine: m1, port: 81}"))
	l.plan = l.plan.WithoutUIDs()
	for _, expectedCount := range []int{1, 0} {
		controls, err := l.BuildLostMoveControls(lost)
		if events := l.applyBatch(Batch{Controls: controls}).Events; err == nil || len(events) != expectedCount {
			t.Fatalf("error = %v and events = %+v, expected an error and %d events", err, events, expectedCount)
		}
	}
	l.applyBatch(Batch{Version: Version3, TermStart: TermStartCold})
	if controls, _ := l.BuildLostMoveControls(lost); len(controls) > 0 {
		t.Errorf("controls = %+v beside a node of entry version 3, expected none", controls)
	}
}

func TestLostMoveInStandbyOnlyHoldsItsInstance(t *testing.T) {
	l, lost := newLedgerWithLostMove(t)
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	controls, err := l.BuildLostMoveControls(lost)
	if l.applyBatch(Batch{Controls: controls}); err != nil || !l.IsStandby() || !l.getRecord("db/0").IsHeldAfterDowntime() {
		t.Errorf("standby is %t and db/0 has %+v, expected standby and a hold; error: %v", l.IsStandby(), l.getRecord("db/0"), err)
	}
}

func TestVersionThatARecoveryHasKeptIsNotLost(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	l.applyServices("{name: db, machines: [m2]}")
	earlier := l.plan.Revision
	l.applyServices("{name: db, machines: [m1]}")
	l.startRecoveredLedger(NewRecoverySnapshot(l.plan, 1, l.budgets).KeepAppliedPlan(l.AppliedPlan()))
	l.applyServices("{name: db, machines: [m1, m2]}")
	for revision, expected := range map[plan.Revision]bool{{}: false, earlier: false, l.plan.Revision: false, {ChangeCount: 2}: true, {ChangeCount: 4}: true} {
		if parsed, isValid := plan.ParseRevision(revision.String()); !isValid || l.IsLostRevision(parsed) != expected {
			t.Errorf("IsLostRevision(%s) = %t, expected %t", revision, !expected, expected)
		}
	}
}

func TestRepeatedManifestInheritsNoHoldFromItsLostMove(t *testing.T) {
	l, lost := newLedgerWithLostMove(t)
	controls, err := l.BuildLostMoveControls(lost)
	if err != nil {
		t.Fatal(err)
	}
	l.applyBatch(Batch{Controls: controls})
	l.expectActivation(l.stageManifest(threeMachines+"services: [{name: db, machines: [m3]}]"), "")
	if record := l.getRecord("db/0"); record.HasGrantHold() {
		t.Errorf("db/0 has the hold %b on m3, expected none", record.Hold)
	}
}

func TestWaitForHalfOfTheMachinesEndsOnce(t *testing.T) {
	l, _ := newLedgerWithLostMove(t)
	l.submitControl(ActionFence, "m2")
	header, _, _ := strings.Cut(threeMachines, "  - {name: m1")
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) {
		successor.Declare(regiontest.CompilePlan(t, header+"  - {name: m3, address: 127.1.0.3, domain: site}\nservices: [{name: db, machines: [m3]}]"), true)
		successor.RevokeMachines(l.IsMachineIdle, l.MayBeOn)
	}), "")
	if l.unrevokedCount != 1 || l.MayLackPlanVersions() {
		t.Errorf("MayLackPlanVersions() = %t with %d machines, expected false with 1", l.MayLackPlanVersions(), l.unrevokedCount)
	}
}

// P3
func TestWaitForHalfOfTheMachinesOutlastsASecondRecovery(t *testing.T) {
	l, _ := newLedgerWithLostMove(t)
	snapshot := NewRecoverySnapshot(l.plan, 2, l.budgets).KeepRecords(l.plan, l.State)
	snapshot.NoteSourceCount(3, 3)
	if l.startRecoveredLedger(snapshot); !l.MayLackPlanVersions() {
		t.Error("MayLackPlanVersions() = false, although only one of three machines had registered")
	}
}
