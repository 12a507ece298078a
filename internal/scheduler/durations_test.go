package scheduler

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l *testLeader) expectPrediction(id region.ServiceID, expected time.Duration) {
	l.t.Helper()
	if actual := l.predictDuration(id, l.state.GetExpectedDuration(id)); actual.Round(5*time.Second) != expected {
		l.t.Fatalf("predictDuration(%d) = %v, expected about %v", id, actual, expected)
	}
}

// restartFromSnapshot replaces the leader by one that has only the ledger's records, and reboots every machine.
func (l *testLeader) restartFromSnapshot(manifestBody string) {
	state, err := ledger.RestoreState(regiontest.CompilePlan(l.t, manifestBody), l.state.CaptureSnapshot().Encode())
	if err != nil {
		l.t.Fatal(err)
	}
	l.Scheduler = New(l.now, state, Config{Speed: 1})
	l.bootRegion()
}

func TestPredictionCountsUnfinishedStarts(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, formatOneMachine(1)+` [{name: slow, start_estimate: 1s, machines: [m1, m1]}]`)
	l.advanceTime(time.Minute)
	l.applyBatch(ledger.Batch{})
	l.expectPrediction(0, time.Minute)
	l.reportStarts("slow", region.PhaseRunning)
	l.advanceTime(10 * time.Minute)
	l.applyBatch(ledger.Batch{})
	l.expectPrediction(0, (1+maxStragglerFactor)*time.Minute/2)
}

func TestRecordedDurationOrdersTheNextRecoveryUntilTheEstimateChanges(t *testing.T) {
	body := formatOneMachine(1) + `
  - {name: slow, start_estimate: 1s, machines: [m1]}
  - {name: fast, start_estimate: 20s, machines: [m1]}`
	l := newTestLeader(t, PolicyDefault, body)
	l.expectStarting(startCounts{"fast": 1})
	l.reportStarts("fast", region.PhaseRunning)
	l.advanceTime(time.Minute)
	l.reportStarts("slow", region.PhaseRunning)
	l.advanceTime(time.Second)

	l.restartFromSnapshot(body)
	l.expectPrediction(0, time.Minute)
	l.expectStarting(startCounts{"slow": 1})
	l.restartFromSnapshot(strings.Replace(body, " 1s", " 2s", 1))
	l.expectStarting(startCounts{"fast": 1})
}

func TestRestartBesideRunningInstancesIsNotRecorded(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services: [{name: db, min_ready: 1, machines: [m1, m2]}]`)
	l.advanceTime(time.Minute)
	l.reportStarts("db", region.PhaseRunning)
	l.advanceTime(time.Second)
	l.Scheduler = New(l.now, l.state, Config{Speed: 1}) // its sample is empty
	l.bootMachine(0)
	l.expectStarting(startCounts{"db": 1})
	l.reportStarts("db", region.PhaseRunning)
	l.advanceTime(time.Second)
	if actual := l.state.GetExpectedDuration(0); actual.Round(5*time.Second) != time.Minute {
		t.Errorf("GetExpectedDuration = %v, expected about 1m", actual)
	}
}

func TestContradictedRecordsYieldToTheEstimates(t *testing.T) {
	body := formatOneMachine(1) + `
  - {name: base, start_estimate: 40m, machines: [m1]}
  - {name: short, start_estimate: 20s, depends_on: [base], machines: [m1]}
  - {name: long, start_estimate: 10m, depends_on: [base], machines: [m1]}`
	for baseDuration, expectedFirst := range map[time.Duration]string{3 * time.Second: "short", 40 * time.Minute: "long"} {
		l := newTestLeader(t, PolicyDefault, body)
		for _, start := range []struct {
			service  string
			duration time.Duration
		}{{"base", 0}, {"long", 0}, {"short", 3 * time.Second}} {
			l.expectStarting(startCounts{start.service: 1})
			l.advanceTime(start.duration)
			l.reportStarts(start.service, region.PhaseRunning)
		}
		l.advanceTime(time.Second)

		l.restartFromSnapshot(body)
		l.expectStarting(startCounts{"base": 1})
		l.advanceTime(baseDuration / 2)
		l.applyBatch(ledger.Batch{}) // the samples follow the ledger time
		l.advanceTime(baseDuration / 2)
		l.reportStarts("base", region.PhaseRunning)
		l.expectStarting(startCounts{expectedFirst: 1})
	}
}

func TestNewStartsDoNotRestoreTheTrustInContradictedRecords(t *testing.T) {
	body := formatOneMachine(1000) + `
  - {name: base, start_estimate: 40m, machines: [m1]}
  - {name: app, start_estimate: 40m, depends_on: [base], machines: [m1]}`
	l := newTestLeader(t, PolicyDefault, body)
	for _, service := range []string{"base", "app"} {
		l.advanceTime(3 * time.Second)
		l.reportStarts(service, region.PhaseRunning)
	}
	l.advanceTime(time.Minute)

	l.restartFromSnapshot(body)
	l.expectStarting(startCounts{"base": 1})
	l.advanceTime(40 * time.Minute)
	l.applyBatch(ledger.Batch{}) // the samples follow the ledger time
	l.reportStarts("base", region.PhaseRunning)
	l.expectStarting(startCounts{"app": 1})
	if l.AreRecordsTrusted() {
		t.Error("AreRecordsTrusted() = true, although the only finished start has contradicted its record")
	}
}
