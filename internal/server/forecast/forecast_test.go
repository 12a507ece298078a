package forecast

import (
	"math"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestPredictColdStartFindsTheBottleneck(t *testing.T) {
	manyInstances := "machines: [" + strings.Repeat("m1, ", 80) + "]"
	for services, expected := range map[string]struct {
		seconds    float64
		bottleneck string
	}{
		"{name: a, machines: [m1]}, {name: b, start_estimate: 1m, depends_on: [a], machines: [m2]}":             {90, "the dependencies"},
		"{name: a, start_watts: 100, " + manyInstances + "}":                                                    {240, "the budget of site"},
		"{name: a, max_starts: 20, " + manyInstances + "}":                                                      {120, "the dependencies"},
		"{name: a, max_dependent_starts: 2, machines: [m2]}, {name: b, depends_on: [a], " + manyInstances + "}": {1230, "max_dependent_starts of a"},
	} {
		actual := PredictColdStart(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: ["+services+"]"))
		if math.Abs(actual.ServingSeconds/expected.seconds-1) > 0.05 || actual.Bottleneck != expected.bottleneck {
			t.Errorf("%.60s: prediction %+v, expected within 5%% of %v", services, actual, expected)
		}
	}
}
