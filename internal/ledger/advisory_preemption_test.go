package ledger

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

const inferenceManifest = `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: app, start_estimate: 20s, max_attempts: 2, machines: [m1]}
  - {name: single, max_attempts: 1, machines: [m1]}
  - {name: unlimited, machines: [m1]}
  - {name: migrate, type: oneshot, max_attempts: 2, machines: [m1]}
  - {name: quorum, start_together: true, machines: [m1]}
  - {name: unit, type: external, stop_command: [/bin/true], probe: {exec: [/bin/true]}, machines: [m1]}`

func (l testLedger) buildAdvisoryBatch(name string, reason PreemptionReason, age time.Duration) Batch {
	return Batch{AdvisoryPreemptions: []AdvisoryPreemption{{reason, "db has collapsed", []AdvisoryVictim{{l.buildState(name, region.PhaseStarting).Grant, age}}}}}
}

func (l testLedger) expectAdvisoryPreemption(batch Batch, expectedCount int) {
	l.t.Helper()
	formerCount := len(l.ListAdvisoryPreemptions(m1))
	changes := l.applyBatch(batch)
	if actual := len(l.ListAdvisoryPreemptions(m1)) - formerCount; actual != expectedCount || len(changes.AdvisoryPreemptions) != expectedCount || len(changes.Events) != expectedCount {
		l.t.Fatalf("%+v gave %d orders and %d events, expected %d of each", batch.AdvisoryPreemptions, actual, len(changes.Events), expectedCount)
	}
}

func (l testLedger) switchInferences(action Action, kinds Inferences) {
	l.t.Helper()
	control := l.buildControl(action, "region")
	control.Inferences = kinds
	l.expectControl(control, true)
}

func (l testLedger) grantAgain(name string, exitPhase region.Phase) {
	l.t.Helper()
	l.reportPhase(name, exitPhase)
	l.raiseGeneration()
	l.expectWave(name)
}

func TestAdvisoryPreemptionIsRefused(t *testing.T) {
	forVictim := func(name string) func(testLedger, *Batch) {
		return func(l testLedger, b *Batch) { *b = l.buildAdvisoryBatch(name, PreemptionOverload, time.Hour) }
	}
	for name, prepare := range map[string]func(testLedger, *Batch){
		"of a oneshot":           forVictim("migrate/0"),
		"of a member":            forVictim("quorum/0"),
		"of an external service": forVictim("unit/0"),
		"of an idle instance":    forVictim("single/0"),
		"of another grant":       func(_ testLedger, b *Batch) { b.AdvisoryPreemptions[0].Victims[0].Generation++ },
		"of a ready instance":    func(l testLedger, _ *Batch) { l.reportPhase("app/0", region.PhaseWarming) },
		"after readiness": func(l testLedger, _ *Batch) {
			l.reportPhase("app/0", region.PhaseRunning)
			l.reportPhase("app/0", region.PhaseUnready)
		},
		"twice":               func(l testLedger, b *Batch) { l.expectAdvisoryPreemption(*b, 1) },
		"in a pause":          func(l testLedger, _ *Batch) { l.submitControl(ActionPause, "region") },
		"in standby":          func(l testLedger, _ *Batch) { l.forceHandover() },
		"on a silent machine": func(l testLedger, _ *Batch) { l.suspendMachines(0, m1) },
		"without windows":     func(l testLedger, _ *Batch) { l.switchInferences(ActionDisableInference, InferenceWindows) },
		"beside an old node":  func(_ testLedger, b *Batch) { b.Version = Version3 },
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, inferenceManifest)
			l.expectWave("app/0 migrate/0 quorum/0 unit/0")
			batch := l.buildAdvisoryBatch("app/0", PreemptionOverload, time.Hour)
			prepare(l, &batch)
			l.expectAdvisoryPreemption(batch, 0)
		})
	}
}

func TestControlWithdrawsAnAdvisoryPreemption(t *testing.T) {
	for name, test := range map[string]struct {
		control       Control
		expectedCount int
	}{
		"pause":                  {Control{Action: ActionPause}, 0},
		"disable windows":        {Control{Action: ActionDisableInference, Inferences: InferenceWindows}, 0},
		"disable observed edges": {Control{Action: ActionDisableInference, Inferences: InferenceObservedEdges}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, inferenceManifest)
			l.expectWave("app/0")
			l.expectAdvisoryPreemption(l.buildAdvisoryBatch("app/0", PreemptionOverload, 0), 1)
			changes := l.applyBatch(Batch{Controls: []Control{test.control}})
			if test.expectedCount == 0 && !slices.Contains(changes.Assignments, m1) {
				t.Errorf("changed assignments = %v, expected that of m1", changes.Assignments)
			}
			l.submitControl(ActionResume, "region")
			l.switchInferences(ActionEnableInference, AllInferences)
			if orders := l.ListAdvisoryPreemptions(m1); len(orders) != test.expectedCount || l.getRecord("app/0").PreemptionCount != 1 {
				t.Errorf("orders = %v and record = %+v, expected %d orders and a PreemptionCount of 1", orders, l.getRecord("app/0"), test.expectedCount)
			}
		})
	}
}

