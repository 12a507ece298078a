package report

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/planning"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/testsupport"
)

// simulatedRun is a generated region and the history of its simulation.
type simulatedRun struct {
	simulation.Config
	historyPath string
	result      simulation.Result
	path        *planning.CriticalPath
}

// simulateRegion has no start_together groups, whose members a history dates apart.
func simulateRegion(t testing.TB, options workload.Options) simulatedRun {
	declared, played, err := workload.Generate(options)
	requireNoError(t, err)
	for id := range declared.Services {
		declared.Services[id].StartTogether = manifest.TogetherNone
	}
	run := simulatedRun{Config: simulation.NewConfig(declared, played), historyPath: filepath.Join(t.TempDir(), "run.history")}
	file, err := os.Create(run.historyPath)
	requireNoError(t, err)
	defer file.Close()
	run.History = file
	result, analyses, err := planning.Run(t.Context(), run.Config, planning.Options{CriticalPath: true})
	requireNoError(t, err)
	run.result, run.path = result, analyses.CriticalPath
	return run
}

// convertToLog returns ledger entries, at most one each 5 ms, for the boots, starts and reports of a run without faults.
func (r simulatedRun) convertToLog(t testing.TB) *testLog {
	file, err := os.Open(r.historyPath)
	requireNoError(t, err)
	defer file.Close()
	log, batch := newTestLog(r.Plan), ledger.Batch{}
	applyPending := func(now time.Duration) {
		log.applyBatch(batch.Time-log.Time(), batch)
		batch = ledger.Batch{Time: now, Generation: log.Generation(), Wave: ledger.Wave{Generation: log.Generation()}}
	}
	_, err = replayHistory(file, func(event *history.Event) {
		if now := event.Time.Sub(0); now > batch.Time+5*time.Millisecond {
			applyPending(now)
		}
		if event.Kind == history.MachineBoot {
			log.bootMachine(batch.Time-log.Time(), event.Machine)
		} else if event.Kind.IsPreparation() {
			log.addPreparationEvent(&batch, event)
		} else if event.Kind <= history.ProcessExit {
			log.addProcessEvent(&batch, event)
		}
	})
	requireNoError(t, err)
	applyPending(0)
	return log
}

func (l *testLog) addProcessEvent(batch *ledger.Batch, event *history.Event) {
	service := &l.Plan().Services[event.Service]
	id, phase := service.Instances[event.Index], region.PhaseRunning
	switch {
	case event.Kind == history.ProcessStart:
		batch.Generation = max(batch.Generation, l.GetInstance(id).Generation+1)
		batch.Wave = ledger.Wave{Generation: batch.Generation, Instances: append(batch.Wave.Instances, id)}
		for _, edge := range service.Dependencies {
			if waiver := (ledger.Waiver{Edge: edge, Cause: ledger.WaivedByTimeout}); l.AcceptsWaiver(waiver) {
				batch.Waivers = append(batch.Waivers, waiver)
			}
		}
		return
	case event.Kind == history.ProcessExit:
		phase = region.PhaseExited
	case service.Type == manifest.TypeOneshot:
		phase = region.PhaseCompleted
	case event.Kind == history.ProcessReady && service.Warmup > 0:
		phase = region.PhaseWarming
	}
	batch.Reports = append(batch.Reports, l.newReport(id, phase, len(batch.Reports)+1))
}

func (l *testLog) addPreparationEvent(batch *ledger.Batch, event *history.Event) {
	id := l.Plan().Services[event.Service].Instances[event.Index]
	if event.Kind == history.PreparationStart {
		batch.Preparations = append(batch.Preparations, id)
		return
	}
	report := l.newReport(id, region.PhaseCompleted, len(batch.Reports)+1)
	report.Instances[0].Grant = l.GetPreparationGrant(id)
	batch.Reports = append(batch.Reports, report)
}

