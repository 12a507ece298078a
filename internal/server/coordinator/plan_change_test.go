package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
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
