package ledger

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const preparedRegion = `
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: 2}, {name: m2, address: 127.1.0.2, domain: site}]
services:
- {name: disk, machines: [m1, m2], start_watts: 0}
- {name: auth, machines: [m2], start_watts: 0}
- {name: db, machines: [m1, m1, m1, m2, m2], start_watts: 10, prepare: {watts: 30}, depends_on: [auth, {service: disk, scope: machine}]}`

func newPreparableLedger(t *testing.T) testLedger {
	l := newRunningLedger(t, preparedRegion)
	l.startInstance("disk/0")
	l.startInstance("disk/1")
	return l
}

// expectPreparation proposes one, and requires that the ledger opens it exactly if expected is ReasonNone.
func (l testLedger) expectPreparation(name string, expected Reason) {
	l.t.Helper()
	id := regiontest.FindInstance(l.plan, name)
	actual := l.CheckPreparation(id).Reason
	changes := l.applyBatch(Batch{Wave: Wave{Generation: l.generation}, Preparations: []region.InstanceID{id}})
	if actual != expected || len(changes.Preparations) > 0 != (expected == ReasonNone) {
		l.t.Fatalf("CheckPreparation(%s) = %v and the entry opened %v, expected %v", name, actual, changes.Preparations, expected)
	}
}

func (l testLedger) buildPreparationState(name string, phase region.Phase) region.InstanceState {
	return region.InstanceState{Grant: l.GetPreparationGrant(regiontest.FindInstance(l.plan, name)), Phase: phase}
}

func (l testLedger) reportPreparation(name string, phase region.Phase) {
	report := l.buildReport(name, phase)
	report.Instances[0] = l.buildPreparationState(name, phase)
	l.applyBatch(Batch{Reports: []Report{report}})
}

// P1, P2
func TestPreparationNeedsEveryCheckOfAStartButTheRegionalDependencies(t *testing.T) {
	l := newRunningLedger(t, preparedRegion)
	l.expectPreparation("auth/0", ReasonNotIdle)
	l.expectPreparation("db/0", ReasonLocalDependency)
	l.startInstance("disk/0")
	l.startInstance("disk/1")
	l.submitControl(ActionPause, "region")
	l.expectPreparation("db/0", ReasonPaused)
	l.submitControl(ActionResume, "region")
	l.submitControl(ActionStop, "db/0")
	l.expectPreparation("db/0", ReasonHeld)
	l.submitControl(ActionStart, "db/0")
	if changes := l.applyBatch(Batch{Wave: Wave{Generation: l.generation + 1}, Preparations: l.plan.Services[2].Instances}); len(changes.Preparations) > 0 {
		t.Fatalf("an entry of another generation opened the preparations %v", changes.Preparations)
	}
	l.expectPreparation("db/0", ReasonNone)
	l.expectPreparation("db/1", ReasonNone)
	l.expectPreparation("db/2", ReasonMachineLimit)
	l.expectPreparation("db/3", ReasonNone)
	l.expectPreparation("db/4", ReasonBudget)
	l.restart(l.plan)
	l.applyBatch(Batch{Suspensions: []region.MachineID{m2}})
	l.applyBatch(Batch{Absences: []region.MachineID{m2}})
	l.expectDraw(0, 90)
	l.expectPreparation("db/4", ReasonMachine)
}

// P3
func TestStartWaitsForTheExitOfItsOnlyPreparationOfABoot(t *testing.T) {
	for _, outcome := range []region.Phase{region.PhaseCompleted, region.PhaseExited, region.PhaseReturned} {
		l := newPreparableLedger(t)
		l.expectPreparation("db/0", ReasonNone)
		l.startInstance("auth/0")
		l.expectWave("db/0", ReasonPreparing)
		l.reportPreparation("db/0", outcome)
		l.expectDraw(0, 0)
		l.expectPreparation("db/0", ReasonNotIdle)
		l.expectWave("db/0 db/1")
		if failures := l.getRecord("db/0").Failures; failures != 0 {
			t.Errorf("failures after a preparation that was %v = %d, expected 0", outcome, failures)
		}
		l.reportPhase("db/1", region.PhaseExited)
		l.expectPreparation("db/1", ReasonNotIdle)

		l.registerAgent(m1, "second")
		l.hearAllMachines()
		l.raiseGeneration()
		l.startInstance("disk/0")
		l.expectPreparation("db/0", ReasonNone)
		l.expectPreparation("db/1", ReasonNone)
	}
}

