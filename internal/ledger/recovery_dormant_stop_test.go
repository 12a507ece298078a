package ledger

import (
	"testing"
	"time"
)

func TestRecoveryPausesForAStopThatReturnsWithASilentMachine(t *testing.T) {
	l := newRunningLedger(t, lifetimeRegion)
	l.submitControl(ActionStop, "db")
	l.suspendMachines(time.Minute, 0, 1, 2, 3, 4)
	l.rebootMachines(0, 1, 3)
	if l.HasPauseOrStop() {
		t.Fatal("the outage has not ended the stop of db/2")
	}
	if !l.buildRecoverySnapshot(l.State).BeginsPaused() {
		t.Error("BeginsPaused() = false while m3 is silent")
	}
	if l.rebootMachines(2); l.buildRecoverySnapshot(l.State).BeginsPaused() {
		t.Error("BeginsPaused() = true after the reboot of m3")
	}
}
