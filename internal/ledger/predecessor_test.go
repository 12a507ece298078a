package ledger

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// changeServices is lumen apply. It expects a refusal that contains expectedText, or success if that is empty.
func (l testLedger) changeServices(services string, stopsRemoved bool, expectedText string) {
	l.t.Helper()
	activation := l.stageManifest(regiontest.TwoMachines + "services: [" + services + "]")
	next, err := l.StagedPlan().Decode()
	if err == nil {
		err = l.CheckTakeovers(next, stopsRemoved, false)
	}
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		l.t.Fatalf("CheckTakeovers(%q, %t) = %v, expected %q", services, stopsRemoved, err, expectedText)
	}
	if err == nil {
		activation.StopsRemoved, activation.HoldsTakeovers = stopsRemoved, true
		l.expectActivation(activation, "")
	}
}

func TestD2NormalSchedulerDoesNotStopADaemonOfLumen(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	l.startInstance("db/0")
	l.stageManifest(regiontest.TwoMachines + "services: [{name: db, machines: [m2]}]")
	next, err := l.StagedPlan().Decode()
	if err != nil {
		t.Fatal(err)
	}
	if err := l.CheckTakeovers(next, false, true); err == nil {
		t.Error("CheckTakeovers accepted the move of a running daemon that nothing stops")
	}
}

// P3. The hold outlasts a reboot of the new machine, and a further change.
func TestD2OnlyInstanceWaitsForFenceOfItsSilentMachine(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	l.startInstance("db/0")
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.changeServices("{name: db, machines: [m2]}", false, "--stop-removed")
	l.changeServices("{name: db, machines: [m2]}", true, "")
	l.changeServices("{name: db, machines: [m2], port: 1}", false, "")
	l.registerAgent(m2, "second")
	l.confirmMachine(m2, l.index)
	l.applyBatch(Batch{Watermark: l.index})
	l.expectWave("db/0", ReasonHeld)
	l.submitControl(ActionFence, "m1")
	l.expectWave("db/0")
}

// newLedgerWithReplacement returns a ledger in which db on m1 is fenced, and its replacement has a grant on m2.
func newLedgerWithReplacement(t *testing.T) (testLedger, region.InstanceID) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, replace: after_fence, machines: [m1]}]")
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.submitControl(ActionFence, "m1")
	l.raiseGeneration()
	id := region.NewReplacementID(0, 1)
	l.applyBatch(Batch{Replacements: ReplacementCommands{Creations: []plan.Replacement{{ID: id, Machine: m2}}}})
	l.raiseGeneration()
	l.applyBatch(Batch{Replacements: ReplacementCommands{Grants: []region.InstanceID{id}}, Wave: Wave{Generation: l.generation}})
	return l, id
}

func TestRedeclaredServiceNeedsTheStopOfItsReplacement(t *testing.T) {
	const moved = "{name: db, replace: after_fence, machines: [m2]}"
	for _, intermediate := range []string{"", "{name: db, replace: always, machines: [m2]}"} {
		l, id := newLedgerWithReplacement(t)
		l.changeServices(intermediate, false, "")
		l.changeServices(moved, false, "its replacement may run on m2")
		l.changeServices(moved, true, "")
		if !l.GetInstance(id).IsStopping() {
			t.Errorf("the replacement is %+v, expected a stop order", l.GetInstance(id))
		}
	}
}

func TestNewPlacementOfAReplacedInstanceNeedsTheStopOfItsReplacement(t *testing.T) {
	const moved = "{name: db, replace: after_fence, machines: [m2]}"
	l, id := newLedgerWithReplacement(t)
	l.changeServices(moved, false, "its replacement may run on m2")
	l.changeServices(moved, true, "")
	if !l.GetInstance(id).IsStopping() {
		t.Errorf("the replacement is %+v, expected a stop order", l.GetInstance(id))
	}
}

func TestD2ServiceThatIsDeclaredAgainWaitsForItsOldProcess(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	l.startInstance("db/0")
	l.changeServices("", false, "")
	l.changeServices("{name: db, machines: [m2]}", false, "--stop-removed")
}

func TestD2SurvivorOfScaleDownDoesNotWait(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m2]}]")
	l.startInstance("db/1")
	l.changeServices("{name: db, machines: [m1]}", false, "")
	l.expectWave("db/0")
}

func TestD2InstanceOfTheNormalSchedulerIsNotStartedElsewhere(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1], port: 1}]")
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}, {Action: ActionArm}}})
	l.reportPhase("db/0", region.PhaseObserved)
	l.registerAgent(m2, "second")
	l.changeServices("{name: db, machines: [m2], port: 1}", true, "normal scheduler runs it on m1")
}