// P2, P3
func TestPreparationFollowsInventoriesFencesAndALostLedger(t *testing.T) {
	l := newPreparableLedger(t)
	l.expectPreparation("db/0", ReasonNone)
	l.expectPreparation("db/1", ReasonNone)
	inventory := []region.InstanceState{l.buildState("disk/0", region.PhaseRunning), l.buildPreparationState("db/0", region.PhaseAdopted)}
	l.registerAgent(m1, "first", inventory...)
	l.expectDraw(0, 30)
	l.expectPreparation("db/1", ReasonNotIdle)

	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.submitControl(ActionFence, "m1")
	l.expectDraw(0, 0)
	l.registerAgent(m1, "first", inventory...)
	l.expectDraw(0, 30)

	l.State = deriveState(l.plan, NewRecoverySnapshot(l.plan, 1, l.budgets).records)
	l.applyBatch(Batch{TermStart: TermStartCold})
	l.expectDraw(0, 150)
	l.registerAgent(m2, "first")
	exited := region.InstanceState{Grant: region.Grant{Instance: regiontest.FindInstance(l.plan, "db/2"), Generation: 1}, Phase: region.PhaseExited}
	l.registerAgent(m1, "first", append(inventory, exited)...)
	l.hearAllMachines()
	l.expectDraw(0, 30)
	l.startInstance("auth/0")
	l.expectWave("db/0", ReasonPreparing)
	l.expectPreparation("db/2", ReasonNotIdle)
}

func TestPreparationDelaysAHandoverAndTheStopOfItsLocalDependency(t *testing.T) {
	l := newRunningLedger(t, strings.Replace(preparedRegion, "start_watts: 10,", "min_ready: 1,", 1))
	for _, name := range []string{"disk/0", "disk/1", "auth/0", "db/3"} {
		l.startInstance(name)
	}
	l.expectPreparation("db/0", ReasonNone)
	l.expectControl(l.buildControl(ActionHandover, "region"), false)
	l.submitControl(ActionStop, "m1")
	l.expectStops("")
	l.reportPreparation("db/0", region.PhaseCompleted)
	l.expectStops("disk/0")
	l.submitControl(ActionHandover, "region")
	l.expectPreparation("db/4", ReasonHandedOver)
	l.submitControl(ActionArm, "region")
	l.expectPreparation("db/4", ReasonHandedOver)
}

// P2, P3
func TestOpenPreparationKeepsItsChargeAndItsMachineThroughPlanChanges(t *testing.T) {
	l := newPreparableLedger(t)
	l.expectPreparation("db/0", ReasonNone)
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Move(regiontest.FindInstance(l.plan, "db/0"), m2, 0) }), "is being prepared")
	l.expectActivation(l.stageManifest(strings.Replace(preparedRegion, "prepare: {watts: 30}, ", "", 1)), "")
	l.expectDraw(0, 30)
	l.reportPreparation("db/0", region.PhaseCompleted)
	l.expectDraw(0, 0)
}

// P3
func TestAddedPrepareSkipsAnInstanceThatHasStarted(t *testing.T) {
	l := newPreparableLedger(t)
	l.expectActivation(l.stageManifest(strings.Replace(preparedRegion, "prepare: {watts: 30}, ", "", 1)), "")
	l.startInstance("auth/0")
	l.startInstance("db/0")
	l.reportPhase("db/0", region.PhaseExitedAfterReady)
	l.expectActivation(l.stageManifest(preparedRegion), "")
	l.expectPreparation("db/0", ReasonNotIdle)
	l.expectPreparation("db/3", ReasonNone)
}
