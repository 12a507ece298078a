package forecast

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestKnownForecastIgnoresAConfirmedWindow(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`services:
- {name: db, machines: [m1], start_estimate: 1s}
- {name: web, machines: [m1, m1, m2, m2], min_ready: 4, start_estimate: 5m, depends_on: [db]}`)
	input := newColdStartInput(compiled)
	db, _ := compiled.FindService("db")
	input.State.Apply(1, 1, &ledger.Batch{Windows: []ledger.Window{{WindowKey: ledger.WindowKey{Service: db}, State: ledger.WindowConfirmed, Limit: 1}}})
	if windows := input.State.ListWindows(); len(windows) != 1 {
		t.Fatalf("ListWindows() = %v, expected that of db", windows)
	}
	actual := Predict(input).ServingSeconds
	testsupport.ExpectKnownIssue(t, actual < 2*300, fmt.Sprintf("the forecast is %.0f s for 4 starts of 300 s behind a window of 1", actual))
}
