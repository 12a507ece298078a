package report

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/server/timeline"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const chainRegion = regiontest.TwoMachines + `services:
- {name: db, machines: [m1], start_watts: 600, run_watts: 100, start_estimate: 10s}
- {name: app, machines: [m2], start_watts: 500, run_watts: 50, depends_on: [db]}
`

// recoverChain boots at 5 s, and has db ready at 25 s and app at 32 s.
func (l *testLog) recoverChain() *testLog {
	l.bootMachine(5*time.Second, 0)
	l.bootMachine(0, 1)
	for id, duration := range []time.Duration{20 * time.Second, 7 * time.Second} {
		l.grantInstances(0, region.InstanceID(id))
		l.reportPhase(duration, region.InstanceID(id), region.PhaseRunning)
	}
	return l
}

func TestRecordsFromBeforeAPowerCutDoNotCount(t *testing.T) {
	log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
	log.applyBatch(time.Hour, ledger.Batch{TermStart: ledger.TermStartCold})
	log.bootMachine(time.Second, 1)
	config := newNodeConfig(t)
	recordBatches(t, config, log.Plan(), log.batches, 0, 1)

	latest := buildFromDirectories(t, 0, config.Directory)
	if latest.InstancesReady != 0 || latest.ServicesUnserved != 2 || latest.ServingSeconds != nil || !strings.Contains(latest.RootCauses[0].Cause, "m1") {
		t.Errorf("with m1 dark, the report says:\n%s", latest.FormatSummary())
	}
	first := buildFromDirectories(t, 1, config.Directory)
	db, draws := first.Services[0], first.Timeline.Domains[0].DrawWatts
	if *first.ServingSeconds != 32 || *db.MedianSeconds != 20 || db.EstimateSeconds != 10 || len(first.CriticalPath.Steps) != 2 ||
		slices.Max(draws) != 600 || first.EndSeconds != 32 || first.HasFindings() || first.Verdict.Promises[0].Status != StatusHeld {
		t.Errorf("the first recovery has db %+v and the draws %v:\n%s", db, draws, first.FormatSummary())
	}
}

// The ledger obeys a lenient plan, while the recording names a strict one.
func TestVerdictNamesTheBrokenPromise(t *testing.T) {
	lenient := strings.Replace(chainRegion, ", depends_on: [db]", "", 1)
	for promise, strict := range map[string]string{
		"P1": strings.Replace(lenient, "name: db,", "name: db, depends_on: [app],", 1),
		"P2": strings.Replace(lenient, "start_watts: 500", "start_watts: 901", 1),
		"P4": strings.Replace(lenient, "name: app,", "name: app, depends_on: [app],", 1),
	} {
		log, config := newTestLog(regiontest.CompilePlan(t, lenient)).recoverChain(), newNodeConfig(t)
		config.InitialPlan = regiontest.CompilePlan(t, strict).Encode()
		recordBatches(t, config, log.Plan(), log.batches, 0, 1)
		report := buildFromDirectories(t, 0, config.Directory)
		if !strings.HasPrefix(report.FormatSummary(), promise+" (") || report.ServingSeconds != nil {
			t.Errorf("E6: with %s broken, the report says:\n%s", promise, report.FormatSummary())
		}
		for _, actual := range report.Verdict.Promises {
			if (actual.Status == StatusViolated) != (actual.Promise == promise) {
				t.Errorf("with %s broken, %s is %s", promise, actual.Promise, actual.Status)
			}
		}
	}
}

func TestNodesFillEachOthersGaps(t *testing.T) {
	log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
	restarted, other := newNodeConfig(t), newNodeConfig(t)
	recordBatches(t, restarted, log.Plan(), log.batches[:5], 0, 1)
	recordBatches(t, restarted, log.Plan(), log.batches, 7, 1)
	recordBatches(t, other, log.Plan(), log.batches[:8], 3, 1)

	if difference := cmp.Diff(log.buildReport(t), buildFromDirectories(t, 0, restarted.Directory, other.Directory)); difference != "" {
		t.Errorf("the report of two partial recordings differs from that of a whole one:\n%s", difference)
	}
	partial := buildFromDirectories(t, 0, restarted.Directory)
	if verdict := partial.Verdict; verdict.Violations > 0 || verdict.Promises[0].Status != StatusPartlyHeld || partial.InstancesReady != 2 ||
		len(verdict.Limitations) != 1 || !strings.Contains(verdict.Limitations[0], "from 5.0 s to 25.0 s") {
		t.Errorf("with a gap, the report says:\n%s", partial.FormatSummary())
	}
}

func TestDamagedSegmentNeverYieldsAViolation(t *testing.T) {
	log, config := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain(), newNodeConfig(t)
	recordBatches(t, config, log.Plan(), log.batches, 0, 1)
	collection, err := recording.CollectFromDirectories([]string{config.Directory})
	requireNoError(t, err)
	collection.Newest = client.RecordingIndex{Recovery: 1, LedgerIndex: uint64(log.Index())}
	content, err := collection.Segments[0].Load()
	requireNoError(t, err)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 0x41
		for _, damaged := range [][]byte{content[:offset], flipped} {
			collection.Segments[0].Load = func() ([]byte, error) { return damaged, nil }
			report, err := BuildFromRecording(collection, 0)
			if err == nil && (report.Verdict.Violations > 0 || report.InstancesReady < 2 && len(report.Verdict.Limitations) == 0) {
				t.Fatalf("with damage at offset %d, the report says:\n%s", offset, report.FormatSummary())
			}
		}
	}
}

func TestRecordingStaysWithinItsSize(t *testing.T) {
	log, config := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain(), newNodeConfig(t)
	for range 500 {
		log.reportPhase(time.Second, 1, region.PhaseExited)
		log.grantInstances(time.Second, 1)
	}
	config.MaxBytes = 8000
	recordBatches(t, config, log.Plan(), log.batches, 0, 1)
	segments, err := recording.ListSegments(config.Directory)
	requireNoError(t, err)
	var totalBytes int64
	for _, segment := range segments {
		totalBytes += segment.Bytes
	}
	verdict := buildFromDirectories(t, 0, config.Directory).Verdict
	if totalBytes > config.MaxBytes || totalBytes < config.MaxBytes/2 || len(verdict.Limitations) != 1 || verdict.Violations > 0 {
		t.Errorf("%d segments take %d bytes of %d, with the verdict %+v", len(segments), totalBytes, config.MaxBytes, verdict)
	}
}

func TestFailedWriteIsLoggedOnceAndStopsNoEntry(t *testing.T) {
	log, config := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain(), newNodeConfig(t)
	var output bytes.Buffer
	config.Directory, config.Logger = filepath.Join(config.Directory, "file"), slog.New(slog.NewTextHandler(&output, nil))
	requireNoError(t, os.WriteFile(config.Directory, nil, 0o600))
	if _, state := recordBatches(t, config, log.Plan(), log.batches, 0, 1); state.Index() != log.Index() || strings.Count(output.String(), "\n") != 1 {
		t.Errorf("the node applied %d of %d entries, and logged:\n%s", state.Index(), log.Index(), &output)
	}
}

func TestTimelineSurvivesARestart(t *testing.T) {
	log := newTestLog(regiontest.CompilePlan(t, chainRegion)).recoverChain()
	exportTimeline := func(recorder *recording.Recorder, state *ledger.State) *client.Timeline {
		return recorder.CopyTimeline(state, 40*time.Second).Export(state.Plan(), 1, timeline.Selection{})
	}
	expected := exportTimeline(recordBatches(t, newNodeConfig(t), log.Plan(), log.batches, 0, 1))
	for snapshotIndex, hasGap := range map[int]bool{1: false, 7: true} {
		config := newNodeConfig(t)
		recordBatches(t, config, log.Plan(), log.batches[:5], 0, 1)
		actual := exportTimeline(recordBatches(t, config, log.Plan(), log.batches, snapshotIndex, 1))
		if ready := actual.InstancesReady; cmp.Equal(expected, actual) == hasGap || slices.Contains(ready, client.UnknownSample) != hasGap || ready[0] != 0 || ready[len(ready)-1] != 2 {
			t.Errorf("after a snapshot at index %d, InstancesReady = %v; without a restart it is %v", snapshotIndex, ready, expected.InstancesReady)
		}
	}
}

// The ledger keeps P1 to P4 whatever is proposed, so any violation is an error of the translation.
func TestAnyLedgerRunHasNoViolation(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`services:
- {name: mount, type: oneshot, machines: [m1, m2], start_watts: 100}
- {name: quorum, machines: [m1, m2], min_ready: 2, start_together: true, start_watts: 100, run_watts: 10, max_dependent_starts: 1}
- {name: db, machines: [m1, m2], min_ready: 1, max_starts: 1, warmup: 5s, start_watts: 400, run_watts: 100, depends_on: [{service: mount, scope: machine}]}
- {name: app, machines: [m1, m2], start_watts: 300, run_watts: 50, depends_on: [quorum, {service: db, kind: soft}]}
`)
	phases := []region.Phase{region.PhaseWarming, region.PhaseRunning, region.PhaseRunning, region.PhaseUnready, region.PhaseExited, region.PhaseReturned, region.PhaseObserved}
	rapid.Check(t, func(r *rapid.T) {
		log := newTestLog(compiled)
		log.bootMachine(0, 0)
		log.bootMachine(0, 1)
		for range 150 {
			delay, machine := time.Duration(rapid.IntRange(0, 15).Draw(r, "seconds"))*time.Second, region.MachineID(rapid.IntRange(0, 1).Draw(r, "machine"))
			applyControl := func(control ledger.Control) { log.applyBatch(delay, ledger.Batch{Controls: []ledger.Control{control}}) }
			switch step := rapid.IntRange(0, 30).Draw(r, "step"); {
			case step < 2:
				log.reportPhase(delay, region.InstanceID(step), region.PhaseCompleted)
			case step < 8:
				log.reportPhase(delay, region.InstanceID(step), rapid.SampledFrom(phases).Draw(r, "phase"))
			case step < 12:
				log.confirmMachine(machine)
			case step == 12:
				log.bootMachine(delay, machine)
			case step == 13:
				log.applyBatch(delay, ledger.Batch{Suspensions: []region.MachineID{machine}})
			case step == 14:
				log.applyBatch(30*time.Second, ledger.Batch{Absences: []region.MachineID{machine}})
			case step == 15:
				log.applyBatch(delay, ledger.Batch{TermStart: ledger.TermStartCold})
			case step == 16:
				applyControl(ledger.NewBudgetControl(0, region.Milliwatts(rapid.IntRange(0, 1500).Draw(r, "watts"))*region.Watt))
			case step == 17:
				applyControl(ledger.Control{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine, ID: uint32(machine)}, ObservedIndex: log.Index()})
			case step == 18 && log.Index() > 100:
				applyControl(ledger.Control{Action: rapid.SampledFrom([]ledger.Action{ledger.ActionHandover, ledger.ActionArm, ledger.ActionStop, ledger.ActionStart}).Draw(r, "action"), IsForced: true})
			default:
				log.grantInstances(delay, 0, 1, 2, 3, 4, 5, 6, 7)
			}
		}
		if report := log.buildReport(t); report.Verdict.Violations > 0 || len(report.Verdict.Limitations) > 0 {
			r.Fatal(report.FormatSummary())
		}
	})
}
