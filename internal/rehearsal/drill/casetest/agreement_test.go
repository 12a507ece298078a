package casetest

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/report"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// maxServingDifference is in scenario seconds. The report has the time of an entry's proposal, and the status that of its commit.
const maxServingDifference = 40

func openDashboard(t *testing.T, cluster *drilltest.Cluster) *browsertest.Page {
	page := browsertest.NewPage(t)
	proxy, err := dashboard.StartProxy(cluster.GetOperator(), 0)
	requireNoError(t, err)
	t.Cleanup(proxy.Close)
	page.Open(proxy.URL)
	return page
}

func buildReport(t *testing.T, cluster *drilltest.Cluster) *report.Report {
	collection, err := recording.CollectFromCluster(t.Context(), cluster.GetOperator())
	requireNoError(t, err)
	built, err := report.BuildFromRecording(collection, 0)
	requireNoError(t, err)
	return built
}

func expectReportPage(t *testing.T, page *browsertest.Page, built *report.Report, headline, cause string) {
	content, err := built.FormatHTML()
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "report.html")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	page.Open("file://" + path)
	expectSubstrings(t, page.GetText("#summary"), headline)
	expectSubstrings(t, page.GetText("#narrative"), cause)
}

// compareReport waits for a state, and compares the unserved services and the serving time of the status with those of the report.
func compareReport(t *testing.T, cluster *drilltest.Cluster, state client.RegionState) (progress *client.Progress, built *report.Report) {
	progress = waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == state })
	cluster.WaitUntil(func() bool { // the two may count the silence of a machine from different entries
		built = buildReport(t, cluster)
		return built.ServingSeconds != nil || state != client.StateServing
	})
	if built.ServicesUnserved != progress.ServicesUnserved || (built.ServingSeconds == nil) != (progress.ServingSeconds == nil) {
		t.Fatalf("the status is %+v, and the report:\n%s", progress, built.FormatSummary())
	}
	if built.ServingSeconds != nil && math.Abs(*built.ServingSeconds-*progress.ServingSeconds) > maxServingDifference {
		t.Errorf("serving_seconds is %v in the status and %v in the report", *progress.ServingSeconds, *built.ServingSeconds)
	}
	return progress, built
}

// expectStallInAllViews takes the cause as the dashboard and as the report word it.
func expectStallInAllViews(t *testing.T, cluster *drilltest.Cluster, dashboardCause, reportCause string) {
	_, built := compareReport(t, cluster, client.StateStalled)
	t.Run("pages", func(t *testing.T) {
		page := openDashboard(t, cluster)
		page.WaitForText("#summary", "Stalled: nothing is making progress")
		page.WaitForText("#blockers", dashboardCause)
		expectReportPage(t, page, built, "Not serving", reportCause)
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
	waitForAge := func(seconds float64) (old *client.LastKnown) {
		cluster.WaitUntil(func() bool {
			old = cluster.GetStatus().LastKnown
			return old != nil && old.AgeSeconds != nil && *old.AgeSeconds > seconds
		})
		return old
	}
	waitForAge(1)
	t.Run("no quorum", func(t *testing.T) {
		page := openDashboard(t, cluster)
		page.WaitForText("#summary", "The present state is unknown")
		page.WaitForText("main", "would finish last with unlimited power")
		// The data's position in the recovery does not advance with its age. A diagnosis is cached for 2 s.
		before := waitForAge(1)
		waitForAge(*before.AgeSeconds + 2)
		page.Open(browsertest.Evaluate[string](page, `location.origin + location.pathname + '?again'`))
		page.WaitForText("#summary", "These figures are from "+browsertest.Evaluate[string](page, "formatDuration(Math.round(%s))", before.Progress.ElapsedSeconds))
		expectReportPage(t, page, buildReport(t, cluster), "No quorum: the present state is unknown", "The ledger has no leader")
	})

	restartNodes()
	waitForReadyCount(cluster, 2)
	cluster.BeginMachineFault(scenario.PowerCut, "m3")
	for _, domain := range []string{"site", "pd-1"} {
		runWithCurrentData(t, cluster, 0, "lumen budget set "+domain+" 2000 --reason test")
	}
	progress, built := compareReport(t, cluster, client.StateServing)
	t.Run("dead machine", func(t *testing.T) {
		page := openDashboard(t, cluster)
		page.WaitForText("#summary", "Serving after "+browsertest.Evaluate[string](page, "formatDuration(%s)", progress.ServingSeconds))
		page.WaitForText("#blockers", "machine m3 has been silent")
		expectReportPage(t, page, built, "Serving after", "1 of 3 machines, such as m3")
	})
}
