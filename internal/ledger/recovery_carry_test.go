package ledger

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// A new field fails this test until recovery_carry.go carries it, or it is listed here with the reason for its reset.
func TestRecoveryClassifiesEveryField(t *testing.T) {
	for recordType, fieldsByRule := range map[reflect.Type]map[string]string{
		reflect.TypeFor[records](): {
			"carried":                             "watermark instances machines budgets durations chronology trust sync events isPaused disabledInferences plans takeovers replacements preparations hasHandedOver lacksSourceQuorum archivedRequests observedEdges windows",
			"replaced by a pause, unless removed": "stopRecords",
			"may be outdated and permits starts":  "waivers waivedMachines lowered",
			"belongs to the new epoch":            "index term termIndex generation version recentWaivers formerWaivers unreadyRestarts",
			"carried until evidence ends standby": "isStandby isStandbyCarried automaticHandoverIndex",
			"begins again, as at a handover":      "downtime provisionalHolds",
			"reported after the registration":     "unplannedCallers",
		},
		reflect.TypeFor[Machine](): {
			"carried":                            "BootID BootIndex Owner WasFenced",
			"replaced by a pause":                "stopIndex",
			"may be outdated and permits starts": "IsFenced MayBeLate StaysOff IsPresumedOff",
			"belongs to the new epoch":           "Status IsUnaccounted Registration SuspensionIndex Sequence Nonce rebootLoop",
			"ends with the opening of its gate":  "GateSurge",
			"reported after the registration":    "IsAtGate",
			"may be outdated and frees power":    "IsUnpowered presentBoot previousBoots",
		},
		reflect.TypeFor[Instance]():           {"carried": "Generation Failures Phase Hold AttemptRecord"},
		reflect.TypeFor[replacement]():        {"carried": "Instance machine charge"},
		reflect.TypeFor[preparationRecords](): {"carried": "states open"},
		reflect.TypeFor[planRecords]():        {"carried": "versions active formerWatts formerDomains", "ends with its leader": "received staged"},
	} {
		var classified []string
		for _, fields := range fieldsByRule {
			classified = append(classified, strings.Fields(fields)...)
		}
		for field := range recordType.Fields() {
			if !slices.Contains(classified, field.Name) {
				t.Errorf("%s.%s: decide whether lumen recover carries it", recordType, field.Name)
			}
		}
		if len(classified) > recordType.NumField() {
			t.Errorf("%s has %d fields, and %d are classified", recordType, recordType.NumField(), len(classified))
		}
	}
}

func (l testLedger) buildRecoverySnapshot(lost *State) *Snapshot {
	return NewRecoverySnapshot(l.plan, 1, l.budgets).KeepRecords(l.plan, lost).KeepAppliedPlan(l.AppliedPlan()).KeepStandby(l.plan, lost, nil)
}

func (l testLedger) startRecoveredLedger(snapshot *Snapshot) {
	l.t.Helper()
	restored, err := RestoreState(l.plan, snapshot.Encode())
	if err != nil {
		l.t.Fatal(err)
	}
	*l.State = *restored
	l.applyBatch(Batch{TermStart: TermStartCold})
}

// registerAfterRecovery registers both machines in their first boot, and gives m1 the inventory.
func (l testLedger) registerAfterRecovery(inventory ...region.InstanceState) {
	l.registerAgent(m1, "first", inventory...)
	l.registerAgent(m2, "first")
	l.hearAllMachines()
	l.restart(l.plan)
}

// P3
func TestRecoveryKeepsCompletionsAndFailuresUntilTheNextBoot(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: job, type: oneshot, machines: [m1]}, {name: db, max_attempts: 1, machines: [m2]}]`)
	l.expectWave("job/0 db/0")
	l.reportPhase("job/0", region.PhaseCompleted)
	l.reportPhase("db/0", region.PhaseExited)
	l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
	l.registerAfterRecovery()
	l.expectWave("job/0 db/0", ReasonNotIdle, ReasonMaxAttempts)
	l.registerAgent(m1, "second")
	l.registerAgent(m2, "second")
	l.hearAllMachines()
	l.expectWave("job/0 db/0")
}

func TestLaterGrantOverridesCarriedStop(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1]}]`)
	l.startInstance("db/0")
	l.submitControl(ActionStop, "db")
	restarted := l.buildState("db/0", region.PhaseRunning)
	restarted.Generation++
	l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
	l.registerAfterRecovery(restarted)
	l.expectStops("")
}

