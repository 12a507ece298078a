package ledger

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// newLedgerWithRemovedHeir returns a ledger whose removed db on port 2 runs in the directory of that on port 1.
func newLedgerWithRemovedHeir(t *testing.T) testLedger {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m2], port: 1}]")
	l.changeServices("{name: db, machines: [m1, m2], port: 2}", false, "")
	l.startInstance("db/0")
	l.changeServices("", false, "")
	return l
}

func TestInstanceWaitsForAnEarlierRemovalInItsDirectory(t *testing.T) {
	l := newLedgerWithRemovedHeir(t)
	l.changeServices("{name: db, machines: [m1, m2], port: 1}", false, "--stop-removed")
	l.changeServices("{name: db, machines: [m1, m2], port: 1}", true, "")
	l.expectWave("db/0", ReasonHeld)
}

func TestTakeoverThatVersion2WouldNotHoldIsRefused(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m2], port: 1}]")
	l.plan = l.plan.WithoutUIDs() // version 2 has no other plans
	stageServices := func(services string) PlanActivation {
		return l.stagePlan(func(successor *plan.Successor) {
			successor.KeepLegacyFormat()
			successor.Declare(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: ["+services+"]"), true)
		})
	}
	l.expectActivation(stageServices("{name: db, machines: [m1, m2], port: 2}"), "")
	l.startInstance("db/0")
	l.expectActivation(stageServices(""), "")
	stageServices("{name: db, machines: [m1, m2], port: 1}")
	next, err := l.StagedPlan().Decode()
	if err != nil {
		t.Fatal(err)
	}
	if err := l.CheckTakeovers(next, true, false); err != nil {
		t.Errorf("CheckTakeovers() = %v under the latest version, which sets a hold", err)
	}
	l.version = Version2
	if err := l.CheckTakeovers(next, true, false); err == nil || !strings.Contains(err.Error(), "finish the upgrade") {
		t.Errorf("CheckTakeovers() = %v, expected the refusal of a takeover for which version 2 sets no hold", err)
	}
}

func TestActivationKeepsTheDirectoryOfAnOpenGrant(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m2], port: 1}]")
	l.startInstance("db/0")
	l.applyServices("")
	l.applyServices("{name: db, machines: [m1, m2], port: 2}")
	l.applyServices("{name: db, machines: [m1, m2], port: 1}")
	if id := regiontest.FindInstance(l.plan, "db/0"); !l.hasOpenGrant(id) || l.plan.GetUID(id) != (region.InstanceUID{}) {
		t.Errorf("db/0 has UID %s and the record %+v, expected u0-0 and its open grant", l.plan.GetUID(id), l.GetInstance(id))
	}
}

func TestPortChangeDoesNotRepeatAPreparation(t *testing.T) {
	const service = "{name: db, machines: [m1], prepare: {command: [x]}, port: "
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+service+"1}]")
	l.startInstance("db/0")
	l.changeServices(service+"2}", true, "")
	if actual := l.GetPreparation(1); actual != PreparationSkipped {
		t.Errorf("GetPreparation(1) = %v, expected PreparationSkipped", actual)
	}
}

func newLedgerWithCompletion(t *testing.T) testLedger {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: job, type: oneshot, machines: [m1], port: 1}]")
	l.expectWave("job/0")
	l.reportPhase("job/0", region.PhaseCompleted)
	return l
}

func TestPortChangeKeepsACompletion(t *testing.T) {
	l := newLedgerWithCompletion(t)
	for _, port := range []string{"2", "1"} {
		l.changeServices("{name: job, type: oneshot, machines: [m1], port: "+port+"}", false, "")
		if actual := l.getRecord("job/0").Phase; actual != region.PhaseCompleted {
			t.Errorf("phase on port %s = %v, expected completed", port, actual)
		}
	}
}

func TestStopPermitsAnotherTypeForACompletedOneshot(t *testing.T) {
	const daemon = regiontest.TwoMachines + "services: [{name: job, machines: [m1], port: 1}]"
	l := newLedgerWithCompletion(t)
	completion := region.InstanceState{Grant: region.Grant{Generation: l.getRecord("job/0").Generation}, Phase: region.PhaseCompleted}
	l.expectActivation(l.stageManifest(daemon), "lumen stop service/job")
	l.submitControl(ActionStop, "service/job")
	l.expectActivation(l.stageManifest(daemon), "")
	machine := l.GetMachine(m1)
	l.applyBatch(Batch{Registrations: []Registration{
		{Machine: m1, Previous: machine.Registration, BootID: machine.BootID, Nonce: machine.Nonce + 1, Inventory: []region.InstanceState{completion}},
	}})
	if actual := l.getRecord("job/0").Phase; actual != region.PhaseIdle {
		t.Errorf("phase of the daemon = %v, expected idle", actual)
	}
}

func TestCompletionAfterAPortChangePassesOn(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: job, type: oneshot, machines: [m1], port: 1}]")
	l.expectWave("job/0")
	completion := l.buildReport("job/0", region.PhaseCompleted)
	l.changeServices("{name: job, type: oneshot, machines: [m1], port: 2}", true, "")
	l.applyBatch(Batch{Reports: []Report{completion}})
	l.expectPhase("job/0", region.PhaseCompleted)
}

func TestStopFollowsTheDataDirectory(t *testing.T) {
	const body = regiontest.TwoMachines + "services: [{name: db, machines: [m1, m1]}]"
	l := newRunningLedger(t, body)
	changePorts := func(first, second uint16) {
		declared := regiontest.CompilePlan(t, body)
		declared.Instances[0].Port, declared.Instances[1].Port = first, second
		l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Declare(declared, true) }), "")
	}
	changePorts(1, 2)
	changePorts(3, 4)
	l.submitControl(ActionStop, "db/0")
	changePorts(2, 1)
	l.expectStopHolds("db/1")
	l.applyServices("")
	changePorts(3, 4)
	l.expectStopHolds("db/0")
}

func TestMoveBackAtAnotherPortEndsTheStopOfItsDirectory(t *testing.T) {
	const moved = "{name: db, machines: [m1], port: 2}"
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1], port: 1}]")
	l.submitControl(ActionStop, "db/0")
	l.applyServices("{name: db, machines: [m2], port: 2}")
	l.submitControl(ActionStart, "db/0")
	l.submitControl(ActionStop, "db/0")
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Move(1, m1, 2) }), "")
	l.expectStopHolds("")
	for _, services := range []string{moved, "", moved} {
		l.applyServices(services)
	}
	l.expectStopHolds("")
}

func TestRowOfAStoppedInstanceIsNotReused(t *testing.T) {
	const first = regiontest.TwoMachines + "services: [{name: db, machines: [m1]}, {name: web, machines: [m1]}]"
	l := newRunningLedger(t, first)
	l.submitControl(ActionStop, "db")
	l.applyWithReuse(regiontest.TwoMachines + "services: [{name: web, machines: [m1]}]")
	l.applyWithReuse(regiontest.TwoMachines + "services: [{name: web, machines: [m1, m2]}]")
	l.applyWithReuse(first)
	l.expectStopHolds("db/0")
}
