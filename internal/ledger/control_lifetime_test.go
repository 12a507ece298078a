package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const lifetimeRegion = regiontest.TwoMachines + `
  - {name: m3, address: 127.1.0.3, domain: site}
  - {name: m4, address: 127.1.0.4, domain: site}
  - {name: m5, address: 127.1.0.5, domain: site}
services:
  - {name: db, machines: [m1, m2, m3], min_ready: 3}
  - {name: app, machines: [m4], depends_on: [{service: db, kind: soft}]}
`

// expectStopHolds compares the declared instances that a stop order holds, after a restart from a snapshot.
func (l testLedger) expectStopHolds(expected string) {
	l.t.Helper()
	l.restart(l.plan)
	var actual []string
	for id := range region.InstanceID(len(l.instances)) {
		if l.instances[id].IsHeld() && !l.plan.Instances[id].IsRemoved {
			actual = append(actual, l.plan.FormatInstance(id))
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, strings.Fields(expected)) {
		l.t.Fatalf("held instances = %v, expected [%s]", actual, expected)
	}
}

func (l testLedger) beginColdTerm() {
	l.applyBatch(Batch{Time: l.Time() + time.Minute, TermStart: TermStartCold})
}

func (l testLedger) findDatabase() region.ServiceID {
	id, _ := l.plan.FindService("db")
	return id
}

func (l testLedger) submitDatabaseControl(action Action, name string) {
	l.t.Helper()
	control := l.buildControl(action, name)
	control.MinReady, control.Dependency = 1, l.findDatabase()
	l.expectControl(control, true)
	l.restart(l.plan)
}

func TestStopOfThisRecoveryOutlastsALateRegistration(t *testing.T) {
	for _, wasHandedOver := range []bool{false, true} {
		l := newRunningLedger(t, lifetimeRegion)
		if wasHandedOver {
			l.handOverWithGate(true)
		}
		l.beginColdTerm()
		l.submitControl(ActionArm, "region")
		l.submitControl(ActionStop, "db")
		l.rebootMachines(0, 1, 2, 3, 4)
		l.reportPhase("db/0", region.PhaseUnobserved)
		l.expectStopHolds("db/0 db/1 db/2")
		l.rebootMachines(0)
		l.expectStopHolds("db/1 db/2")
		l.submitControl(ActionStart, "db")
		l.expectStopHolds("")
	}
}

func TestStopOutlastsTheFirstRegistration(t *testing.T) {
	l := testLedger{NewState(regiontest.CompilePlan(t, lifetimeRegion)), t}
	l.beginColdTerm()
	l.submitControl(ActionStop, "app")
	l.rebootMachines(0, 1, 2, 3, 4)
	l.expectStopHolds("app/0")
}

func TestEvidenceOfAnOutageEndsTheStopsOfSilentMachines(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.suspendMachines(0, 0)
	l.submitControl(ActionStop, "region")
	l.beginColdTerm()
	l.rebootMachines(0, 4)
	l.expectStopHolds("app/0 db/0 db/1 db/2")
	l.submitControl(ActionStop, "app")
	l.rebootMachines(1)
	l.expectStopHolds("app/0 db/0 db/2") // m1 may have booted before the stop, so it is no evidence
	l.rebootMachines(3)
	l.expectStopHolds("app/0")
	l.confirmMachine(2, l.index) // it has kept its power
	l.expectStopHolds("app/0 db/2")
}

func TestFenceEndsAStopOnlyAfterAnOutage(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.submitControl(ActionStop, "db")
	l.suspendMachines(0, 0)
	l.submitControl(ActionFence, "m1")
	l.expectStopHolds("db/0 db/1 db/2")
	l.beginColdTerm()
	l.rebootMachines(4)
	l.submitControl(ActionFence, "m2")
	l.expectStopHolds("db/2")
}

func TestStopOfRegionOutlastsOneReboot(t *testing.T) {
	for name, end := range map[string]func(testLedger){
		"recovery":       func(l testLedger) { l.beginColdTerm(); l.rebootMachines(1) },
		"rolling reboot": func(l testLedger) { l.rebootMachines(1, 2) },
		"start":          func(l testLedger) { l.submitControl(ActionStart, "region") },
	} {
		l := newRunningLedger(t, lifetimeRegion)
		l.handOverWithGate(true)
		l.expectControl(Control{Action: ActionStop, IncludesHandedOver: true}, true)
		l.rebootMachines(0)
		if l.restart(l.plan); !l.HasPauseOrStop() {
			t.Fatal("one reboot has ended the stop of the region")
		}
		if end(l); l.HasPauseOrStop() {
			t.Errorf("the stop of the region outlasts a %s", name)
		}
	}
}

func TestStopOfMachineIsIndependentOfItsInstances(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	expectStopped := func(machine region.MachineID, expected bool) {
		t.Helper()
		if l.restart(l.plan); l.IsMachineStopped(machine) != expected {
			t.Fatalf("IsMachineStopped(%d) = %t", machine, !expected)
		}
	}
	l.submitControl(ActionStop, "site")
	expectStopped(4, true)
	l.rebootMachines(4)
	expectStopped(4, false)
	l.submitControl(ActionStart, "site")
	l.submitControl(ActionStop, "app")
	expectStopped(3, false)
}

func TestStopSurvivesAPortChangeAndARemoval(t *testing.T) {
	formatDatabase := func(port int) string { return fmt.Sprintf("{name: db, machines: [m1, m2], port: %d}", port) }
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+formatDatabase(5000)+"]")
	l.submitControl(ActionStop, "db/0")
	l.changeServices(formatDatabase(5001), true, "")
	l.expectStopHolds("db/0")
	l.submitControl(ActionStart, "db/0")
	l.changeServices(formatDatabase(5000), true, "")
	l.expectStopHolds("")
	l.submitControl(ActionStop, "db")
	l.changeServices("{name: other, machines: [m1]}", true, "")
	l.submitControl(ActionStart, "other")
	l.changeServices(formatDatabase(5000), true, "")
	l.expectStopHolds("db/0 db/1")
}

