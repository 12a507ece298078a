package dashboard_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/inspect"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/server/timeline"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// savedCluster repeats the answers that benchmarks/operator/viewers has saved.
type savedCluster map[string]json.RawMessage

func (c savedCluster) GetStatus(context.Context) (status *client.Status, err error) {
	err = json.Unmarshal(c["/v1/status"], &status)
	return status, err
}

func (c savedCluster) ReadFromNewestNode(_ context.Context, _ *client.Status, path string) ([]byte, error) {
	name, _, _ := strings.Cut(path, "=")
	return c[name], nil
}

// simulateAnswers returns what the leader of a simulated full region answers once 40% of the instances are ready.
func simulateAnswers(b *testing.B) (answers map[string]any) {
	declared, played, err := workload.Generate(workload.Options{Seed: 1, HardCycles: 2})
	if err != nil {
		b.Fatal(err)
	}
	config, recorder := simulation.NewConfig(declared, played), recording.NewRecorder(recording.Config{Directory: b.TempDir()})
	var leader *coordinator.Coordinator
	var observed *inspect.ProgressTracker
	config.ObserveEntry = func(now clock.Instant, current *coordinator.Coordinator, changes *ledger.Changes) {
		leader = current
		if observed == nil {
			observed = inspect.NewProgressTracker(0, leader.State(), 1)
		}
		observed.Observe(now, leader.State(), changes)
		recorder.RecordEntry(leader.State(), &ledger.Batch{}, changes)
		recorder.PrepareEntry(leader.State(), &ledger.Batch{Time: now.Sub(0)})
	}
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	config.ReportProgress = func(elapsed time.Duration, progress rehearsal.Progress) {
		if 10*progress.InstancesReady < 4*progress.InstancesStartable || answers != nil {
			return
		}
		capture := inspect.NewCapture(0)
		capture.Fill(clock.Instant(elapsed), elapsed, leader.State(), leader.Scheduler(), observed)
		diagnosis, series := inspect.Diagnose(capture), recorder.CopyTimeline(leader.State(), elapsed)
		nodes := []client.NodeStatus{{Name: "ledger-1", Role: client.RoleLeader}, {Name: "ledger-2", Role: client.RoleFollower}, {Name: "ledger-3", Role: client.RoleFollower}}
		answers = map[string]any{
			"/v1/status":           client.Status{Region: declared.Region, Leader: nodes[0].Name, Nodes: nodes, Progress: diagnosis.GetProgress()},
			"/v1/critical-path":    client.CriticalPath{Steps: diagnosis.FindCriticalPath()},
			"/v1/cycles":           diagnosis.ListCycles(),
			"/v1/events?limit":     client.EventList{Events: []client.Event{}},
			"/v1/timeline?power":   series.Export(config.Plan, 1, timeline.Selection{OmitsPower: true}),
			"/v1/timeline?samples": series.Export(config.Plan, 1, timeline.Selection{SampleCount: 30}),
			"/v1/timeline?domain":  series.Export(config.Plan, 1, timeline.Selection{Domain: declared.Domains[0].Name}),
		}
		cancel()
	}
	if _, err := simulation.Run(ctx, config); answers == nil {
		b.Fatalf("the simulation ended early: %v", err)
	}
	return answers
}

// openLargeCluster returns the cluster of $LUMEN_CONFIG, or the answers in the file $LUMEN_ANSWERS. Without
// either it simulates the answers, and saves them if that variable names a missing file.
func openLargeCluster(b *testing.B) (dashboard.Cluster, error) {
	if path := os.Getenv("LUMEN_CONFIG"); path != "" {
		return client.NewOperator(path)
	}
	path := os.Getenv("LUMEN_ANSWERS")
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		encoded, err = json.Marshal(simulateAnswers(b))
		if err == nil && path != "" {
			err = os.WriteFile(path, encoded, 0o600)
		}
	}
	var saved savedCluster
	if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	return saved, err
}

func BenchmarkPageLoad(b *testing.B) {
	page := browsertest.NewPage(b)
	cluster, err := openLargeCluster(b)
	if err != nil {
		b.Fatal(err)
	}
	address := startProxy(b, cluster)
	var durations []time.Duration
	for b.Loop() {
		durations = append(durations, page.Open(fmt.Sprint(address, "?load=", len(durations))))
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(slices.Max(durations).Milliseconds()), "max-ms")
	b.ReportMetric(browsertest.Evaluate[float64](page, `document.querySelectorAll('.tile').length`), "tiles")
	b.ReportMetric(browsertest.Evaluate[float64](page, `(() => { const start = performance.now(); showStatus(); return performance.now() - start; })()`), "refresh-ms")
	page.WaitForText("#power-chart", "Budget")
	page.SaveScreenshot("large")
}
