package ledger

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P3
func TestOutageHoldsOnlyWhatItsMachineOutlived(t *testing.T) {
	suspend := func(l testLedger, machines ...region.MachineID) { l.applyBatch(Batch{Suspensions: machines}) }
	for name, testCase := range map[string]struct {
		play             func(testLedger)
		shutDownMachines []region.MachineID
		expected         string
	}{
		"the ledger survives the outage": {play: func(l testLedger) {
			l.reportDown("db/0")
			l.passTime(45 * time.Second)
			suspend(l, m1, m2, m3, m4)
			l.passTime(time.Hour)
		}, expected: "db/0"},
		"a late suspension": {play: func(l testLedger) {
			l.reportDown("db/0")
			l.applyBatch(Batch{Time: l.Time() + 14*time.Second, HoldDelay: DefaultHoldDelay, MaxSilence: 14 * time.Second})
		}},
		"a late heartbeat": {play: func(l testLedger) {
			l.reportDown("db/0")
			l.applyBatch(Batch{Time: l.Time() + 5*time.Second, HoldDelay: DefaultHoldDelay, MaxSilence: 5 * time.Second})
			l.passTime(5 * time.Second)
		}, expected: "db/0"},
		"its machine lost power first": {play: func(l testLedger) {
			suspend(l, m1)
			l.passTime(45 * time.Second)
		}},
		"its machine survives the outage of most others": {play: func(l testLedger) {
			l.reportDown("db/0")
			suspend(l, m2, m3, m4)
			l.passTime(45 * time.Second)
		}},
		"its dependency fails its probe later": {play: func(l testLedger) {
			l.reportDown("app/0")
			l.passTime(15 * time.Second)
			l.reportDown("db/0 db/1")
			l.passTime(10 * time.Second)
		}, expected: "db/0 db/1"},
		"the outage follows at once for its dependency": {play: func(l testLedger) {
			l.reportDown("app/0")
			l.passTime(5 * time.Second)
		}, expected: "app/0"},
		"a drain": {play: func(l testLedger) {
			l.reportDown(listShards(0, 5))
			l.passTime(20 * time.Second)
			l.reportDown(listShards(5, 10))
		}},
		"a shutdown of the first and the last machine to return": {play: func(l testLedger) {
			l.reportDown("db/0 db/1 shard/0")
			l.passTime(45 * time.Second)
		}, shutDownMachines: []region.MachineID{m1, m4}, expected: "db/1"},
		"a shutdown after the hold delay": {play: func(l testLedger) {
			l.reportDown("shard/0")
			l.passTime(62 * time.Second)
		}, shutDownMachines: []region.MachineID{m4}, expected: "shard/0"},
		"lumen arm and a shutdown": {play: func(l testLedger) {
			l.reportDown("db/0")
			l.passTime(20 * time.Second)
			l.submitControl(ActionArm, "region")
		}, shutDownMachines: []region.MachineID{m1}, expected: "db/0"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newStandbyLedger(t)
			testCase.play(l)
			l.rebootRegion(0, testCase.shutDownMachines...)
			l.expectHolds(testCase.expected)
			l.rebootRegion(0, m1, m2, m3, m4) // the shutdown of a later boot excuses nothing
			l.expectHolds(testCase.expected)
		})
	}
}

func TestShutdownOfASmallRegionHoldsNothing(t *testing.T) {
	for down, expected := range map[string]string{"db/0": "db/0", "db/0 db/1": "db/0 db/1", "db/0 db/1 db/2": ""} {
		l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1, m1, m2, m2], probe: {exec: ["true"]}}]`)
		l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
		for id := range region.InstanceID(len(l.instances)) {
			l.reportPhase(l.plan.FormatInstance(id), region.PhaseObserved)
		}
		l.passTime(time.Hour)
		l.reportDown(down)
		l.passTime(30 * time.Second)
		l.rebootRegion(0)
		l.expectHolds(expected)
	}
}

// P3
func TestRecoverHoldsAnOutlivedDowntime(t *testing.T) {
	l := newStandbyLedger(t)
	l.reportDown("disk/0")
	l.passTime(45 * time.Second)
	if recovered := NewRecoverySnapshot(l.plan, 1, l.budgets).KeepRestrictions(l.plan, l.State); !recovered.instances[l.listRetiredInstances()[0]].IsHeldAfterDowntime() {
		t.Error("lumen recover would start disk/0")
	}
}

func TestVersion3OutlivesNoDowntime(t *testing.T) {
	l := newStandbyLedger(t)
	l.applyBatch(Batch{Version: Version3, Reports: []Report{{
		Machine: m1, Registration: l.machines[m1].Registration, Sequence: l.machines[m1].Sequence + 1,
		Instances: []region.InstanceState{l.buildState("db/0", region.PhaseUnobserved)},
	}}})
	l.applyBatch(Batch{Version: Version3, Time: l.Time() + 45*time.Second, HoldDelay: DefaultHoldDelay})
	l.applyBatch(Batch{Version: Version3, Controls: []Control{{Action: ActionArm}}})
	l.expectHolds("")
	l.passTime(20 * time.Second)
	l.expectHolds("db/0")
}
