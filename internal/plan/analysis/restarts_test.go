package analysis

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// Under 95 W the region starts if db goes first, and db cannot restart beside cache.
func TestBudgetThatDoesNotHoldEveryRestartIsNamed(t *testing.T) {
	for budgetWatts, expected := range map[int]string{94: "[site: budget_watts is 94, and 95 would hold any restart]", 95: "[]"} {
		compiled := regiontest.CompilePlan(t, fmt.Sprintf(`
domains: [{name: site, budget_watts: %d}]
machines: [{name: m1, address: 127.1.0.1, domain: site, idle_watts: 5}]
services:
  - {name: db, machines: [m1], start_watts: 60}
  - {name: cache, machines: [m1, m1], start_watts: 30, run_watts: 15}`, budgetWatts))
		if actual := fmt.Sprint(findTightBudgets(compiled)); actual != expected {
			t.Errorf("findTightBudgets = %s, expected %s", actual, expected)
		}
	}
}
