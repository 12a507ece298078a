package dashboard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// startStalledRegion runs real commands. The probe of db fails with markup as its output.
func startStalledRegion(t *testing.T) *drilltest.Cluster {
	services := fmt.Sprintf(`
- {name: dns, machines: [m1, m2], min_ready: 2, start_watts: 20, run_watts: 10, COMMAND}
- {name: db, machines: [m1], start_watts: 30, depends_on: [dns], probe: {exec: [sh, -c, 'echo "$0"; exit 1', %q]}, COMMAND}
- {name: storefront, machines: [m2], depends_on: [db], COMMAND}
- {name: vault, machines: [m1], depends_on: [keys], COMMAND}
- {name: keys, machines: [m2], depends_on: [vault], COMMAND}
- {name: logs, machines: [m1], depends_on: [metrics], COMMAND}
- {name: metrics, machines: [m2], depends_on: [{service: logs, kind: soft}], COMMAND}`, browsertest.Markup)
	config := drilltest.LoadConfig(t, map[string]string{
		"region.yaml": drilltest.FormatRegion(3, 3, 100, strings.ReplaceAll(services, "COMMAND", `command: [sleep, "3600"]`)),
	})
	config.Services, config.EmptyLedger = child.RealServices, true
	return drilltest.Start(t, config)
}

func TestDashboardOfARealDrill(t *testing.T) {
	page := browsertest.NewPage(t)
	cluster := startStalledRegion(t)
	proxy, err := dashboard.StartProxy(cluster.GetOperator(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	page.Open(proxy.URL)

	expectOverview(page)
	expectExplanationByKeyboard(page)
	control := client.Control{Action: client.ActionSetBudget, Target: "pd-1", BudgetMilliwatts: new(int64(20_000)), Reason: browsertest.Markup}
	if _, err := cluster.GetOperator().SubmitControl(t.Context(), control); err != nil {
		t.Fatal(err)
	}
	page.ExpectMarkupAsText("#events")
	page.WaitForText(`.tile[data-domain="pd-1"]`, "✕ 200%")
	page.WaitForText("#notices", "Alarm")
	expectPowerMapByKeyboard(page)
	page.SaveScreenshot("small")

	for _, node := range cluster.GetLayout().Cluster.Nodes {
		for path, expected := range map[string]string{"/": "<main>", "/v1/timeline?domain=PD-1&samples=1": `"draw_watts":[4`} {
			if body, err := cluster.GetOperator().ReadFromNode(t.Context(), node.Name, path); !strings.Contains(string(body), expected) {
				t.Errorf("GET %s from %s returned %.300s and %v, expected %s", path, node.Name, body, err, expected)
			}
		}
	}
	expectAgeWithoutQuorum(page, cluster)
	proxy.Close()
	page.WaitForText("#freshness", "No connection. The data is")
}

func expectOverview(page *browsertest.Page) {
	page.WaitForText("#summary", "3 of 7")
	page.WaitForText("#blockers", "cycle")
	page.WaitForText("#critical-path", "storefront")
	page.WaitForText(`.tile[data-domain="pd-1"]`, "40%")
	page.WaitForText("#progress-chart", "Instances ready 4")
	page.WaitUntil(`document.querySelector('figure.refused svg').ariaLabel.includes('vault depends on keys')`)
	page.WaitUntil(`document.querySelector('figure:not(.refused) svg').ariaLabel.includes('metrics depends on logs (broken)')`)
}

func expectExplanationByKeyboard(page *browsertest.Page) {
	page.PressKeys("/" + kb.Backspace + "FRONT") // chromedp types a character even if its keydown is prevented
	page.WaitForText("#matches", "storefront")
	page.PressKeys(kb.Enter)
	page.WaitForText("#panel h2", "storefront")
	page.WaitForText("#panel .causes > li:last-child", "db")
	page.ExpectMarkupAsText("#panel")
	page.SaveScreenshot("explanation")
	page.PressKeys(kb.Escape)
	page.WaitUntil(`document.getElementById('panel').hidden && document.activeElement.id === 'search'`)

	// The server's error repeats an unknown name.
	page.WaitUntil(`location.hash = '#explain=' + encodeURIComponent(%s)`, browsertest.Markup)
	page.ExpectMarkupAsText("#panel")
	page.PressKeys(kb.Escape)
}

func expectPowerMapByKeyboard(page *browsertest.Page) {
	page.Click(`.tile[data-domain="site"]`)
	page.PressKeys(kb.ArrowRight)
	page.WaitForText("#domain", "pd-1 draws 40 W of 20 W")
	page.WaitForText("#power-chart", "Budget 20 W")
	// A refresh keeps the focus.
	page.WaitUntil(`document.getElementById('summary').innerText !== %s`, page.GetText("#summary"))
	page.WaitUntil(`document.activeElement.dataset.domain === 'pd-1'`)

	page.Click("#power-chart svg")
	page.PressKeys(kb.Home)
	page.WaitForText("#power-chart", "Budget 100 W")
}

func expectAgeWithoutQuorum(page *browsertest.Page, cluster *drilltest.Cluster) {
	const age = `Number(document.getElementById('freshness').innerText.match(/No quorum\. The data is (\d+) s old/)?.[1])`
	leader, others := cluster.WaitForLeader()
	restartNodes := cluster.BeginNodeFault(scenario.KillMajority, leader, others[0])
	page.WaitUntil(age + " >= 4")
	page.WaitForText("#summary", "3 of 7")
	page.WaitForText("#summary", "The present state is unknown")
	page.SaveScreenshot("no-quorum")

	// A page that is opened now has only the surviving node's data.
	page.Open(browsertest.Evaluate[string](page, `location.origin + location.pathname + '?again'`))
	page.WaitUntil(age + " >= 4")
	page.WaitForText("#summary", "3 of 7")
	page.WaitForText("#nodes", "unreachable")

	restartNodes()
	page.WaitUntil(`!document.body.classList.contains('stale') && !document.getElementById('freshness').innerText`)
	page.WaitForText("#blockers", "cycle")
}