// P2
func TestRecoveryKeepsTheWattsOfOpenGrants(t *testing.T) {
	for _, hasActivation := range []bool{true, false} {
		l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1], start_watts: 80, run_watts: 80}]`)
		l.startInstance("db/0")
		lost, expectedWatts := l.Clone(nil), l.GetDraw(0)/region.Watt
		l.applyServices(`{name: db, machines: [m1], start_watts: 10, run_watts: 10}`)
		if hasActivation {
			lost = l.State
		}
		running := l.buildState("db/0", region.PhaseRunning)
		l.startRecoveredLedger(l.buildRecoverySnapshot(lost))
		if l.GetDraw(0) < expectedWatts*region.Watt {
			t.Errorf("the draw is %s W before the registrations, expected at least %d W", l.GetDraw(0), expectedWatts)
		}
		l.registerAfterRecovery(running)
		l.expectDraw(0, expectedWatts)
	}
}

// P3
func TestNewPlacementWaitsAfterRecovery(t *testing.T) {
	for _, hasLog := range []bool{true, false} {
		l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1]}]`)
		l.startInstance("db/0")
		lost, running := NewState(l.plan), l.buildState("db/0", region.PhaseRunning)
		activation := l.stageManifest(regiontest.TwoMachines + `services: [{name: db, machines: [m2]}]`)
		activation.StopsRemoved, activation.HoldsTakeovers = true, true
		l.expectActivation(activation, "")
		if hasLog {
			lost = l.State
		}
		l.startRecoveredLedger(l.buildRecoverySnapshot(lost))
		l.registerAfterRecovery(running)
		l.expectWave("db/0", ReasonHeld)
		if stops := l.ListStops(m1); hasLog && !slices.Equal(stops, []region.Grant{running.Grant}) {
			t.Errorf("m1 must stop %v, expected %v", stops, running.Grant)
		}
	}
}

func TestRecoveryWithoutLogPausesIfAnInstanceMayBeRetired(t *testing.T) {
	for fields, expected := range map[string]bool{"port: 80": true, "port: 80, replace: always": false} {
		compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1], "+fields+"}]")
		snapshot := NewRecoverySnapshot(compiled, 1, NewState(compiled).budgets)
		if snapshot.PauseForLostHolds(compiled); snapshot.BeginsPaused() != expected {
			t.Errorf("%s: BeginsPaused() = %t", fields, !expected)
		}
	}
}

// P3: the sources may be backups from before the machine's return.
func TestRecoveryCarriesNoFence(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1]}]`)
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.submitControl(ActionFence, "m1")
	l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
	if l.machines[m1].IsFenced || l.unaccountedCount != 2 || len(l.Events()) != 1 {
		t.Fatalf("m1 is %+v and the events are %v, expected an unaccounted machine and the event of its fence", l.machines[m1], l.Events())
	}
}

func TestResumeAfterRecoveryEndsTheLostStops(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1]}]`)
	l.submitControl(ActionStop, "db")
	l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
	l.registerAfterRecovery()
	l.expectWave("db/0", ReasonPaused)
	l.submitControl(ActionResume, "region")
	l.expectWave("db/0")
}

func TestLastAccountedMachineWakesTheOthers(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, replace: after_fence, machines: [m1]}]`)
	l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
	l.registerAgent(m1, "second")
	if l.registerAgent(m2, "second"); !slices.Contains(l.changes.Grantable, m1) {
		t.Fatalf("the machines that may have become grantable are %v, expected m1 among them", l.changes.Grantable)
	}
}

func TestRecoveryPausesForDormantStops(t *testing.T) {
	const remainingServices = "services:\n  - {name: api, machines: [m1]}\n"
	for stopped, expected := range map[string]bool{"": false, "m2": true, "db": true} {
		l := newRunningLedger(t, regiontest.TwoMachines+remainingServices+"  - {name: db, machines: [m1]}\n")
		if stopped != "" {
			l.submitControl(ActionStop, stopped)
		}
		l.expectActivation(l.stageManifest(regiontest.TwoMachines+remainingServices), "")
		if actual := l.buildRecoverySnapshot(l.State).BeginsPaused(); actual != expected {
			t.Errorf("stop of %q: BeginsPaused() = %t, expected %t", stopped, actual, expected)
		}
	}
}

// CT4
func TestRecoveryKeepsTheStopOfARemovedInstance(t *testing.T) {
	const remaining, removed = "{name: api, machines: [m1]}", ", {name: db, machines: [m1]}"
	for name, test := range map[string]struct {
		register func(l testLedger, bootID region.BootID, db region.InstanceID)
		expected bool
	}{
		"same boot":  {func(l testLedger, bootID region.BootID, _ region.InstanceID) { l.registerAgent(m1, bootID) }, true},
		"later boot": {func(l testLedger, _ region.BootID, _ region.InstanceID) { l.registerAgent(m1, "later") }, false},
		"later grant": {func(l testLedger, bootID region.BootID, db region.InstanceID) {
			l.registerAgent(m1, bootID, region.InstanceState{Grant: region.Grant{Instance: db, Generation: 5}, Phase: region.PhaseRunning})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+remaining+removed+"]")
			bootID, db := l.machines[m1].BootID, l.buildState("db/0", 0).Instance
			l.submitControl(ActionStop, "db")
			l.applyServices(remaining)
			l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
			test.register(l, bootID, db)
			l.registerAgent(m2, l.machines[m2].BootID)
			l.submitControl(ActionResume, "region")
			l.applyServices(remaining + removed)
			if actual := l.getRecord("db/0"); actual.IsHeld() != test.expected || actual.IsStopping() {
				t.Errorf("after the rollback db/0 is %+v, expected a stop order: %t, and no process to stop", actual, test.expected)
			}
		})
	}
}
