package server

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// m1 is confirmed, and m2 is not.
func TestPlanGetsUIDsOnlyIfNoAgentIsLeftBehind(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: []"))
	state.Apply(1, 1, &ledger.Batch{Registrations: []ledger.Registration{{Machine: 0, BootID: "boot", Nonce: 1}}})
	state.Apply(2, 1, &ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: 0, HeardIndex: 1}}})
	upgraded, earlier, silent := client.HostReport{PlanFormat: 3}, client.HostReport{Version: "old"}, client.HostReport{Error: "timeout"}
	for _, test := range []struct {
		reports    []client.HostReport
		isRequired bool
		expected   string
	}{
		{[]client.HostReport{upgraded, upgraded}, false, "<nil>"},
		{[]client.HostReport{upgraded, earlier}, true, "runs the earlier build old"},
		{[]client.HostReport{silent, upgraded}, true, "does not answer: timeout"},
		{[]client.HostReport{upgraded, silent}, false, "1 of 2 machines are silent"},
		{[]client.HostReport{upgraded, silent}, true, "<nil>"},
	} {
		if err := judgePlanFormats(state, []region.MachineID{0, 1}, test.reports, test.isRequired); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("judgePlanFormats(%v, %t) = %v, expected %q", test.reports, test.isRequired, err, test.expected)
		}
	}
}
