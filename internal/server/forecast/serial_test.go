package forecast

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestQueuesAlongDependenciesAddUp(t *testing.T) {
	for _, limits := range [][2]int{{100, 8}, {1000, 1}} {
		compiled := regiontest.CompilePlan(t, fmt.Sprintf(`domains: [{name: a, budget_watts: %d}, {name: b, budget_watts: %[1]d}]
machines: [{name: m1, address: 127.1.0.1, domain: a, max_starts: %d}, {name: m2, address: 127.1.0.2, domain: b, max_starts: %[2]d}]
services:
- {name: db, machines: [m1, m1, m1, m1], min_ready: 4, start_watts: 100, start_estimate: 5m}
- {name: web, machines: [m2, m2, m2, m2], min_ready: 4, start_watts: 100, start_estimate: 5m, depends_on: [db]}`, limits[0], limits[1]))
		if actual := PredictColdStart(compiled).ServingSeconds; actual < 2400 || actual > 2640 {
			t.Errorf("with budget_watts and max_starts %v, the forecast is %.0f s, expected 8 starts of 300 s", limits, actual)
		}
	}
}

func TestKnownSharedQueuesAlongDependenciesDoNotAddUp(t *testing.T) {
	compiled := regiontest.CompilePlan(t, `domains: [{name: a, budget_watts: 100}, {name: b, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: a}, {name: m2, address: 127.1.0.2, domain: b}]
services:
- &db {name: db, machines: [m1, m1, m1, m1], min_ready: 4, start_watts: 100, start_estimate: 5m}
- {<<: *db, name: cache}
- &web {<<: *db, name: web, machines: [m2, m2, m2, m2], depends_on: [db, cache]}
- {<<: *web, name: api}`)
	const expected = 16 * 300
	actual := PredictColdStart(compiled).ServingSeconds
	testsupport.ExpectKnownIssue(t, actual < 0.9*expected, fmt.Sprintf("the forecast is %.0f s for starts that take %d s one after another", actual, expected))
}