func TestD1HoldOutlastsChangeOfPortAndRollback(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1], port: 1}]")
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	l.passTime(2 * DefaultHoldDelay)
	for _, services := range []string{"{name: db, machines: [m1], port: 2}", "{name: db, machines: [m1], port: 1}"} {
		l.changeServices(services, false, "")
		l.expectHolds("db/0")
	}
	l.changeServices("{name: db, machines: [m1], port: 1, replace: always}", false, "")
	l.expectHolds("")
}

func TestHoldFollowsTheLastRowOfItsUID(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [{machine: m1, id: a}], port: 1}]")
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	l.passTime(2 * DefaultHoldDelay)
	l.changeServices("", false, "")
	l.changeServices("{name: db, machines: [{machine: m1, id: a}], port: 2}", false, "")
	l.expectHolds("db/0")
	l.submitControl(ActionStart, "db/0")
	l.changeServices("{name: db, machines: [{machine: m1, id: a}], port: 1}", false, "")
	l.expectHolds("")
}

func TestPlanThatDeclaresThePredecessorAgainEndsTheHold(t *testing.T) {
	for first, second := range map[string]string{"m1": "m2", "{machine: m1, id: a}": "{machine: m2, id: b}"} { // one UID, and two
		l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: ["+first+"]}]")
		l.startInstance("db/0")
		l.changeServices("{name: db, machines: ["+second+"]}", true, "")
		l.changeServices("{name: db, machines: ["+second+", "+first+"]}", false, "")
		if record := l.getRecord("db/0"); record.AwaitsPredecessor() {
			t.Errorf("record of db/0 on %s = %+v, expected no HoldPredecessor", second, record)
		}
	}
}

// P3
func TestMovedInstanceWaitsWhileTheFormerPortMayRun(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m2], port: 1}]")
	l.startInstance("db/0")
	exit := l.buildReport("db/0", region.PhaseExited)
	l.changeServices("{name: db, machines: [m1, m2], port: 2}", true, "")
	if !l.MayRun(regiontest.FindInstance(l.plan, "db/0")) {
		t.Error("MayRun(db/0) = false while its predecessor has an open grant")
	}
	activation := l.stagePlan(func(successor *plan.Successor) { successor.Move(regiontest.FindInstance(l.plan, "db/0"), m2, 3) })
	activation.HoldsTakeovers = true
	l.expectActivation(activation, "")
	l.applyBatch(Batch{})
	l.expectWave("db/0", ReasonHeld)
	l.applyBatch(Batch{Reports: []Report{exit}})
	l.expectWave("db/0")
}

func TestActivationRefusesATakeoverFromAGrantThatOpenedDuringStaging(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	activation := l.stageManifest(regiontest.TwoMachines + "services: [{name: db, machines: [m2]}]")
	activation.HoldsTakeovers = true
	l.expectWave("db/0")
	l.expectActivation(activation, "--stop-removed")
}

func TestMachineIsRenamedOnlyWithoutProcesses(t *testing.T) {
	const body = regiontest.TwoMachines + "services: [{name: db, machines: [m1, m2]}]"
	for _, isRemovedFirst := range []bool{false, true} {
		l := newRunningLedger(t, body)
		l.startInstance("db/0")
		exit := l.buildReport("db/0", region.PhaseExited)
		applyManifest := func(replacer *strings.Replacer, expectedText string) {
			activation := l.stageManifest(replacer.Replace(body))
			activation.HoldsTakeovers, activation.StopsRemoved = true, true
			l.expectActivation(activation, expectedText)
		}
		if isRemovedFirst {
			applyManifest(strings.NewReplacer("m1", "m3", "127.1.0.1", "127.1.0.3"), "")
		}
		applyManifest(strings.NewReplacer("m1", "m3"), "of removed machine m1")
		l.applyBatch(Batch{Reports: []Report{exit}})
		applyManifest(strings.NewReplacer("m1", "m3"), "")
	}
}

