package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

const m3, m4 region.MachineID = 2, 3

const standbyRegion = `
domains: [{name: site, budget_watts: 1000}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site}
  - {name: m3, address: 127.1.0.3, domain: site}
  - {name: m4, address: 127.1.0.4, domain: site}
services:
  - {name: disk, machines: [m1, m2], port: 1, replace: never}
  - {name: db, machines: [m1, m2], port: 2, min_ready: 1, depends_on: [{service: disk, scope: machine}]}
  - {name: app, machines: [m3], probe: {exec: ["true"]}, depends_on: [db]}
  - {name: web, machines: [m1], port: 3, replace: always}
  - {name: cron, machines: [m1]}
  - {name: shard, machines: [m4, m4, m4, m4, m4, m4, m4, m4, m4, m4, m4, m4], probe: {exec: ["true"]}}
`

// newStandbyLedger returns a ledger whose instances all run under the normal scheduler.
func newStandbyLedger(t *testing.T) testLedger {
	l := newRunningLedger(t, standbyRegion)
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	for id := range region.InstanceID(len(l.instances)) {
		l.reportPhase(l.plan.FormatInstance(id), region.PhaseObserved)
	}
	l.passTime(time.Hour)
	return l
}

// passTime is a leader that proposes the reviews that are due. Each must have the same result on a restored state.
func (l testLedger) passTime(duration time.Duration) {
	l.t.Helper()
	end := l.Time() + duration
	for reviewTime, isNeeded := l.GetReviewTime(); isNeeded && reviewTime <= end; reviewTime, isNeeded = l.GetReviewTime() {
		restored, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
		if err != nil {
			l.t.Fatal(err)
		}
		batch := Batch{Time: reviewTime, HoldDelay: DefaultHoldDelay}
		l.applyBatch(batch)
		restored.Apply(l.index, 1, &batch)
		if !bytes.Equal(restored.CaptureSnapshot().Encode(), l.CaptureSnapshot().Encode()) {
			l.t.Fatalf("a restored state diverged at ledger time %v", reviewTime)
		}
	}
	l.applyBatch(Batch{Time: end})
}

func (l testLedger) reportDown(names string) {
	for name := range strings.FieldsSeq(names) {
		l.reportPhase(name, region.PhaseUnobserved)
	}
}

func (l testLedger) expectHolds(expected string) {
	l.t.Helper()
	if actual := strings.Join(column.Map(l.ListDowntimeHolds(), l.plan.FormatInstance), " "); actual != expected {
		l.t.Fatalf("ListDowntimeHolds() = %q, expected %q", actual, expected)
	}
}

// rebootRegion is a power cut that the ledger nodes share. They wait for the machines for bootDuration.
func (l testLedger) rebootRegion(bootDuration time.Duration, shutDownMachines ...region.MachineID) {
	l.applyBatch(Batch{TermStart: TermStartCold})
	l.passTime(bootDuration)
	for id := range region.MachineID(len(l.machines)) {
		l.rebootMachine(id, slices.Contains(shutDownMachines, id))
		l.applyBatch(Batch{ArmsAfterOutage: true, Reports: []Report{{Machine: id, Registration: l.machines[id].Registration, Sequence: 1, IsAtGate: true}}})
	}
	l.hearAllMachines()
	l.raiseGeneration()
	l.passTime(time.Hour)
}

func (l testLedger) rebootMachine(id region.MachineID, wasShutDown bool) {
	registration := Registration{Machine: id, Previous: l.machines[id].Registration, BootID: region.BootID(fmt.Sprint(l.index)), Nonce: region.Nonce(l.index)}
	if wasShutDown {
		registration.StoppedBootID = l.machines[id].BootID
	}
	l.applyBatch(Batch{Registrations: []Registration{registration}})
}

func listShards(first, end int) (names string) {
	for index := first; index < end; index++ {
		names += fmt.Sprint(" shard/", index)
	}
	return strings.TrimSpace(names)
}

