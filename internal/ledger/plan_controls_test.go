package ledger

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// formatMachines returns a manifest with one instance of db on each of machineCount machines.
func formatMachines(machineCount int) string {
	body, names := "domains: [{name: site, budget_watts: 1000}]\nmachines:\n", []string{}
	for number := 1; number <= machineCount; number++ {
		body += fmt.Sprintf("  - {name: m%d, address: 127.1.0.%[1]d, domain: site}\n", number)
		names = append(names, fmt.Sprint("m", number))
	}
	return body + "services: [{name: db, start_watts: 10, run_watts: 1, machines: [" + strings.Join(names, ", ") + "]}]"
}

func TestStopProceedsOnceAPlanDropsTheEdgeThatDelayedIt(t *testing.T) {
	l := newServingChain(t)
	l.submitControl(ActionStop, "api")
	l.expectStops("web/0")
	l.expectActivation(l.stageManifest(strings.Replace(serviceChain, "depends_on: [api], ", "", 1)), "")
	l.expectStops("api/0 web/0")
}

func TestStopOfRegionHoldsFirstInstanceOfADomain(t *testing.T) {
	const body = `
domains: [{name: site, budget_watts: 1000}, {name: rack, parent: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: rack}]
services:
  - {name: db, machines: [m1]}
`
	l := newRunningLedger(t, body)
	l.submitControl(ActionStop, "region")
	l.expectActivation(l.stageManifest(body+"  - {name: web, machines: [m2]}"), "")
	l.expectWave("web/0", ReasonHeld)
}

func TestMoveEndsTheStopOfTheOnlyInstanceOfADomain(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	l.submitControl(ActionStop, "db/0")
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Move(0, m2, 0) }), "")
	l.expectWave("db/0")
}

// P3
func TestMoveIsRefusedFromRebootedMachineThatIsNotAtTheGate(t *testing.T) {
	l := newServingChain(t)
	l.submitControl(ActionHandover, "region")
	l.submitControl(ActionArm, "region")
	l.registerAgent(m1, "second")
	l.hearAllMachines()
	l.reportPhase("db/0", region.PhaseObserved)
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) { successor.Move(0, m2, 0) }), "normal scheduler")
}

// P2, P3
func TestMachineAddedInStandbyIsChargedAndNeedsTheGate(t *testing.T) {
	l := newRunningLedger(t, formatMachines(1))
	l.expectControl(Control{Action: ActionHandover, IsForced: true}, true)
	l.expectActivation(l.stageManifest(formatMachines(2)), "")
	l.submitControl(ActionArm, "region")
	l.registerAgent(m2, "first")
	l.hearAllMachines()
	l.expectWave("db/1", ReasonHandedOver)
	l.expectDraw(0, 2)
}

func TestRemovedMachinesDoNotCountTowardAnOutage(t *testing.T) {
	l := newRunningLedger(t, formatMachines(6))
	l.expectControl(Control{Action: ActionHandover, IsForced: true}, true)
	l.expectActivation(l.stageManifest(formatMachines(4)), "")
	l.applyBatch(Batch{Suspensions: []region.MachineID{4, 5}})
	l.registerAgent(m1, "second")
	if l.IsOutageSuspected() {
		t.Error("IsOutageSuspected() = true after 1 of 4 declared machines rebooted")
	}
	l.registerAgent(m2, "second")
	l.restart(nil)
	if !l.IsOutageSuspected() {
		t.Error("IsOutageSuspected() = false in a restored state after 2 of 4 declared machines rebooted")
	}
}

func TestRecoveryDoesNotChargeARevokedMachine(t *testing.T) {
	l := newRunningLedger(t, formatMachines(2))
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) {
		successor.Declare(regiontest.CompilePlan(t, formatMachines(1)), true)
		successor.RevokeMachines(l.IsMachineIdle, l.MayBeOn)
	}), "")
	l.State = deriveState(l.plan, NewRecoverySnapshot(l.plan, 1, l.budgets).records)
	l.expectDraw(0, 10)
}

