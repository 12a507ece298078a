package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

const twoAttemptManifest = threeSerialMachines + `services: [{name: app, max_attempts: 2, machines: [m1]}]`

func (l *testLeader) expectOverloadPreemption(expectedCount int) {
	l.t.Helper()
	var batch ledger.Batch
	count := l.PreemptStarts(l.now, &batch, ledger.PreemptionOverload, []region.InstanceID{0}, "db has collapsed")
	l.applyBatch(batch)
	if orders := l.state.ListAdvisoryPreemptions(0); count != expectedCount || len(orders) != expectedCount {
		l.t.Fatalf("PreemptStarts = %d with the orders %v at %v, expected %d", count, orders, l.now.Sub(0), expectedCount)
	}
}

func TestPreemptStartsSparesAStartAcrossAPlanChange(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, twoAttemptManifest)
	l.expectStarting(startCounts{"app": 1})
	l.expectOverloadPreemption(1)
	l.reportStarts("app", region.PhaseReturned)
	l.expectStarting(startCounts{"app": 1})
	l.advanceTime(10 * time.Second)
	l.expectOverloadPreemption(0)
	l.changePlan(twoAttemptManifest)
	l.advanceTime(5 * time.Second)
	l.expectOverloadPreemption(1)
}

func TestExcusedAttemptIsGrantedAgain(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, twoAttemptManifest)
	for _, expectedCount := range []int{0, 1, 1, 0} {
		l.expectStarting(startCounts{"app": 1})
		l.reportStarts("app", region.PhaseExited)
		var batch ledger.Batch
		if isExhausted := l.state.CheckRecord(0) == ledger.ReasonMaxAttempts; isExhausted && l.ExcuseAttempts(&batch, 0, 1) != expectedCount {
			t.Fatalf("ExcuseAttempts gave %v, expected %d", batch.Excuses, expectedCount)
		}
		l.applyBatch(batch)
	}
	l.expectStarting(startCounts{})
}

func TestConfigDisablesInference(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, twoAttemptManifest)
	l.Scheduler = New(l.now, l.state, Config{Speed: 1, DisabledInferences: ledger.InferenceWindows})
	l.expectStarting(startCounts{"app": 1})
	l.expectOverloadPreemption(0)
	if l.GetPreemptionTime(0, ledger.PreemptionYield) == clock.Never {
		t.Error("without windows, no start yields")
	}
}
