package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// newStartingDependentLedger returns a ledger in which db is ready, and does not fit again beside the starts of app/0 and other/0.
func newStartingDependentLedger(t *testing.T) testLedger {
	l := newRunningLedger(t, `
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: db, min_ready: 1, start_watts: 60, machines: [m1, m2]}
  - {name: app, depends_on: [db], start_watts: 50, max_attempts: 1, machines: [m2]}
  - {name: other, machines: [m2]}`)
	l.startInstance("db/0")
	l.expectWave("app/0 other/0")
	return l
}

func (l testLedger) crashDatabase() {
	l.reportPhase("db/0", region.PhaseExitedAfterReady)
	l.raiseGeneration()
}

func (l testLedger) buildPreemption(victim string) Preemption {
	return Preemption{Beneficiary: regiontest.FindInstance(l.plan, "db/1"), Victims: []region.Grant{l.buildState(victim, region.PhaseStarting).Grant}}
}

func (l testLedger) expectPreemption(preemption Preemption, expectedCount int) {
	l.t.Helper()
	changes := l.applyBatch(Batch{Preemptions: []Preemption{preemption}})
	if actual := l.ListPreemptions(m2); len(changes.Preempted) != expectedCount || len(changes.Events) != expectedCount || len(actual) != expectedCount {
		l.t.Fatalf("%+v preempted %v with the orders %v and %d events, expected %d of each", preemption, changes.Preempted, actual, len(changes.Events), expectedCount)
	}
}

func TestPreemptionIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(testLedger, *Preemption){
		"while the dependency is ready": func(testLedger, *Preemption) {},
		"after a mere suspension":       func(l testLedger, _ *Preemption) { l.applyBatch(Batch{Suspensions: []region.MachineID{m1}}) },
		"of an unrelated start":         func(l testLedger, p *Preemption) { l.crashDatabase(); *p = l.buildPreemption("other/0") },
		"of another grant":              func(l testLedger, p *Preemption) { l.crashDatabase(); p.Victims[0].Generation++ },
		"in a pause":                    func(l testLedger, _ *Preemption) { l.crashDatabase(); l.setPaused(true) },
		"of a ready instance": func(l testLedger, _ *Preemption) {
			l.reportPhase("app/0", region.PhaseWarming)
			l.crashDatabase()
		},
		"if the dependency fits": func(l testLedger, _ *Preemption) {
			l.crashDatabase()
			l.applyBatch(Batch{Controls: []Control{NewBudgetControl(0, 111*region.Watt)}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newStartingDependentLedger(t)
			preemption := l.buildPreemption("app/0")
			prepare(l, &preemption)
			l.expectPreemption(preemption, 0)
		})
	}
}

func TestPreemptionIsNoFailedAttemptAndIsRememberedForTheBoot(t *testing.T) {
	l := newStartingDependentLedger(t)
	l.crashDatabase()
	l.expectPreemption(l.buildPreemption("app/0"), 1)
	l.expectWave("db/0", ReasonBudget) // P2: the power returns with the exit
	l.reportPhase("app/0", region.PhaseExited)
	l.startInstance("db/0")
	l.expectWave("app/0")
	l.crashDatabase()

	repeat := l.buildPreemption("app/0")
	l.expectPreemption(repeat, 0)
	repeat.AllowsRepeat = true
	l.expectPreemption(repeat, 1)
	restored, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
	if err != nil || len(restored.ListPreemptions(m2)) != 1 {
		t.Fatalf("the restored snapshot lacks the preemption; error %v", err)
	}
	l.registerAgent(m2, "second")
	if l.getRecord("app/0").Hold != 0 {
		t.Errorf("Hold after a reboot = %d, expected 0", l.getRecord("app/0").Hold)
	}
}

func TestReadinessWithdrawsAPreemption(t *testing.T) {
	l := newStartingDependentLedger(t)
	l.registerAgent(m1, "second")
	l.hearAllMachines()
	l.expectPreemption(l.buildPreemption("app/0"), 1)
	l.reportPhase("app/0", region.PhaseRunning)
	if len(l.ListPreemptions(m2)) > 0 {
		t.Errorf("ListPreemptions = %v for a ready instance, expected none", l.ListPreemptions(m2))
	}
}
