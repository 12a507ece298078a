package dashboard_test

import (
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// Every kind of hold is rendered alike, and a lowered min_ready is the quickest to cause.
func TestDashboardShowsTheConditionOfAHoldsCommand(t *testing.T) {
	t.Parallel()
	page, config := browsertest.NewPage(t), drilltest.LoadConfig(t, map[string]string{
		"region.yaml": drilltest.FormatRegion(1, 1, 100, "- {name: web, min_ready: 2, machines: [m1, m1], start_estimate: 1s}"),
	})
	config.Speed, config.EmptyLedger = 60, true
	cluster := drilltest.Start(t, config)
	proxy, err := dashboard.StartProxy(cluster.GetOperator(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	page.Open(proxy.URL)
	page.WaitForText("body", "Serving")
	submitControl(t, cluster, client.Control{Action: client.ActionSetMinReady, Target: "web", MinReady: 1})
	page.WaitForText("#notices", "(to restore it sooner)")
}
