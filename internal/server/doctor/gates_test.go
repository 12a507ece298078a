package doctor

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestGateThatCanNeverOpenIsNamed(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`services:
- {name: db, start_watts: 500, run_watts: 100, machines: [m1, m1]}
- {name: web, type: gated, start_watts: 500, run_watts: 100, machines: [m2, m2]}`)
	if actual := checkGates(ledger.NewState(compiled)); actual != nil {
		t.Fatalf("checkGates() without handover_after = %v, expected no check", actual)
	}
	compiled.HandoverAfter = time.Minute
	expected := []string{"m1 needs 800 W, and domain site has 600 W above its steady draw"}
	if actual := checkGates(ledger.NewState(compiled))[0].Findings; !slices.Equal(actual, expected) {
		t.Fatalf("the findings = %q, expected %q", actual, expected)
	}
}