// P3.
func TestD1HoldsWhatWentDownInStandby(t *testing.T) {
	suspend := func(l testLedger, machines ...region.MachineID) { l.applyBatch(Batch{Suspensions: machines}) }
	for name, testCase := range map[string]struct {
		play     func(testLedger)
		expected string
	}{
		"nothing": {func(testLedger) {}, ""},
		"over a minute": {func(l testLedger) {
			l.reportDown("db/0 web/0 cron/0")
			l.passTime(62 * time.Second)
		}, "db/0"},
		"the last minute": {func(l testLedger) {
			l.reportDown("db/0 web/0")
			l.passTime(5 * time.Second)
		}, "db/0"},
		"before the machine is heard again": {func(l testLedger) {
			l.reportDown("db/0")
			l.passTime(4 * time.Second)
		}, ""},
		"not continuously": {func(l testLedger) {
			l.reportDown("db/0")
			l.passTime(50 * time.Second)
			l.reportPhase("db/0", region.PhaseObserved)
			l.reportDown("db/0")
			l.passTime(50 * time.Second)
			l.expectHolds("")
			l.reportPhase("db/0", region.PhaseObserved)
		}, ""},
		"seen again": {func(l testLedger) {
			l.reportDown("db/0")
			l.passTime(time.Hour)
			l.reportPhase("db/0", region.PhaseObserved)
		}, ""},
		"silent and fenced machine": {func(l testLedger) {
			suspend(l, m1)
			l.passTime(2 * time.Minute)
			l.submitControl(ActionFence, "m1")
		}, "disk/0 db/0"},
		"machine that reboots without its instances": {func(l testLedger) {
			l.registerAgent(m1, "second")
			l.hearAllMachines()
			l.passTime(2 * time.Minute)
		}, "disk/0 db/0"},
		"machine that returns": {func(l testLedger) {
			suspend(l, m1)
			l.passTime(2 * time.Minute)
			l.hearAllMachines()
		}, ""},
		"outage that the ledger survives": {func(l testLedger) {
			l.reportDown("db/1")
			l.passTime(2 * time.Minute)
			suspend(l, m1, m2, m3, m4)
			l.passTime(time.Hour)
		}, "db/1"},
		"after a dependency": {func(l testLedger) {
			l.reportDown("db/0 db/1 app/0")
			l.passTime(2 * time.Minute)
		}, "db/0 db/1"},
		"after a local dependency": {func(l testLedger) {
			l.reportDown("disk/0 db/0")
			l.passTime(2 * time.Minute)
		}, "disk/0"},
		"reported before its dependency": {func(l testLedger) {
			l.reportDown("app/0")
			l.passTime(15 * time.Second)
			l.reportDown("db/0 db/1")
			l.passTime(2 * time.Minute)
		}, "db/0 db/1"},
		"after one replica of a dependency": {func(l testLedger) {
			l.reportDown("db/0 app/0")
			l.passTime(2 * time.Minute)
		}, "db/0 app/0"},
		"before and after arm": {func(l testLedger) {
			l.reportDown("db/0")
			l.submitControl(ActionArm, "region")
			l.reportDown("app/0")
			l.passTime(2 * time.Minute)
		}, "db/0"},
		"nine instances": {func(l testLedger) {
			l.reportDown(listShards(0, 9))
			l.passTime(2 * time.Minute)
		}, listShards(0, 9)},
		"drain within 10 minutes": {func(l testLedger) {
			l.reportDown("db/0")
			l.passTime(11 * time.Minute)
			l.reportDown(listShards(0, 5))
			l.passTime(9 * time.Minute)
			l.reportDown(listShards(5, 10))
			l.passTime(2 * time.Minute)
		}, "db/0"},
		"rolling restart beside a retirement": {func(l testLedger) {
			l.reportDown("db/0 " + listShards(0, 12))
			l.passTime(2 * time.Minute)
			for name := range strings.FieldsSeq(listShards(0, 12)) {
				l.reportPhase(name, region.PhaseObserved)
			}
			l.passTime(10 * time.Second)
		}, "db/0"},
		"released in standby": {func(l testLedger) {
			l.reportDown("db/0")
			l.passTime(2 * time.Minute)
			l.submitControl(ActionStart, "db")
			l.passTime(time.Hour)
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			l := newStandbyLedger(t)
			testCase.play(l)
			l.rebootRegion(5 * time.Minute)
			l.expectHolds(testCase.expected)
		})
	}
}

func TestD1HoldLastsUntilStartNamesIt(t *testing.T) {
	l := newStandbyLedger(t)
	l.reportDown("db/0")
	l.passTime(2 * time.Minute)
	l.rebootRegion(0)
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	l.passTime(2 * time.Minute) // nothing runs, which counts as a drain
	l.rebootRegion(0)
	for _, name := range []string{"region", "site", "m1", "disk", "db/1"} {
		l.submitControl(ActionStart, name)
	}
	l.startInstance("disk/0")
	l.expectWave("db/0", ReasonHeld)
	if recovered := NewRecoverySnapshot(l.plan, 1, l.budgets).KeepRestrictions(l.plan, l.State); !recovered.instances[l.ListDowntimeHolds()[0]].IsHeldAfterDowntime() {
		t.Error("lumen recover would drop the hold")
	}
	l.submitControl(ActionStart, "db/0")
	l.expectWave("db/0")
}
