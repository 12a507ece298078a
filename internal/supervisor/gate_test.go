package supervisor

import (
	"os"
	"sync/atomic"
	"testing"

	"lumen/internal/region"
)

// P1
func TestQueuedLaunchIsReturnedIfItsGateCloses(t *testing.T) {
	m := newTestMachine(t, newShellSpec(readyScript))
	var isClosed atomic.Bool
	m.settings.IsGateClosed = func(region.Grant) bool { return isClosed.Load() }
	m.reopen()
	m.launchMutex.Lock() // as by a launch that waits for the disk
	m.Launch(firstGrant)
	isClosed.Store(true)
	m.launchMutex.Unlock()
	m.expectPhases(region.PhaseReturned)
	if _, err := os.Stat(m.getDataPath("ready")); err == nil {
		t.Error("the command ran behind a closed gate")
	}
	m.reopenExpecting(region.PhaseReturned)

	isClosed.Store(false)
	next := region.Grant{Instance: firstGrant.Instance, Generation: firstGrant.Generation + 1}
	m.Launch(next)
	m.expectGrantPhases(next, region.PhaseRunning)
}