func TestStopFollowsTheEdgesOfRefusedServices(t *testing.T) {
	const services = `{name: db, machines: [m1]}, {name: a, machines: [m1], depends_on: [db%s]},
  {name: b, machines: [m1], depends_on: [a]}, {name: api, machines: [m2], depends_on: [b]}`
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+fmt.Sprintf(services, "")+"]")
	for _, name := range []string{"db/0", "a/0", "b/0", "api/0"} {
		l.startInstance(name)
	}
	l.applyServices(fmt.Sprintf(services, ", b"))
	l.submitControl(ActionStop, "db")
	for _, names := range []string{"api/0", "a/0 b/0", "db/0"} {
		l.expectStops(names)
		for name := range strings.FieldsSeq(names) {
			l.reportPhase(name, region.PhaseExited)
		}
	}
}

func TestStopFollowsTheEdgesOfRemovedServices(t *testing.T) {
	const database = "{name: db, machines: [m1]}"
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+database+
		", {name: api, machines: [m2], depends_on: [db]}, {name: web, machines: [m2], depends_on: [api]}]")
	exits := map[string]Report{}
	for _, name := range []string{"db/0", "api/0", "web/0"} {
		l.startInstance(name)
		exits[name] = l.buildReport(name, region.PhaseExited)
	}
	l.applyServices(database)
	l.applyServices(database + ", {name: cache, machines: [m1]}")
	l.submitControl(ActionStop, "region")
	for _, name := range []string{"web/0", "api/0", "db/0"} {
		l.expectStops(name)
		exit := exits[name]
		exit.Sequence = l.machines[exit.Machine].Sequence + 1
		l.applyBatch(Batch{Reports: []Report{exit}})
	}
}

func TestLoweredMinReadyEndsOnlyWithAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		disturb  func(testLedger)
		expected int
	}{
		"a ledger restart and the boot of a dead machine": {func(l testLedger) { l.beginColdTerm(); l.rebootMachines(2) }, 1},
		"a ledger restart that most machines survive": {func(l testLedger) {
			l.beginColdTerm()
			l.confirmMachine(0, l.index)
			l.confirmMachine(1, l.index)
			l.confirmMachine(3, l.index)
			l.rebootMachines(4)
		}, 1},
		"a rolling reboot":                    {func(l testLedger) { l.rebootMachines(0); l.rebootMachines(1); l.rebootMachines(3) }, 1},
		"an outage that one machine survives": {func(l testLedger) { l.suspendMachines(time.Minute, 0, 1, 3); l.rebootMachines(0) }, 3},
		"an outage below the machine timeout": {func(l testLedger) { l.registerAgent(0, "second"); l.registerAgent(1, "second") }, 3},
	} {
		l := newRunningLedger(t, lifetimeRegion)
		l.suspendMachines(0, 2)
		l.submitDatabaseControl(ActionSetMinReady, "db")
		if test.disturb(l); l.GetMinReady(l.findDatabase()) != test.expected {
			t.Errorf("min_ready after %s = %d, expected %d", name, l.GetMinReady(l.findDatabase()), test.expected)
		}
	}
}

