package planchange

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/doctor"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P2
func TestSyncChangeFreesIdleWattsOfASilentRemovedMachine(t *testing.T) {
	const services, machineRow = "services: [{name: web, type: gated, machines: [m1]}]", "- {name: m6, address: 127.1.0.6, domain: site"
	for _, test := range []struct {
		isSilent, keepsIdleWatts, isOfOperator bool
		expectedWatts                          float64
	}{{false, false, false, 50}, {true, true, false, 50}, {true, false, false, 0}, {true, false, true, 50}} {
		l := newSyncedLedger(t, 1)
		declareMachine := func(request client.PlanChange, row string) {
			l.requireNoError(l.declarePlan(request, regiontest.CompilePlan(t, strings.Replace(formatSyncedMachines(), machineRow+"}\n", row, 1)+services)))
		}
		declareMachine(client.PlanChange{}, machineRow+", idle_watts: 50}\n")
		if test.isSilent {
			l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{syncedMachineCount - 1}})
		}
		request := newSyncRequest()
		request.Sync.KeepsIdleWatts = test.keepsIdleWatts
		if test.isOfOperator {
			request = client.PlanChange{}
		}
		declareMachine(request, "")
		if actual := l.GetIdleDraw(0).Watts(); actual != test.expectedWatts {
			t.Errorf("%+v: GetIdleDraw() = %v W", test, actual)
		}
		var findings []string
		for _, check := range doctor.CheckState(l.State) {
			findings = append(findings, check.Findings...)
		}
		if isNamed := strings.Contains(strings.Join(findings, " "), "lumen stay-off machine/m6"); isNamed != (test.isSilent && test.expectedWatts > 0) {
			t.Errorf("%+v: lumen doctor reports %q", test, findings)
		}
	}
}
