package report

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func expectSummary(t *testing.T, report *Report, hasFindings bool, substrings ...string) {
	t.Helper()
	text := report.FormatSummary()
	if report.HasFindings() != hasFindings {
		t.Errorf("HasFindings() = %v for:\n%s", !hasFindings, text)
	}
	for _, expected := range substrings {
		if excluded, isExcluded := strings.CutPrefix(expected, "!"); strings.Contains(text, excluded) == isExcluded {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
}

func (l *testLog) applyControl(delay time.Duration, action ledger.Action, kind target.Kind, id uint32) {
	l.applyBatch(delay, ledger.Batch{Controls: []ledger.Control{{Action: action, Target: target.Target{Kind: kind, ID: id}, ObservedIndex: l.Index()}}})
}

func (l *testLog) startInstance(delay, duration time.Duration, id region.InstanceID) {
	l.grantInstances(delay, id)
	l.reportPhase(duration, id, region.PhaseRunning)
}

func (l *testLog) silenceMachines(machines ...region.MachineID) {
	l.applyBatch(time.Second, ledger.Batch{Suspensions: machines})
	l.applyBatch(30*time.Second, ledger.Batch{Absences: machines})
}

func newBootedLog(t *testing.T, text string, machines ...region.MachineID) *testLog {
	log := newTestLog(regiontest.CompilePlan(t, text))
	for _, machine := range machines {
		log.bootMachine(0, machine)
	}
	return log
}

func TestWattsFreedByStayOffAreNoViolation(t *testing.T) {
	log := newBootedLog(t, `
domains: [{name: site, budget_watts: 300}]
machines:
- {name: m1, address: 127.1.0.1, domain: site, idle_watts: 100}
- {name: m2, address: 127.1.0.2, domain: site, idle_watts: 100}
services: [{name: db, machines: [m1], start_watts: 150}]
`, 0)
	log.applyControl(time.Second, ledger.ActionStayOff, target.Machine, 1)
	log.startInstance(time.Second, time.Second, 0)
	expectSummary(t, log.buildReport(t), false, "P2 held")
}

func TestReportShowsAnOutageFromWhichNoMachineHasReturned(t *testing.T) {
	log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
	log.applyBatch(time.Hour, ledger.Batch{TermStart: ledger.TermStartCold})
	expectSummary(t, log.buildReport(t), true, "2 of 2 machines are silent, which leaves 2 services unserved")
	log.confirmMachine(0)
	log.confirmMachine(1)
	expectSummary(t, log.buildReport(t), false)
}

func TestReportFromDirectoriesLastsWhileALeaderIsKnown(t *testing.T) {
	log, config := newBootedLog(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m2], min_ready: 1}]", 0, 1), newNodeConfig(t)
	log.startInstance(0, time.Second, 0)
	log.grantInstances(0, 1)
	recordBatches(t, config, log.Plan(), log.batches, 0, 1)
	for leaderless, isStalled := range map[time.Duration]bool{0: true, 9 * time.Minute: false} {
		requireNoError(t, recording.SavedTime{LedgerTime: 10 * time.Minute, RecoveryIndex: 1, LeaderlessDuration: leaderless}.Write(config.Directory))
		expectSummary(t, buildFromDirectories(t, 0, config.Directory), isStalled)
	}
}

func TestReportOfAHistoryHasTheStallsAndCausesOfItsRun(t *testing.T) {
	const directory = "../../../examples/stalls/stranded-power/"
	declared, err := manifest.Load(directory + "region.yaml")
	requireNoError(t, err)
	played, err := scenario.Load(directory+"scenario.yaml", declared)
	requireNoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "run.history"))
	requireNoError(t, err)
	defer file.Close()
	config := simulation.NewConfig(declared, played)
	config.History = file
	result, err := simulation.Run(t.Context(), config)
	requireNoError(t, err)
	report, err := BuildFromHistory(declared, played, file.Name())
	requireNoError(t, err)
	expectSummary(t, report, true, "("+result.RootCauses[0].Cause+")", "waiting): "+result.Stalls[0].Cause)
}

func TestDeadMachineDoesNotKeepTheRegionFromServing(t *testing.T) {
	log := newBootedLog(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m2], min_ready: 1}]", 0, 1)
	log.silenceMachines(1)
	log.startInstance(0, 5*time.Minute, 0)
	expectSummary(t, log.buildReport(t), false, "serving_seconds         331.000")
}

