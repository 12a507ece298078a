package plan_test

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestScaleDownKeepsTheGatedInstanceThatRuns(t *testing.T) {
	compileService := func(machines string) *plan.Plan {
		return regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, type: gated, machines: ["+machines+"]}]")
	}
	for expected := range region.InstanceID(2) {
		successor := plan.NewSuccessor(compileService("m1, m1"), 1)
		successor.NoteProcesses(func(id region.InstanceID) bool { return id == expected }, nil)
		successor.Declare(compileService("m1"), true)
		next, err := successor.Build()
		if err != nil {
			t.Fatal(err)
		}
		if actual := next.Services[0].Instances; !slices.Equal(actual, []region.InstanceID{expected}) {
			t.Errorf("declared instances = %v, expected %d, which runs", actual, expected)
		}
	}
}
