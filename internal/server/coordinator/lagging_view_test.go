package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// The view of a machine that cannot fetch the active plan stays at the index before the activation.
func TestKnownDependentWaitsForAMachineWhoseViewLags(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db]}]`)
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(compiled), NewConfig())}
	l.startTerm(ledger.TermStartCold)
	l.bootMachine(m1, "first")
	l.advanceTime(10*time.Second, m1)
	report := l.buildHeartbeat(m1).Report
	report.Sequence = 1
	report.Instances = []region.InstanceState{{Grant: region.Grant{Generation: l.state.GetInstance(0).Generation}, Phase: region.PhaseRunning}}
	l.applyBatch(&ledger.Batch{Reports: []ledger.Report{report}})
	lagging := l.buildHeartbeat(m1)
	for second := range 120 {
		if second == 20 {
			l.bootMachine(m2, "first")
		}
		l.ReceiveHeartbeat(l.now, lagging)
		l.advanceTime(time.Second, m2)
	}
	hasWaited := l.state.ReadySet().IsConfirmed(m1) && !l.state.GetInstance(1).Phase.IsOpen()
	if l.advanceTime(time.Second, m1, m2); !l.state.GetInstance(1).Phase.IsOpen() {
		t.Fatal("app has no grant after the view of m1 has caught up")
	}
	testsupport.ExpectKnownIssue(t, hasWaited, "app gets no grant while db is ready on a live machine whose view lags")
}
