package report

import (
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// The drill begins from the disks of a running region, and its first leader never returns.
func TestReportOfARealClusterSurvivesItsLeader(t *testing.T) {
	config := drilltest.LoadConfig(t, map[string]string{"region.yaml": drilltest.FormatRegion(3, 3, 100, `
- {name: dns, machines: [m1, m2], start_estimate: 1s, start_watts: 20, run_watts: 10}
- {name: db, machines: [m3], start_estimate: 2s, start_watts: 30, depends_on: [dns]}
- {name: app, machines: [m2], start_estimate: 1s, depends_on: [db]}`)})
	historyFile, err := os.Create(filepath.Join(t.TempDir(), "run.history"))
	requireNoError(t, err)
	defer historyFile.Close()
	config.History = historyFile
	cluster := drilltest.Start(t, config)
	cluster.WaitForEvent("db/0", history.ProcessStart, 1)
	_, err = cluster.GetOperator().SubmitControl(t.Context(),
		client.Control{Action: client.ActionSetBudget, Target: "site", BudgetMilliwatts: new(int64(150_000)), Reason: browsertest.Markup})
	requireNoError(t, err)
	leader, _ := cluster.WaitForLeader()
	cluster.BeginNodeFault(scenario.KillLeader, leader)
	result := cluster.ExpectRecovery()

	collection, err := recording.CollectFromCluster(t.Context(), cluster.GetOperator())
	requireNoError(t, err)
	report, err := BuildFromRecording(collection, 0)
	requireNoError(t, err)
	if len(ListRecoveries(collection)) != 2 || report.HasFindings() || len(report.Verdict.Limitations) > 0 || *report.ServingSeconds < 4 ||
		len(report.CriticalPath.Steps) != 3 || *report.Services[1].MedianSeconds < 1.5 || len(report.Actions) != 1 {
		t.Fatalf("of the recoveries %v, the last has %+v and %+v:\n%s", ListRecoveries(collection), report.CriticalPath, report.Actions, report.FormatSummary())
	}

	drilled, err := BuildFromHistory(config.Manifest, nil, historyFile.Name())
	requireNoError(t, err)
	if drilled.Kind != KindDrill || *drilled.ServingSeconds != *result.ServingSeconds || len(drilled.Actions) != 1 || drilled.Actions[0].Reason != browsertest.Markup {
		t.Errorf("the drill served after %v s; the report of its history has %+v:\n%s", *result.ServingSeconds, drilled.Actions, drilled.FormatSummary())
	}

	t.Run("page", func(t *testing.T) {
		page := openReport(t, report)
		page.ExpectMarkupAsText("#actions")
		for selector, text := range map[string]string{
			"#summary": "Serving after", "#incidents": "a leader took office", "#critical-path": "db/0 on m3", "#verdict": "Not shown",
			"#power-chart": "Budget 150 W", "#progress-chart": "Instances ready 4",
		} {
			page.WaitForText(selector, text)
		}
		page.Click("#filter")
		page.PressKeys("DN")
		page.WaitUntil(`document.querySelectorAll('#services tbody tr').length === 1 && performance.getEntriesByType('resource').length === 0`)
		page.SaveScreenshot("report")
	})
}
