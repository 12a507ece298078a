package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestOneRebootBeforeTheSurvivorsAreHeardEndsNoControl(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`
  - {name: m3, address: 127.1.0.3, domain: site}
services: [{name: db, machines: [m1, m2, m3], min_ready: 3}]`)
	for expected, survivors := range map[int][]region.MachineID{1: {0, 1}, 3: nil} {
		l := &testLeader{Coordinator: New(0, ledger.NewState(compiled), NewConfig()), t: t}
		l.startTerm(ledger.TermStartCold)
		for id := range region.MachineID(3) {
			l.bootMachine(id, "first")
		}
		l.advanceTime(time.Second, 0, 1, 2)
		l.applyBatch(&ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionSetMinReady, Target: target.Target{Kind: target.Service}, MinReady: 1}}})
		l.startTerm(ledger.TermStartCold)
		l.ReceiveRegistration(&ledger.Registration{Machine: 2, Previous: l.state.GetMachine(2).Registration, BootID: "second", Nonce: 1 << 20})
		l.commitProposals()
		l.advanceTime(5*time.Second, survivors...)
		if actual, bootID := l.state.GetMinReady(0), l.state.GetMachine(2).BootID; actual != expected || bootID != "second" {
			t.Errorf("with the survivors %v, min_ready = %d and the boot ID is %q; expected %d and second", survivors, actual, bootID, expected)
		}
	}
}