func TestEachAdvisoryPreemptionDoublesTheSpareTimeUntilTheNextBoot(t *testing.T) {
	l := newRunningLedger(t, inferenceManifest)
	l.expectWave("app/0")
	l.expectAdvisoryPreemption(l.buildAdvisoryBatch("app/0", PreemptionYield, 0), 1)
	for _, step := range []struct {
		reason    PreemptionReason
		spareTime time.Duration
	}{{PreemptionOverload, 15 * time.Second}, {PreemptionOverload, 30 * time.Second}, {PreemptionYield, 4 * 80 * time.Second}} {
		l.restart(l.plan)
		l.grantAgain("app/0", region.PhaseReturned)
		l.expectAdvisoryPreemption(l.buildAdvisoryBatch("app/0", step.reason, step.spareTime-1), 0)
		l.expectAdvisoryPreemption(l.buildAdvisoryBatch("app/0", step.reason, step.spareTime), 1)
	}
	l.rebootMachines(m1)
	l.hearAllMachines()
	l.raiseGeneration()
	l.expectWave("app/0")
	l.expectAdvisoryPreemption(l.buildAdvisoryBatch("app/0", PreemptionOverload, 0), 1)
}

// The agent may be of an earlier release, or the start may have extended its timeout.
func TestFailureAfterADeclinedAdvisoryPreemptionCounts(t *testing.T) {
	l := newRunningLedger(t, inferenceManifest)
	l.expectWave("single/0")
	l.expectAdvisoryPreemption(l.buildAdvisoryBatch("single/0", PreemptionOverload, 0), 1)
	l.reportPhase("single/0", region.PhaseExited)
	l.raiseGeneration()
	l.expectWave("single/0", ReasonMaxAttempts)
	if orders := l.ListAdvisoryPreemptions(m1); len(orders) > 0 {
		t.Errorf("the orders %v outlast the start", orders)
	}
}

func TestDeclinedAdvisoryPreemptionDoesNotProtectABlockedStart(t *testing.T) {
	l := newStartingDependentLedger(t)
	l.applyBatch(l.buildAdvisoryBatch("app/0", PreemptionOverload, 0))
	l.crashDatabase()
	l.expectPreemption(l.buildPreemption("app/0"), 1)
}

func TestExcusesAreBoundedByMaxAttempts(t *testing.T) {
	for name, expectedCount := range map[string]int{"app/0": 4, "single/0": 1, "migrate/0": 2, "unlimited/0": 20} {
		l, attemptCount := newRunningLedger(t, inferenceManifest), 0
		for id := l.buildState(name, 0).Instance; attemptCount < 20 && l.CheckRecord(id) == ReasonNone; attemptCount++ {
			l.expectWave(name)
			l.reportPhase(name, region.PhaseExited)
			l.applyBatch(Batch{Excuses: []Excuse{{Grant: l.buildState(name, 0).Grant}}})
			l.raiseGeneration()
			l.restart(l.plan)
		}
		if record := l.getRecord(name); attemptCount != expectedCount || record.ExcusedCount > maxUnlimitedExcuses {
			t.Errorf("%s had %d attempts, expected %d; %d were excused", name, attemptCount, expectedCount, record.ExcusedCount)
		}
	}
}

func TestExcuseAppliesOnceAndOnlyToItsGrant(t *testing.T) {
	l := newRunningLedger(t, inferenceManifest)
	l.expectWave("app/0")
	stale := Excuse{Grant: l.buildState("app/0", 0).Grant}
	l.grantAgain("app/0", region.PhaseExited)
	l.reportPhase("app/0", region.PhaseExited)
	excuse := Excuse{l.buildState("app/0", 0).Grant, 1}
	l.applyBatch(Batch{Excuses: []Excuse{stale, excuse, excuse}})
	l.switchInferences(ActionDisableInference, AllInferences)
	l.applyBatch(Batch{Excuses: []Excuse{{Grant: excuse.Grant}}})
	if record := l.getRecord("app/0"); record.Failures != 1 || record.ExcusedCount != 1 {
		t.Errorf("the record is %+v, expected 1 failed and 1 excused attempt", record)
	}
}

func TestDisabledInferenceLastsUntilItIsEnabled(t *testing.T) {
	l := newRunningLedger(t, inferenceManifest)
	expectEnabled := func(step string, expected bool) {
		t.Helper()
		if actual := l.IsInferenceEnabled(InferenceWindows); actual != expected || !l.IsInferenceEnabled(InferenceObservedEdges) {
			t.Fatalf("after %s, the disabled inferences are %q", step, l.DisabledInferences())
		}
	}
	l.expectControl(l.buildControl(ActionDisableInference, "region"), false)
	l.switchInferences(ActionDisableInference, InferenceWindows)
	l.restart(l.plan)
	l.beginColdTerm()
	l.rebootMachines(m1, m2)
	l.hearAllMachines()
	expectEnabled("a power cut", false)
	l.expectActivation(l.stageManifest(inferenceManifest+"\n  - {name: added, machines: [m2]}"), "")
	l.forceHandover()
	expectEnabled("a plan change and a handover", false)
	l.startRecoveredLedger(l.buildRecoverySnapshot(l.State))
	expectEnabled("lumen recover", false)
	l.switchInferences(ActionEnableInference, AllInferences)
	expectEnabled("the opposite control", true)
}

func TestParseInferences(t *testing.T) {
	for text, expected := range map[string]Inferences{"windows": InferenceWindows, "observed-edges,windows": AllInferences, "all": AllInferences, "": 0, "windows,edges": 0} {
		if actual, err := ParseInferences(text); actual != expected || (err != nil) != (expected == 0) {
			t.Errorf("ParseInferences(%q) = %q, %v; expected %q", text, actual, err, expected)
		}
	}
}
