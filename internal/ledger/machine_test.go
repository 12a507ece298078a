package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P1, P5: the records that a running region left behind count for nothing after a cold start.
func TestColdStartSuspendsOldReadyRecords(t *testing.T) {
	l := newRunningLedger(t, databaseAndApp)
	l.startInstance("db/0")
	indexBeforeCut := l.index
	l.applyBatch(Batch{TermStart: TermStartCold})
	l.confirmMachine(m1, indexBeforeCut)
	l.confirmMachine(m2, l.index)
	if actual := l.ready.CountReady(0); actual != 0 {
		t.Errorf("CountReady(db) = %d, expected 0", actual)
	}
	l.expectWave("app/0", ReasonDependency)
	l.expectDraw(0, 2)
}

func TestFailoverKeepsAnswersAndGrantsOnlyOnHeardMachines(t *testing.T) {
	l := newRunningLedger(t, databaseAndApp)
	l.startInstance("db/0")
	l.applyBatch(Batch{TermStart: TermStartWarm})
	l.confirmMachine(m2, l.index)
	if actual := l.ready.CountReady(0); actual != 1 {
		t.Errorf("CountReady(db) = %d, expected 1", actual)
	}
	l.expectWave("app/0", ReasonDependency)
	l.confirmMachine(m1, l.index)
	l.expectWave("app/0")
}

// P1
func TestRebootedMachineWaitsForTheWatermark(t *testing.T) {
	l := newRunningLedger(t, databaseAndApp)
	l.startInstance("db/0")
	indexBeforeBoot := l.index
	l.registerAgent(m2, "second")
	l.confirmMachine(m2, l.index)
	l.applyBatch(Batch{Watermark: indexBeforeBoot})
	l.expectWave("app/0", ReasonMachine)
	l.hearAllMachines()
	l.expectWave("app/0")
}

// P1: a heartbeat from before another machine's reboot may be from before a shared power cut.
func TestConfirmationBelowTheWatermarkIsIgnored(t *testing.T) {
	l := newRunningLedger(t, databaseAndApp)
	l.startInstance("db/0")
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	heardIndex := l.index
	l.registerAgent(m2, "second")
	l.confirmMachine(m2, l.index)
	l.applyBatch(Batch{Watermark: l.index})
	l.confirmMachine(m1, heardIndex)
	l.expectWave("app/0", ReasonDependency)
}

// P3
func TestDelayedMessagesChangeNothing(t *testing.T) {
	l := newRunningLedger(t, databaseAndApp)
	oldRegistration := l.registerAgent(m1, "first")
	l.expectWave("db/0")
	oldBootReport := l.buildReport("db/0", region.PhaseRunning)
	current := l.registerAgent(m1, "second")
	l.expectDraw(0, 0)
	l.hearAllMachines()
	l.raiseGeneration()
	l.expectWave("db/0")

	oldBootReport.Instances[0].Generation = l.generation
	oldSequence := l.buildReport("db/0", region.PhaseRunning)
	oldGeneration := l.buildReport("db/0", region.PhaseRunning)
	oldGeneration.Instances[0].Generation--
	otherMachine := Report{Machine: m2, Registration: l.machines[m2].Registration, Sequence: 1, Instances: oldSequence.Instances}
	expected := l.machines[m1].Registration
	l.applyBatch(Batch{
		Registrations: []Registration{oldRegistration, current},
		Reports:       []Report{oldBootReport, oldGeneration, oldSequence, otherMachine},
	})
	l.expectPhase("db/0", region.PhaseStarting)
	if actual := l.machines[m1].Registration; actual != expected {
		t.Errorf("registration of m1 = %d, expected %d", actual, expected)
	}
}

func TestRegistrationRebindsTheInventoryAndClosesTheRest(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`
services:
  - {name: a, machines: [m1, m1, m1]}
  - {name: job, machines: [m1], type: oneshot}
  - {name: vm, machines: [m1], type: external}`)
	l.startInstance("a/0")
	l.expectWave("a/1 a/2 job/0 vm/0")
	l.reportPhase("job/0", region.PhaseCompleted)
	l.registerAgent(m1, "first", l.buildState("a/0", region.PhaseAdopted), l.buildState("a/1", region.PhaseRunning))
	for name, expected := range map[string]region.Phase{
		"a/0": region.PhaseRunning, "a/1": region.PhaseRunning, "a/2": region.PhaseIdle,
		"job/0": region.PhaseCompleted, "vm/0": region.PhaseStarting,
	} {
		l.expectPhase(name, expected)
	}
	if actual := l.getRecord("a/2").Failures; actual != 0 {
		t.Errorf("failures of a/2 = %d, expected 0", actual)
	}
	l.registerAgent(m1, "second")
	l.expectPhase("job/0", region.PhaseIdle)
	l.expectPhase("vm/0", region.PhaseIdle)
}

// P2: released watts may have been granted again.
func TestReportNeverRaisesACharge(t *testing.T) {
	l := newRunningLedger(t, databaseAndApp)
	l.startInstance("db/0")
	for _, phase := range []region.Phase{region.PhaseStarting, region.PhaseWarmingUnready, region.PhaseWarming} {
		l.reportPhase("db/0", phase)
		l.expectDraw(0, 2)
	}
}