// P2
func TestRemovedMachineKeepsItsIdleWattsUntilItIsRevoked(t *testing.T) {
	l := newRunningLedger(t, strings.Replace(formatMachines(2), "name: m2,", "name: m2, idle_watts: 500,", 1))
	l.startInstance("db/1")
	exit := l.buildReport("db/1", region.PhaseExited)
	l.applyWithReuse(formatMachines(1))
	l.expectDraw(0, 501)
	l.applyBatch(Batch{Reports: []Report{exit}, Suspensions: []region.MachineID{m2}})
	l.submitControl(ActionStayOff, "m2")
	l.applyWithReuse(formatMachines(1))
	l.expectDraw(0, 0)
	if !l.plan.IsRevoked(m2) || l.plan.Machines[m2].IdleWatts != 0 {
		t.Errorf("m2 is %+v after stay-off and a plan change, expected it revoked and without idle_watts", l.plan.Machines[m2])
	}
}

// AP16, G5
func TestReplacedLiveMachinesLeaveNoWattsOrRows(t *testing.T) {
	formatVersion := func(version int) string {
		return fmt.Sprintf(`domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: node%d, address: 127.1.1.%[1]d, domain: site, idle_watts: 500}]
services: [{name: db, machines: [m1]}]`, version)
	}
	for name, freeWatts := range map[string]func(testLedger, string){
		"an operator": func(l testLedger, machine string) { l.submitControl(ActionStayOff, machine) },
		"a sync":      func(l testLedger, _ string) { l.applyBatch(Batch{SyncUpdates: []SyncUpdate{{FreesIdleWatts: true}}}) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, formatVersion(1))
			for version := 2; version < 10; version++ {
				l.applyWithReuse(formatVersion(version))
				for id, machine := range l.plan.Machines {
					if machine.IsRemoved && !machine.IsRevoked {
						l.suspendMachines(0, region.MachineID(id))
						freeWatts(l, machine.Name)
					}
				}
			}
			l.expectDraw(0, 500)
			if name := l.plan.Machines[m2].Name; name == "node1" {
				t.Errorf("the row of %s was never reused", name)
			}
		})
	}
}

// P2
func TestRemovedMachineKeepsItsIdleWattsWhileItIsOn(t *testing.T) {
	l := newRunningLedger(t, strings.Replace(formatMachines(2), "name: m2,", "name: m2, idle_watts: 500,", 1))
	l.applyWithReuse(formatMachines(1))
	l.expectDraw(0, 500)
	l.suspendMachines(0, m2)
	l.applyWithReuse(formatMachines(1))
	l.expectDraw(0, 500) // it may only be cut off
	l.submitControl(ActionStayOff, "m2")
	l.expectDraw(0, 0)
	l.rebootMachines(m2)
	l.expectDraw(0, 500)
}

func TestRenamedMachineIsChargedOnce(t *testing.T) {
	body := strings.Replace(formatMachines(2), "name: m2,", "name: m2, idle_watts: 500,", 1)
	l := newRunningLedger(t, body)
	l.applyWithReuse(strings.ReplaceAll(body, "m2", "renamed"))
	l.expectDraw(0, 500)
}

func TestReplacementAvoidsThePortOfARemovedInstance(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: web, replace: always, port: 80, machines: [m1, m2]}]")
	l.startInstance("web/1")
	exit := l.buildReport("web/1", region.PhaseExited)
	l.applyServices("{name: web, replace: always, port: 80, machines: [m1]}")
	canHostBefore := l.CanHost(m2, 0)
	l.applyBatch(Batch{Reports: []Report{exit}})
	if canHostBefore || !l.CanHost(m2, 0) {
		t.Errorf("CanHost = %t and then %t, expected true only after the exit of the removed instance", canHostBefore, l.CanHost(m2, 0))
	}
}