func TestWaiverLastsForItsRecovery(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	expectWaiver := func(expected WaiverCause) {
		t.Helper()
		if actual := l.GetWaiver(0); actual != expected {
			t.Fatalf("GetWaiver(0) = %d, expected %d", actual, expected)
		}
	}
	l.applyBatch(Batch{Waivers: []Waiver{{0, WaivedByTimeout}}})
	l.startInstance("app/0")
	l.beginColdTerm()
	l.submitDatabaseControl(ActionWaive, "region")
	l.rebootMachines(4, 3)
	expectWaiver(WaivedByOperator)
	l.beginColdTerm()
	l.rebootMachines(4)
	expectWaiver(NotWaived)
}

func TestFailuresOnASilentMachineDoNotFailItsService(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	for range failureThreshold {
		l.expectWave("db/0")
		l.reportPhase("db/0", region.PhaseExited)
		l.raiseGeneration()
	}
	wasFailed := l.IsServiceFailed(l.findDatabase())
	if l.beginColdTerm(); !wasFailed || l.AcceptsWaiver(Waiver{0, WaivedByFailure}) {
		t.Fatalf("db had failed: %t; it justifies a waiver after the outage: %t", wasFailed, l.AcceptsWaiver(Waiver{0, WaivedByFailure}))
	}
}

func TestRequestIsRecognizedAfterItsEventIsDropped(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	pause := l.buildControl(ActionPause, "region")
	l.expectControl(pause, true)
	l.applyBatch(Batch{Controls: slices.Repeat([]Control{{Action: ActionResume}}, MaxEvents)})
	l.restart(l.plan)
	l.expectControl(pause, false)
}

func TestRepeatedSyncUpdateHasNoEffect(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	event := Event{Action: "sync_approve", Attribution: Attribution{RequestID: "first"}}
	l.applyBatch(Batch{SyncUpdates: []SyncUpdate{{Record: SyncRecord{Hold: RemovalHold{ID: 1, IsApproved: true}}, Event: event}, {Event: event}}})
	if len(l.Events()) != 1 || !l.SyncRecord().Hold.IsApproved {
		t.Fatalf("%d events and the hold %+v, expected 1 event and an approved hold", len(l.Events()), l.SyncRecord().Hold)
	}
}

// CT5
func TestPortChangeKeepsTheOrderOfAStop(t *testing.T) {
	const services = "{name: db, machines: [m1]}, {name: api, machines: [m2], depends_on: [db], port: %d}"
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+fmt.Sprintf(services, 5000)+"]")
	l.startInstance("db/0")
	l.startInstance("api/0")
	l.submitControl(ActionStop, "db")
	l.expectStops("api/0")
	l.changeServices(fmt.Sprintf(services, 5001), false, "")
	l.applyBatch(Batch{})
	if l.GetInstance(regiontest.FindInstance(l.plan, "db/0")).IsStopping() {
		t.Fatal("db/0 is stopped while the former process of api/0 runs")
	}
}

func TestOrderOfAFormerPortEndsWithItsGrant(t *testing.T) {
	const database, services = "{name: db, machines: [m1]}", "%s, {name: api, machines: [m2], port: %d}"
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+fmt.Sprintf(services, database, 5000)+"]")
	l.startInstance("api/0")
	l.submitControl(ActionStop, "api")
	exit := l.buildReport("api/0", region.PhaseExited)
	l.changeServices(fmt.Sprintf(services, database, 5001), true, "")
	l.expectStopHolds("api/0")
	l.applyBatch(Batch{Reports: []Report{exit}})
	l.expectStopHolds("api/0")
	l.submitControl(ActionStart, "api/0")
	l.changeServices(database, true, "")
	l.changeServices(fmt.Sprintf(services, database, 5000), true, "")
	l.expectStopHolds("")
}
