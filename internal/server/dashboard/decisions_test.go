package dashboard_test

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

func TestDashboardShowsDecisionsAndReplacements(t *testing.T) {
	t.Parallel()
	page, config := browsertest.NewPage(t), drilltest.LoadConfig(t, map[string]string{
		"scenario.yaml": "{version: 1, boot_file: boot.csv}", "boot.csv": "machine,boot_seconds\nm4,never\n",
		"region.yaml": strings.Replace(drilltest.FormatRegion(3, 4, 100, `
- {name: auth, replace: always, machines: [m4], start_estimate: 1s}
- {name: store, min_ready: 2, machines: [m1, m4], start_estimate: 1s}
- {name: api, depends_on: [store, auth], machines: [m2], start_estimate: 1s}
- {name: mail, machines: [m4], start_estimate: 1s}`), "orchestrator:\n", "orchestrator:\n  replace_after: 3m\n", 1),
	})
	config.Speed = 60
	cluster := drilltest.Start(t, config)
	proxy, err := dashboard.StartProxy(cluster.GetOperator(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	page.Open(proxy.URL)
	page.WaitForText("#decisions li:first-child", "lumen min-ready store 1")
	page.WaitForText("#decisions li:last-child", "lumen move mail/0")
	page.WaitForText("#summary", "Replacements: 1\u00a0ready.")
	page.WaitForText("#decisions li:first-child", "holds 2 services, frees 2")
	page.WaitForText("#events", "creates auth/20000000")
	page.SaveScreenshot("decisions")

	submitControl(t, cluster, client.Control{Action: client.ActionSetMinReady, Target: "store", MinReady: 1})
	page.WaitForText("#notices", "min_ready is lowered for this recovery: store from 2 to 1")
	page.WaitForText("#decisions li:first-child", "lumen move mail/0")
	page.WaitUntil(`location.hash = '#explain=auth/20000000'`)
	page.WaitForText("#panel", "it replaces auth/0 and is ready")
	page.SaveScreenshot("replacement")
}

func TestDashboardShowsThePlansAgeAndDrift(t *testing.T) {
	t.Parallel()
	page, config := browsertest.NewPage(t), drilltest.LoadConfig(t, map[string]string{"region.yaml": drilltest.FormatRegion(1, 1, 100, "- {name: web, machines: [m1], start_estimate: 1s}")})
	config.Speed, config.EmptyLedger = 60, true
	cluster := drilltest.Start(t, config)
	proxy, err := dashboard.StartProxy(cluster.GetOperator(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	drift := client.Drift{Problem: "no connection", PendingCount: 7, SetAside: []string{"node n9: <b>no address</b>"}, SetAsideCount: 1}
	if err := cluster.GetOperator().ReportSync(t.Context(), client.SyncReport{Drift: drift, IntervalSeconds: 600}); err != nil {
		t.Fatal(err)
	}
	page.Open(proxy.URL)
	page.WaitForText("#summary", "old, and lumen sync has never confirmed it: 7\u00a0not\u00a0yet\u00a0applied, 1\u00a0set\u00a0aside.")
	page.WaitForText("#notices", "no connection")
	page.WaitForText("#notices", drift.SetAside[0])
}
