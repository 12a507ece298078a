package agent

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lumen.example/lumen.git/internal/ledger"
)

// P2: without this report, evidence that the machine is off frees none of its watts.
func TestGateThatIsAlreadyOpenIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := newTestAgent(t).Core
		core.config.HasPassedGate = true
		p := &process{}
		p.Directory, p.BootID = t.TempDir(), "boot"
		p.gate.isMarkedOpen.Store(true)
		go p.watchGateWaiter(t.Context())
		expectReport := func(expected bool) {
			t.Helper()
			time.Sleep(waiterCheckInterval)
			synctest.Wait()
			p.synchronizeGate(core)
			if core.isAtGate != expected {
				t.Fatalf("isAtGate = %t, expected %t", core.isAtGate, expected)
			}
		}
		if err := gateOpen.set(p.Directory, p.BootID); err != nil {
			t.Fatal(err)
		}
		expectReport(false)
		if err := WaitAtGate(t.Context(), p.Directory, p.BootID, nil, nil); err != nil {
			t.Fatal(err)
		}
		expectReport(true)
	})
}

func TestGateOutlastsAFailureToWriteItsMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "late")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := awaitOpenGate(ctx, directory, "boot", func(error) {
			if err := os.Mkdir(directory, 0o700); err != nil {
				t.Error(err)
			}
		})
		if !errors.Is(err, context.DeadlineExceeded) || !gateWaiting.isSet(directory, "boot") {
			t.Fatalf("error = %v, expected a closed gate with the marker of its waiter", err)
		}
	})
}

// Otherwise lumen doctor reports a missing gate until the first heartbeat after a handover.
func TestGateWaiterIsReportedBeforeTheHandover(t *testing.T) {
	core := newTestAgent(t).Core
	p := &process{}
	p.gate.hasWaiter.Store(true)
	p.synchronizeGate(core)
	if core.GetOwner() != ledger.OwnerLumen || !core.isAtGate {
		t.Fatalf("owner = %v and isAtGate = %t, expected a reported waiter on a machine of Lumen", core.GetOwner(), core.isAtGate)
	}
}