// P3
func TestRollbackAcrossAPortChangeAndAMoveNeedsAClosedGrant(t *testing.T) {
	const machines = regiontest.TwoMachines + "  - {name: m3, address: 127.1.0.3, domain: site}\n"
	for _, test := range []struct {
		wasMoved, isMoved bool
		expectedText      string
	}{
		{false, true, "db/0 has an open grant on m3"},
		{true, false, "db/0 has an open grant on m1"},
		{false, false, ""},
	} {
		l := newRunningLedger(t, machines+"services: [{name: db, machines: [m1, m2], port: 1}]")
		moveInstance := func(isMoved bool) {
			if id := regiontest.FindInstance(l.plan, "db/0"); isMoved {
				l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Move(id, 2, l.plan.Instances[id].Port) }), "")
			}
		}
		moveInstance(test.wasMoved)
		earlier := l.plan
		declared := regiontest.CompilePlan(t, machines+"services: [{name: db, machines: [m1, m2], port: 2}]")
		l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Declare(declared, false) }), "")
		moveInstance(test.isMoved)
		l.startInstance("db/0")
		exit := l.buildReport("db/0", region.PhaseExited)
		restorePlan := func(expectedText string) {
			activation := l.stagePlan(func(successor *plan.Successor) { successor.Restore(earlier) })
			activation.HoldsTakeovers, activation.StopsRemoved = true, true
			l.expectActivation(activation, expectedText)
		}
		restorePlan(test.expectedText)
		if test.expectedText != "" {
			l.submitControl(ActionStop, "db/0")
		}
		l.applyBatch(Batch{Reports: []Report{exit}})
		later := l.plan
		restorePlan("")
		l.expectStopHolds("") // a move ends the stop that it requires
		earlier = later
		restorePlan("")
		l.expectStopHolds("")
	}
}

// The rollback adds a row for the origin of the move, of which the ledger has no record yet.
func TestRollbackThatAddsARowOnAnUnaccountedMachineIsRefused(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Move(0, m2, 0) }), "")
	earlier := l.plan
	for _, services := range []string{"{name: db, machines: [m2]}", "", "{name: web, machines: [m2]}"} {
		l.applyWithReuse(regiontest.TwoMachines + "services: [" + services + "]")
	}
	l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
	activation := l.stagePlan(func(successor *plan.Successor) { successor.Restore(earlier) })
	activation.HoldsTakeovers = true
	l.expectActivation(activation, "may still run at its old one on m1")
}

// P3
func TestOnlyInstanceWaitsForSeveralFormerOnes(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m1]}]")
	l.startInstance("db/1")
	exit := l.buildReport("db/1", region.PhaseExited)
	l.changeServices("{name: db, machines: [m2]}", false, "--stop-removed")
	l.changeServices("{name: db, machines: [m2]}", true, "")
	l.expectWave("db/0", ReasonHeld)
	l.applyBatch(Batch{Reports: []Report{exit}})
	l.expectWave("db/0")

	l = newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m1], replace: always}]")
	l.startInstance("db/1")
	l.changeServices("{name: db, machines: [m2], replace: always}", false, "")
}

func TestHoldOutlastsTheRenameOfItsMachine(t *testing.T) {
	const body = regiontest.TwoMachines + "services: [{name: db, machines: [m1, m2], port: 1}]"
	for _, test := range []struct {
		replacements  []string
		expectedHolds string
	}{
		{[]string{"m1", "m3"}, "db/0"},
		{[]string{"m1", "m3", "port: 1", "port: 2"}, "db/0"},
		{[]string{"m1", "m3", "127.1.0.1", "127.1.0.3"}, ""},
	} {
		l := newRunningLedger(t, body)
		l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
		l.reportPhase("db/1", region.PhaseObserved)
		l.passTime(2 * DefaultHoldDelay)
		l.expectHolds("db/0")
		activation := l.stageManifest(strings.NewReplacer(test.replacements...).Replace(body))
		activation.HoldsTakeovers = true
		l.expectActivation(activation, "")
		l.expectHolds(test.expectedHolds)
	}
}

func TestRenameOfAMachineHoldsNoSibling(t *testing.T) {
	const body = regiontest.TwoMachines + "services: [{name: db, machines: [m1, m1], probe: {exec: [check, $LUMEN_INDEX]}}]"
	l := newRunningLedger(t, body)
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	l.reportPhase("db/0", region.PhaseObserved)
	l.passTime(2 * DefaultHoldDelay)
	l.expectHolds("db/1")
	l.reportPhase("db/0", region.PhaseExited)
	activation := l.stageManifest(strings.ReplaceAll(body, "m1", "m3"))
	activation.HoldsTakeovers = true
	l.expectActivation(activation, "")
	l.expectHolds("db/1")
}

func TestRenameOfARunningMachineIsRefusedForItsAddress(t *testing.T) {
	const services = "services: [{name: db, machines: [m1, m2]}]"
	l := newRunningLedger(t, regiontest.TwoMachines+services)
	l.startInstance("db/0")
	activation := l.stageManifest(strings.ReplaceAll(regiontest.TwoMachines+services, "m1", "m3"))
	activation.HoldsTakeovers = true
	l.expectActivation(activation, "gets the address")
}
