package dashboard_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// formatCycleRegion returns a manifest in which the edge from dns to db has the given kind.
func formatCycleRegion(kind string) map[string]string {
	return map[string]string{"region.yaml": drilltest.FormatRegion(3, 3, 100, `
- {name: dns, machines: [m1], start_estimate: 10ms, start_watts: 70, run_watts: 10, depends_on: [{service: db, kind: `+kind+`}]}
- {name: db, machines: [m3], start_estimate: 10ms, start_watts: 20, run_watts: 20, depends_on: [dns]}`)}
}

func openDashboard(t *testing.T, files map[string]string) (*browsertest.Page, *drilltest.Cluster) {
	page, config := browsertest.NewPage(t), drilltest.LoadConfig(t, files)
	config.EmptyLedger = true
	cluster := drilltest.Start(t, config)
	proxy, err := dashboard.StartProxy(cluster.GetOperator(), 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(proxy.Close)
	page.Open(proxy.URL)
	page.WaitForText("#summary", "3 of 3")
	return page, cluster
}

func submitControl(t *testing.T, cluster *drilltest.Cluster, control client.Control) {
	control.Reason = "test"
	if _, err := cluster.GetOperator().SubmitControl(t.Context(), control); err != nil {
		t.Fatal(err)
	}
}

func TestE8DashboardIsAccurate(t *testing.T) {
	t.Parallel()
	page, cluster := openDashboard(t, formatCycleRegion("hard"))
	page.PressKeys("/" + kb.Backspace + "machine/m3") // chromedp types a character even if its keydown is prevented
	page.WaitUntil(`!document.getElementById('matches').hidden`)
	page.PressKeys(kb.Enter)
	page.WaitForText("#panel h2", "m3")
	page.PressKeys(kb.Escape)
	if query := browsertest.Evaluate[string](page, `document.getElementById('search').value`); query != "" {
		t.Errorf("after Esc the search holds %q, expected it to be empty", query)
	}
	if count := browsertest.Evaluate[int](page, `fetchJSON('search?q=machine/m3').then((result) => result.match_count)`); count != 1 {
		t.Errorf("machine/m3 has %d matches, expected 1", count)
	}

	// Without its timer, the list of cycles changes only if the page notices the plan change.
	page.WaitForText("#cycles", "Refused")
	page.WaitUntil(`(cyclePoller.intervalMs = 1e9, cyclePoller.follow(null), cyclePoller.follow('cycles'), true)`)
	fixed := drilltest.LoadConfig(t, formatCycleRegion("soft")).Manifest
	bundle, err := datadir.NewPlanFiles(plan.Compile(fixed), datadir.CollectLaunches(fixed)).BuildBundle()
	if err == nil {
		_, err = cluster.GetOperator().ChangePlan(t.Context(), client.PlanChange{Manifest: &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}, Reason: "test"})
	}
	if err != nil {
		t.Fatal(err)
	}
	page.WaitForText("#summary", "Serving after")
	page.WaitForText("#cycles", "Broken at a soft edge")
	page.WaitForText("#domain", "draws 30 W of 100 W, and peaked at 70 W")

	submitControl(t, cluster, client.Control{Action: client.ActionSetBudget, Target: "site", BudgetMilliwatts: new(int64(20_000))})
	page.WaitForText("#notices", "Alarm")
	if title := browsertest.Evaluate[string](page, `document.title`); !strings.HasPrefix(title, "1 alarm") {
		t.Errorf("the title is %q, expected it to begin with the alarm", title)
	}
	submitControl(t, cluster, client.Control{Action: client.ActionSetBudget, Target: "site", BudgetMilliwatts: new(int64(100_000))})
	submitControl(t, cluster, client.Control{Action: client.ActionStop, Target: "region"})
	page.WaitForText("#summary", "2\u00a0waiting; a stop order covers 2 of the 2")
}

func TestE4DashboardWithoutQuorumGivesNoAdvice(t *testing.T) {
	t.Parallel()
	page, cluster := openDashboard(t, formatCycleRegion("hard"))
	page.WaitUntil(`location.hash = '#explain=db'`)
	page.WaitForText("#panel", "lumen apply")
	leader, others := cluster.WaitForLeader()
	cluster.BeginNodeFault(scenario.KillMajority, leader, others[0])
	page.WaitForText("#freshness", "No quorum")
	page.WaitForText("#panel", "as last known")
	if text := page.GetText("body"); strings.Contains(text, "lumen apply") || strings.Contains(page.GetText("#panel"), "Stall") {
		t.Errorf("expected no command, and no stall in the explanation:\n%s", text)
	}
}
