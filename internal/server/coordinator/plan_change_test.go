package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// With few machines up, more than the idle timeout can pass between two fetches.
func TestDistributionWaitsThroughTheFetchWindow(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: []"))
	state.Apply(1, 1, &ledger.Batch{Registrations: []ledger.Registration{{Machine: 1, BootID: "boot", Nonce: 1}}})
	state.Apply(2, 1, &ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: 1, HeardIndex: 1}}})
	const window = 40 * time.Second
	isDistributed := false
	change := planChange{PlanChange: PlanChange{Bundle: []byte{0}, FetchWindow: window, OnDistributed: func() { isDistributed = true }}, isHolder: make([]bool, 2)}
	change.fillBatch(0, &ledger.Batch{}, state)
	change.noteHeartbeat(0, &protocol.Heartbeat{StagedVersion: change.Activation.Revision.Version()})
	for _, elapsed := range []time.Duration{window, window + distributionIdleTimeout} {
		if change.fillBatch(clock.Instant(elapsed), &ledger.Batch{}, state); isDistributed != (elapsed > window) {
			t.Errorf("after %v with a machine that lacks the plan, isDistributed = %t", elapsed, isDistributed)
		}
	}
}

// P5: the ID in such a report may have passed to another instance of the machine.
func TestReportUnderAnOutdatedPlanIsIgnored(t *testing.T) {
	l := newTestLeader(t)
	heartbeat := l.buildHeartbeat(m1)
	for _, isAccepted := range []bool{true, false} {
		next, err := plan.NewSuccessor(l.state.Plan(), 1).Build()
		if err != nil {
			t.Fatal(err)
		}
		bundle := plan.Bundle{Revision: next.Revision, Plan: next.Encode()}.Encode()
		l.Apply(l.now, l.state.Index()+1, 1, &ledger.Batch{PlanChunk: &ledger.PlanChunk{Revision: next.Revision, Size: len(bundle), Data: bundle}})
		l.Apply(l.now, l.state.Index()+1, 1, &ledger.Batch{PlanActivation: &ledger.PlanActivation{Revision: next.Revision}})
		heartbeat.Sequence++
		l.ReceiveHeartbeat(l.now, heartbeat)
		l.advanceTime(time.Second, m2)
		if actual := l.state.GetMachine(m1).Sequence == heartbeat.Sequence; actual != isAccepted {
			t.Errorf("under plan version %d a report from version 1 is accepted: %t, expected %t", l.state.Plan().Revision.Version(), actual, isAccepted)
		}
	}
}
