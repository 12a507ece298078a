package agent

import (
	"testing"
	"testing/synctest"
)

// P2: without this report, evidence that the machine is off frees none of its watts.
func TestGateThatIsAlreadyOpenIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := newTestAgent(t).Core
		core.config.HasPassedGate = true
		p := &process{}
		p.Directory, p.BootID = t.TempDir(), "boot"
		p.gate.isOpen.Store(true)
		expectReport := func(expected bool) {
			t.Helper()
			for range 2 {
				p.synchronizeGate(core)
				synctest.Wait()
			}
			if core.isAtGate != expected {
				t.Fatalf("isAtGate = %t, expected %t", core.isAtGate, expected)
			}
		}
		if err := gateOpen.set(p.Directory, p.BootID); err != nil {
			t.Fatal(err)
		}
		expectReport(false)
		if err := WaitAtGate(t.Context(), p.Directory, p.BootID, nil); err != nil {
			t.Fatal(err)
		}
		expectReport(true)
	})
}
