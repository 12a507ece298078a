package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// startExample starts a drill of examples/stalls, and returns the path of its history.
func startExample(t *testing.T, name string) (*drilltest.Cluster, drill.Config, string) {
	directory := filepath.Join("../../../examples/stalls", name)
	declared, err := manifest.Load(filepath.Join(directory, "region.yaml"))
	requireNoError(t, err)
	played, err := scenario.Load(filepath.Join(directory, "scenario.yaml"), declared)
	requireNoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "run.history"))
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	config := drill.Config{Manifest: declared, Scenario: played, Speed: 20, EmptyLedger: true, History: file}
	return drilltest.Start(t, config), config, file.Name()
}

func openReport(t *testing.T, report *Report) *browsertest.Page {
	page, path := browsertest.NewPage(t), filepath.Join(t.TempDir(), "report.html")
	content, err := report.FormatHTML()
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, content, 0o600))
	page.Open("file://" + path)
	return page
}

func TestE1StalledDrillIsNotReportedAsServing(t *testing.T) {
	for _, name := range []string{"crash-loop", "dark-machine", "hard-cycle"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, config, historyPath := startExample(t, name)
			result := cluster.Finish()
			report, err := BuildFromHistory(config.Manifest, config.Scenario, historyPath)
			requireNoError(t, err)
			if result.ServingSeconds != nil || report.ServingSeconds != nil || len(report.RootCauses) == 0 {
				t.Errorf("expected no serving_seconds, and a root cause:\n%s", report.FormatSummary())
			}
			if text := openReport(t, report).GetText("#summary"); !strings.HasPrefix(text, "Not serving") || strings.Contains(text, "Serving after") {
				t.Errorf("the summary reads %q, expected it to begin with Not serving", text)
			}
		})
	}
}

func TestE1DarkDomainsDoNotBeatTheHealthyRun(t *testing.T) {
	declared, played, err := workload.Generate(workload.Options{Seed: 1, Scale: 0.0125})
	requireNoError(t, err)
	for machine := range declared.Machines {
		if declared.Machines[machine].Domain == declared.Machines[0].Domain {
			played.Boot[machine] = scenario.Never
		}
	}
	result, err := simulation.Run(t.Context(), simulation.NewConfig(declared, played))
	requireNoError(t, err)
	if result.ServicesUnserved == 0 || result.ServingSeconds != nil || result.Reasons["serving_seconds"] == "" {
		t.Errorf("with %d services unserved, serving_seconds = %v and reasons = %v", result.ServicesUnserved, result.ServingSeconds, result.Reasons)
	}
}

func reportCluster(t *testing.T, cluster *drilltest.Cluster) *Report {
	collection, err := recording.CollectFromCluster(t.Context(), cluster.GetOperator())
	requireNoError(t, err)
	report, err := BuildFromRecording(collection, 0)
	requireNoError(t, err)
	return report
}

func waitForProgress(cluster *drilltest.Cluster, condition func(*client.Progress) bool) {
	cluster.WaitUntil(func() bool {
		progress := cluster.GetStatus().Progress
		return progress != nil && condition(progress)
	})
}

func isServing(progress *client.Progress) bool { return progress.State == client.StateServing }

func TestE5LedgerOutageIsNoMachineFault(t *testing.T) {
	t.Parallel()
	cluster, _, _ := startExample(t, "low-budget")
	isConfirmed := func(progress *client.Progress) bool { return progress.Machines.Confirmed == 4 }
	waitForProgress(cluster, isConfirmed)
	cluster.BeginNodeFault(scenario.KillLeader, 1)()
	waitForProgress(cluster, isConfirmed)
	if text := openReport(t, reportCluster(t, cluster)).GetText("#incidents"); !strings.Contains(text, "ledger outage") || strings.Contains(text, "machine fault") {
		t.Errorf("the incidents read %q, expected a ledger outage and no machine fault", text)
	}
}

func TestE6ReportNamesWhatIsStillDown(t *testing.T) {
	t.Parallel()
	cluster, _, _ := startExample(t, "dark-machine")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Machines.Confirmed == 3 })
	expectPageText(t, reportCluster(t, cluster), "machine has not booted", "Still down: 3 services, because of db", "1 of 4 machines, such as m3")
}

func TestE6ReportNamesTheWaitForAnOperator(t *testing.T) {
	for name, control := range map[string]client.Control{
		"dark-machine": {Action: "move"},
		"crash-loop":   {Action: client.ActionRetry, Target: "db"},
		"low-budget":   {Action: client.ActionSetBudget, Target: "rack-b", BudgetMilliwatts: new(int64(400_000))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _, _ := startExample(t, name)
			var stallSeconds float64
			waitForProgress(cluster, func(progress *client.Progress) bool {
				stallSeconds = progress.ElapsedSeconds + 60
				return progress.StallCount > 0
			})
			waitForProgress(cluster, func(progress *client.Progress) bool { return progress.ElapsedSeconds > stallSeconds })
			control.Reason = "repaired"
			var err error
			if control.Action == "move" {
				_, err = cluster.GetOperator().ChangePlan(t.Context(), client.PlanChange{Move: &client.Move{Instance: "db/0", Machine: "m4"}, Reason: control.Reason})
			} else {
				_, err = cluster.GetOperator().SubmitControl(t.Context(), control)
			}
			requireNoError(t, err)
			waitForProgress(cluster, isServing)
			expectPageText(t, reportCluster(t, cluster), "waiting for an operator", "was stalled until", "ran "+string(control.Action))
		})
	}
}

func expectPageText(t *testing.T, report *Report, substrings ...string) {
	t.Helper()
	page := openReport(t, report)
	page.SaveScreenshot(strings.ReplaceAll(t.Name(), "/", "-"))
	text := page.GetText("main")
	for _, expected := range substrings {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in the page of:\n%s", expected, report.FormatSummary())
		}
	}
}
