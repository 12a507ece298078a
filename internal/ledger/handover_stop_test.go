package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestHandoverWithdrawsTheStopOfAnExternalInstance(t *testing.T) {
	for serviceType, expectedCount := range map[string]int{"external": 0, "daemon": 1} {
		l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1], type: "+serviceType+"}]")
		l.expectWave("db/0")
		l.reportPhase("db/0", region.PhaseRunning)
		l.submitControl(ActionStop, "region")
		handover := l.buildControl(ActionHandover, "region")
		handover.IsForced = true
		l.expectControl(handover, true)
		if stops := l.ListStops(m1); len(stops) != expectedCount {
			t.Errorf("stops of type %s = %v, expected %d", serviceType, stops, expectedCount)
		}
	}
}
