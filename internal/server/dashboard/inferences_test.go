package dashboard_test

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

func TestDashboardNamesASuspectedCycleUntilInferenceIsDisabled(t *testing.T) {
	page := browsertest.NewPage(t)
	config := drilltest.LoadConfig(t, map[string]string{
		"region.yaml": drilltest.FormatRegion(3, 2, 100, `
- {name: dns, machines: [m1], start_estimate: 1s}
- {name: vault, machines: [m2], depends_on: [dns]}
- {name: web, machines: [m2], start_estimate: 1s}`),
		"scenario.yaml":    "{version: 1, dependencies_file: dependencies.csv}",
		"dependencies.csv": "service,dependency,behavior\ndns,vault,exit\nweb,dns,exit\n",
	})
	config.EmptyLedger = true
	cluster := drilltest.Start(t, config)
	proxy, err := dashboard.StartProxy(cluster.GetOperator(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	page.Open(proxy.URL)
	page.WaitForText("#inference-counts", "2 observed edges, 1 suspected cycle")
	for _, text := range []string{"dns -> vault -> dns", "web seems to need dns", "asked for it while it was not ready", "lumen inference disable observed-edges"} {
		page.WaitForText("#inferences", text)
	}
	page.SaveScreenshot("inferences")

	dependencies, err := cluster.GetOperator().GetDependencies(t.Context())
	if err != nil || len(dependencies.SuspectedCycles) != 1 || len(dependencies.Changes) != 1 ||
		!slices.Equal(dependencies.Changes[0].DependsOn, []client.Dependency{{Service: "dns"}}) {
		t.Errorf("GetDependencies() = %+v, %v, expected one cycle, and the edge from web to dns as a change", dependencies, err)
	}
	control := client.Control{Action: client.ActionDisableInference, Target: "region", Inferences: "observed-edges", Reason: browsertest.Markup}
	if _, err := cluster.GetOperator().SubmitControl(t.Context(), control); err != nil {
		t.Fatal(err)
	}
	page.WaitForText("#notices", "inference is off for observed-edges")
	page.ExpectMarkupAsText("#events")
}