func TestReportOfAHistoryAgreesWithItsSimulation(t *testing.T) {
	testsupport.SkipIfShort(t)
	for seed := range uint64(4) {
		run := simulateRegion(t, workload.Options{Seed: seed, Machines: 40, Instances: 1200, HardCycles: 1, Faults: 2 * int(seed), PreparedShare: float64(seed%2) / 2})
		report, err := BuildFromHistory(run.Manifest, run.Scenario, run.historyPath)
		requireNoError(t, err)
		if difference := cmp.Diff(run.result.Measures, report.Measures) + cmp.Diff(run.path, report.CriticalPath); difference != "" {
			t.Errorf("seed %d: the report differs from the simulation's result:\n%s", seed, difference)
		}
		if ready := report.Timeline.InstancesReady; ready[len(ready)-1] != run.result.InstancesReady || report.Verdict.Promises[4].Status != StatusNotShown {
			t.Errorf("seed %d: the timeline ends with %d ready instances:\n%s", seed, ready[len(ready)-1], report.FormatSummary())
		}
		for _, domain := range report.Timeline.Domains {
			if peak := slices.Max(domain.DrawWatts); peak <= domain.DrawWatts[0] || peak > slices.Max(domain.BudgetWatts) {
				t.Errorf("seed %d: %s peaks at %v watts, with the budgets %v", seed, domain.Name, peak, domain.BudgetWatts)
			}
		}
	}
}

func TestReportOfARecordingAgreesWithThatOfTheHistory(t *testing.T) {
	testsupport.SkipIfShort(t)
	compareRecordingWithHistory(t, 0)
	compareRecordingWithHistory(t, 0.5)
}

func compareRecordingWithHistory(t *testing.T, preparedShare float64) {
	run := simulateRegion(t, workload.Options{Seed: 1, Machines: 40, Instances: 1200, HardCycles: 1, PreparedShare: preparedShare})
	expected, err := BuildFromHistory(run.Manifest, nil, run.historyPath)
	requireNoError(t, err)
	actual := run.convertToLog(t).buildReport(t)
	isClose := cmp.Comparer(func(a, b float64) bool { return math.Abs(a-b) < 0.02 })
	if difference := cmp.Diff(expected.Services, actual.Services, isClose) + cmp.Diff(expected.ServingSeconds, actual.ServingSeconds, isClose); difference != "" ||
		actual.Verdict.Violations > 0 || actual.InstancesReady == 0 {
		t.Errorf("%s\n%s", actual.FormatSummary(), difference)
	}
	if isPrepared := slices.ContainsFunc(actual.Services, func(service Service) bool { return service.PreparedCount > 0 }); isPrepared != (preparedShare > 0) {
		t.Errorf("with the prepared share %v, the report shows preparations: %v", preparedShare, isPrepared)
	}
}

func BenchmarkReport(b *testing.B) {
	for _, scale := range []float64{0.05, 1} {
		b.Run(fmt.Sprint("scale=", scale), func(b *testing.B) {
			run := simulateRegion(b, workload.Options{Seed: 1, Scale: scale, HardCycles: 3})
			log, config := run.convertToLog(b), newNodeConfig(b)
			for name, first := range map[string]int{"apply_only": len(log.batches), "apply_and_record": 0} {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						recordBatches(b, newNodeConfig(b), run.Plan, log.batches, first, 2000)
					}
					b.ReportMetric(float64(len(log.batches)), "entries")
				})
			}
			recordBatches(b, config, run.Plan, log.batches, 0, 200)
			segments, err := recording.ListSegments(config.Directory)
			requireNoError(b, err)
			b.Logf("segments: %+v", segments)
			log = nil
			benchmarkPage(b, "from_recording", func() *Report { return buildFromDirectories(b, 0, config.Directory) })
			benchmarkPage(b, "from_history", func() *Report {
				report, err := BuildFromHistory(run.Manifest, run.Scenario, run.historyPath)
				requireNoError(b, err)
				return report
			})
		})
	}
}

func benchmarkPage(b *testing.B, name string, buildReport func() *Report) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			report := buildReport()
			page, err := report.FormatHTML()
			if err != nil || report.Verdict.Violations > 0 || len(report.Verdict.Limitations) > 0 {
				b.Fatal(err, report.FormatSummary())
			}
			b.ReportMetric(float64(len(page))/1024, "html-KiB")
			b.ReportMetric(float64(report.InstancesReady), "instances")
		}
	})
}
