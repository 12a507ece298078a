package ledger

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestExitIsClassifiedByTheTimeSinceFirstReadiness(t *testing.T) {
	const stepDuration = 25 * time.Second
	running, unready, exited := region.PhaseRunning, region.PhaseUnready, region.PhaseExited
	for name, test := range map[string]struct {
		phases   []region.Phase // stepDuration apart; the first is from the launch or the inventory
		expected region.Phase
	}{
		"never ready":           {[]region.Phase{region.PhaseStarting, exited}, exited},
		"after 50 s":            {[]region.Phase{region.PhaseStarting, running, unready, exited}, region.PhaseExitedEarly},
		"after 75 s":            {[]region.Phase{region.PhaseStarting, running, unready, running, exited}, region.PhaseExitedAfterReady},
		"repeated report":       {[]region.Phase{region.PhaseStarting, running, exited, exited, exited}, region.PhaseExitedEarly},
		"ready before adoption": {[]region.Phase{running, exited}, region.PhaseExitedAfterReady},
		"adopted without state": {[]region.Phase{region.PhaseAdopted, running, exited}, region.PhaseExitedAfterReady},
	} {
		var classifier ExitClassifier
		grant := region.Grant{Generation: 1}
		state := region.InstanceState{Grant: grant, Phase: test.phases[0]}
		for step, phase := range test.phases[1:] {
			state = classifier.ClassifyState(clock.Instant(0).Add(time.Duration(step)*stepDuration), 1, state, region.InstanceState{Grant: grant, Phase: phase})
		}
		if state.Phase != test.expected {
			t.Errorf("%s: phase = %v, expected %v", name, state.Phase, test.expected)
		}
	}
}

func TestReadinessResetsFailuresOnlyInVersion1Entries(t *testing.T) {
	for version, expected := range map[Version]uint16{LatestVersion: 1, Version2: 1, Version1: 0} {
		l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1]}]`)
		l.expectWave("a/0")
		l.reportPhase("a/0", region.PhaseExitedEarly)
		l.raiseGeneration()
		l.expectWave("a/0")
		l.applyBatch(Batch{Version: version, Reports: []Report{l.buildReport("a/0", region.PhaseRunning)}})
		if actual := l.getRecord("a/0").Failures; actual != expected {
			t.Errorf("version %d: %d failures, expected %d", version, actual, expected)
		}
	}
}

func TestRestartRequestStopsOneUnreadyInstanceOfAService(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1, m2]}]`)
	expectStop := func(name string, expected bool) {
		t.Helper()
		l.reportPhase(name, region.PhaseUnreadyTimedOut)
		if actual := l.getRecord(name).IsStopping(); actual != expected {
			t.Fatalf("%s is stopping = %t, expected %t", name, actual, expected)
		}
	}
	l.startInstance("a/0")
	l.startInstance("a/1")
	expectStop("a/0", false) // it is ready
	l.reportPhase("a/0", region.PhaseUnready)
	l.reportPhase("a/1", region.PhaseUnready)
	l.applyBatch(Batch{Controls: []Control{{Action: ActionPause}}})
	expectStop("a/0", false)
	l.applyBatch(Batch{Controls: []Control{{Action: ActionResume}}})
	expectStop("a/0", true)
	expectStop("a/1", false)
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}, Absences: []region.MachineID{m1}})
	expectStop("a/1", true) // a dead machine does not block the others
	l.reportPhase("a/1", region.PhaseExitedEarly)
	if actual := l.getRecord("a/1").Failures; actual != 0 {
		t.Errorf("%d failures after an ordered stop, expected 0", actual)
	}
}

func TestUnreadyTimeoutRestartsAnInstanceWhoseReadinessWasNotRecorded(t *testing.T) {
	l := newRunningLedger(t, formatMachines(1))
	l.expectWave("db/0")
	l.registerAgent(m1, "first", l.buildState("db/0", region.PhaseUnready))
	l.reportPhase("db/0", region.PhaseUnreadyTimedOut)
	l.expectStops("db/0")
}

func TestUnreadyTimeoutStopsNoInstanceOfARefusedService(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1]}]`)
	l.startInstance("a/0")
	l.applyServices("{name: a, machines: [m1], depends_on: [b]}, {name: b, machines: [m1], depends_on: [a]}")
	l.reportPhase("a/0", region.PhaseUnready)
	if l.reportPhase("a/0", region.PhaseUnreadyTimedOut); l.getRecord("a/0").IsStopping() {
		t.Error("a/0 is stopping, although it cannot be granted again")
	}
}