func TestLoweredMinReadyCountsFromItsAction(t *testing.T) {
	const services = "services:\n- {name: db, machines: [m1, m2], min_ready: 2}\n"
	for _, text := range []string{services, services + "- {name: app, machines: [m1], depends_on: [db]}"} {
		log := newBootedLog(t, regiontest.TwoMachines+text, 0)
		log.startInstance(0, time.Minute, 0)
		log.applyBatch(9*time.Minute, ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionSetMinReady, Target: target.Target{Kind: target.Service}, MinReady: 1}}})
		if text != services {
			log.startInstance(0, 0, 2)
		}
		report := log.buildReport(t)
		expectSummary(t, report, false, "serving_seconds         600.000", "9m0s waiting for an operator", "ran set_min_ready service/db")
		if *report.Services[0].ReadySeconds != 600 {
			t.Errorf("db had min_ready after %v s, expected 600", *report.Services[0].ReadySeconds)
		}
	}
}

func TestWaitUnderAnOrderNamesIt(t *testing.T) {
	for action, cause := range map[ledger.Action]string{ledger.ActionPause: "paused the region", ledger.ActionStop: "stopped region"} {
		log := newBootedLog(t, chainRegion, 0, 1)
		log.applyControl(0, action, target.Region, 0)
		log.applyBatch(time.Hour, ledger.Batch{})
		expectSummary(t, log.buildReport(t), true, "an operator has "+cause, "!no progress")
	}
}

func TestLedgerOutageIsNotBlamedOnAService(t *testing.T) {
	log, config := newBootedLog(t, chainRegion, 0, 1), newNodeConfig(t)
	log.grantInstances(0, 0)
	recordBatches(t, config, log.Plan(), log.batches, 0, 1)
	collection, err := recording.CollectFromDirectories([]string{config.Directory})
	requireNoError(t, err)
	collection.Newest = client.RecordingIndex{Recovery: 1, LedgerIndex: uint64(log.Index()), ElapsedSeconds: 500}
	report, err := BuildFromRecording(collection, 0)
	requireNoError(t, err)
	expectSummary(t, report, true, "The ledger has no leader", "as last known", "!waiting):")

	report.SetVerdict(KindDrill, verify.Report{})
	expectSummary(t, report, true, "No ledger node leads", "P1 partly shown")

	log.applyBatch(610*time.Second, ledger.Batch{TermStart: ledger.TermStartCold})
	log.confirmMachine(0)
	log.confirmMachine(1)
	log.reportPhase(0, 0, region.PhaseRunning)
	log.startInstance(0, time.Second, 1)
	expectSummary(t, log.buildReport(t), false, "10m0s without a ledger quorum")
}

func TestOnlyAnActionOnTheInstanceEndsItsBackoff(t *testing.T) {
	for name, test := range map[string]struct {
		control    ledger.Control
		stallCount int
	}{
		"budget":        {ledger.NewBudgetControl(0, 900*region.Watt), 0},
		"other service": {ledger.Control{Action: ledger.ActionRetry, Target: target.Target{Kind: target.Service, ID: 1}}, 0},
		"own service":   {ledger.Control{Action: ledger.ActionRetry, Target: target.Target{Kind: target.Service}}, 1},
	} {
		log := newBootedLog(t, chainRegion, 0, 1)
		log.grantInstances(0, 0)
		log.reportPhase(time.Second, 0, region.PhaseExited)
		log.applyBatch(50*time.Second, ledger.Batch{Controls: []ledger.Control{test.control}})
		log.startInstance(10*time.Second, time.Second, 0)
		if stalls := log.buildReport(t).EndedStalls; len(stalls) != test.stallCount {
			t.Errorf("%s: ended stalls %+v, expected %d", name, stalls, test.stallCount)
		}
	}
}

func TestFalseFenceIsAFinding(t *testing.T) {
	log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
	log.silenceMachines(1)
	log.applyControl(0, ledger.ActionFence, target.Machine, 1)
	log.applyBatch(time.Second, ledger.Batch{Registrations: []ledger.Registration{{
		Machine: 1, Previous: log.GetMachine(1).Registration, BootID: log.GetMachine(1).BootID, Nonce: 99,
		Inventory: []region.InstanceState{{Grant: region.Grant{Instance: 1, Generation: log.Generation()}, Phase: region.PhaseRunning}},
	}}})
	log.confirmMachine(1)
	expectSummary(t, log.buildReport(t), true, "false_fence for machine/m2", "P2 not shown")
}

func TestCriticalPathIncludesReadinessThatReturns(t *testing.T) {
	log := newBootedLog(t, chainRegion, 0, 1)
	log.startInstance(0, time.Second, 0)
	log.grantInstances(0, 1)
	log.reportPhase(0, 0, region.PhaseUnready)
	log.reportPhase(time.Second, 1, region.PhaseRunning)
	log.reportPhase(time.Minute, 0, region.PhaseRunning)
	if total := log.buildReport(t).CriticalPath.Total; math.Abs(total.Starting-1)+math.Abs(total.Other-61) > 0.01 {
		t.Errorf("the path has %+v, expected 1 s starting and 61 s of other waits", total)
	}
}