func TestUpgradeKeepsTheStopOfAMachineUntilItsNextBoot(t *testing.T) {
	l := newRunningLedger(t, formatMachines(2))
	l.applyBatch(Batch{Version: Version2, Controls: []Control{l.buildControl(ActionStop, "m1")}})
	l.raiseGeneration()
	if !l.IsMachineStopped(m1) || l.IsMachineStopped(m2) {
		t.Errorf("IsMachineStopped = %t for m1 and %t for m2 after the upgrade, expected only m1", l.IsMachineStopped(m1), l.IsMachineStopped(m2))
	}
	l.registerAgent(m1, "first")
	l.expectStopHolds("db/0")
	l.registerAgent(m1, "second")
	l.expectStopHolds("")
	if l.IsMachineStopped(m1) {
		t.Error("IsMachineStopped(m1) = true after its reboot")
	}
}

// P2, P3
func TestSyncReportFreesIdleWattsUntilTheMachineIsHeardOrDeclared(t *testing.T) {
	body := strings.Replace(formatMachines(2), "name: m2,", "name: m2, idle_watts: 500,", 1)
	report := Batch{SyncUpdates: []SyncUpdate{{FreesIdleWatts: true}}}
	for name, test := range map[string]struct {
		continueTest  func(testLedger)
		expectedWatts float64
	}{
		"heard":               {func(l testLedger) { l.hearAllMachines() }, 500},
		"rebooted":            {func(l testLedger) { l.rebootMachines(m2) }, 500},
		"declared":            {func(l testLedger) { l.applyWithReuse(body) }, 500},
		"revoked, declared":   {func(l testLedger) { l.applyWithReuse(formatMachines(1)); l.applyWithReuse(body) }, 500},
		"fenced, declared":    {func(l testLedger) { l.submitControl(ActionFence, "m2"); l.applyWithReuse(body) }, 500},
		"stays off, declared": {func(l testLedger) { l.submitControl(ActionStayOff, "m2"); l.applyWithReuse(body) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, body)
			l.applyWithReuse(formatMachines(1))
			l.applyBatch(report)
			l.expectDraw(0, 500)
			l.suspendMachines(0, m2)
			l.applyBatch(Batch{SyncUpdates: []SyncUpdate{{}}})
			l.expectDraw(0, 500)
			l.applyBatch(report)
			l.restart(l.plan)
			l.expectDraw(0, 0)
			if l.GetMachine(m2).IsFenced || l.IsKeptOff(m2) {
				t.Errorf("GetMachine(m2) = %+v, expected no fence and no operator's stay-off", l.GetMachine(m2))
			}
			test.continueTest(l)
			l.applyBatch(report)
			if actual := l.GetIdleDraw(0).Watts(); actual != test.expectedWatts {
				t.Errorf("GetIdleDraw() = %v W, expected %v W", actual, test.expectedWatts)
			}
		})
	}
}

// P3
func TestSyncFencesNoInstanceOfAMachineThatIsDeclaredAgain(t *testing.T) {
	body := strings.Replace(formatMachines(2), "name: m2,", "name: m2, idle_watts: 500,", 1)
	l := newRunningLedger(t, body)
	l.applyWithReuse(formatMachines(1))
	l.applyBatch(Batch{Suspensions: []region.MachineID{m2}, SyncUpdates: []SyncUpdate{{FreesIdleWatts: true}}})
	l.expectDraw(0, 0)
	l.applyWithReuse(body)
	id := l.plan.Machines[m2].Instances[0]
	wasFenced := l.IsInstanceFenced(id)
	if l.submitControl(ActionFence, "m2"); wasFenced || !l.IsInstanceFenced(id) {
		t.Errorf("IsInstanceFenced = %t and then %t, expected true only after lumen fence", wasFenced, l.IsInstanceFenced(id))
	}
}
