package plan_test

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// A running replacement keeps its LUMEN_INDEX, so no later plan may give that to another instance.
func TestReplacementKeepsItsIndexThroughPlanChanges(t *testing.T) {
	compileService := func(machines string) *plan.Plan {
		return regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: web, replace: always, machines: ["+machines+"]}]")
	}
	active, id := compileService("m1, m2"), region.NewReplacementID(1, 1)
	for _, machines := range []string{"m1, m2, m1, m1", "m2, m1", "m2", "m2", "m2", "m2, m2", "m1, m1, m2"} {
		successor := plan.NewSuccessor(active, 1)
		successor.ReclaimRows(1, func(region.InstanceID) bool { return true })
		successor.Declare(compileService(machines), true)
		next, err := successor.Build()
		if err != nil {
			t.Fatal(err)
		}
		compact, err := plan.DecodeForMachine(next.Encode(), 0)
		if err != nil {
			t.Fatal(err)
		}
		if onNode, onAgent := next.FormatInstance(id), compact.FormatInstance(id); onNode != "web/20000001" || onAgent != onNode {
			t.Fatalf("with machines [%s] the replacement is %s on a node and %s on an agent, expected web/20000001", machines, onNode, onAgent)
		}
		active = next
	}
}
