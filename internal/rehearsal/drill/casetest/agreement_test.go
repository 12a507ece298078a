package casetest

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/report"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// maxServingDifference is in scenario seconds. The status counts whole seconds, and the report has the times of ledger entries.
const maxServingDifference = 10

func openDashboard(t *testing.T, cluster *drilltest.Cluster) *browsertest.Page {
	page := browsertest.NewPage(t)
	proxy, err := dashboard.StartProxy(cluster.GetOperator(), 0)
	requireNoError(t, err)
	t.Cleanup(proxy.Close)
	page.Open(proxy.URL)
	return page
}

func openReport(t *testing.T, cluster *drilltest.Cluster, page *browsertest.Page) *report.Report {
	collection, err := recording.CollectFromCluster(t.Context(), cluster.GetOperator())
	requireNoError(t, err)
	built, err := report.BuildFromRecording(collection, 0)
	requireNoError(t, err)
	content, err := built.FormatHTML()
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "report.html")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	page.Open("file://" + path)
	return built
}

// expectViewsToAgree waits for a stalled or serving state, and compares the status with the dashboard and the report.
func expectViewsToAgree(t *testing.T, cluster *drilltest.Cluster, state client.RegionState, cause, reportedCause string) {
	progress := waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == state })
	t.Run(string(state), func(t *testing.T) {
		page := openDashboard(t, cluster)
		page.WaitForText("main", cause)
		reportHeadline := "Not serving"
		if state == client.StateServing {
			reportHeadline = "Serving after "
			page.WaitForText("#summary", reportHeadline+browsertest.Evaluate[string](page, "formatDuration(%s)", progress.ServingSeconds))
		} else {
			page.WaitForText("#summary", "Stalled: nothing is making progress")
		}

		built := openReport(t, cluster, page)
		expectSubstrings(t, page.GetText("#summary"), reportHeadline)
		expectSubstrings(t, page.GetText("#narrative"), reportedCause)
		var reportedNames []string
		for _, root := range built.RootCauses {
			reportedNames = append(reportedNames, root.Unserved...)
		}
		names := column.Map(progress.Unserved, func(service client.UnservedService) string { return service.Name })
		if !slices.Equal(slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(reportedNames))) {
			t.Errorf("the unserved services are %q in the status and %q in the report", names, reportedNames)
		}
		if (built.ServingSeconds == nil) != (progress.ServingSeconds == nil) {
			t.Fatalf("only one of the status and the report has serving_seconds:\n%s", built.FormatSummary())
		}
		if built.ServingSeconds != nil && math.Abs(*built.ServingSeconds-*progress.ServingSeconds) > maxServingDifference {
			t.Errorf("serving_seconds is %v in the status and %v in the report", *progress.ServingSeconds, *built.ServingSeconds)
		}
		t.Log(built.Summary, built.Stalls)
		if built.ServingSeconds != nil {
			t.Log(*built.ServingSeconds, *progress.ServingSeconds)
		} // DEBUG
	})
}

func TestViewsAgreeOnALostQuorumAndADeadMachine(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, drilltest.FormatRegion(3, 3, 1000, `
- {name: db, machines: [m1, m2, m3], start_estimate: 1s}
- {name: app, machines: [m1], start_estimate: 1s, start_watts: 1500, depends_on: [db]}`), "", "db,2,never,0"))
	ledgerIndex := waitForReadyCount(cluster, 2).LedgerIndex
	cluster.WaitForEvent("db/2", history.ProcessStart, 1)
	leader, others := cluster.WaitForLeader()
	cluster.WaitUntil(func() bool { return cluster.GetStatus().Nodes[others[1]-1].CommitIndex >= ledgerIndex })
	restartNodes := cluster.BeginNodeFault(scenario.KillMajority, leader, others[0])
	waitForAge := func(seconds float64) {
		cluster.WaitUntil(func() bool {
			old := cluster.GetStatus().LastKnown
			return old != nil && old.AgeSeconds != nil && *old.AgeSeconds > seconds
		})
	}
	waitForAge(3)
	t.Run("no quorum", func(t *testing.T) {
		page := openDashboard(t, cluster)
		page.WaitForText("#summary", "The present state is unknown")
		page.WaitForText("main", "would finish last with unlimited power")
		// The data's position in the recovery does not advance with its age, which is above a scenario minute.
		before := cluster.GetStatus().LastKnown
		waitForAge(*before.AgeSeconds + 3)
		page.Open(browsertest.Evaluate[string](page, `location.origin + location.pathname + '?again'`))
		page.WaitForText("#summary", "These figures are from "+browsertest.Evaluate[string](page, "formatDuration(%s)", before.Progress.ElapsedSeconds))
		openReport(t, cluster, page)
		expectSubstrings(t, page.GetText("#summary"), "No quorum: the present state is unknown")
	})

	restartNodes()
	waitForReadyCount(cluster, 2)
	cluster.BeginMachineFault(scenario.PowerCut, "m3")
	for _, domain := range []string{"site", "pd-1"} {
		runWithCurrentData(t, cluster, 0, "lumen budget set "+domain+" 2000 --reason test")
	}
	expectViewsToAgree(t, cluster, client.StateServing, "m3", "1 of 3 machines, such as m3")
}
