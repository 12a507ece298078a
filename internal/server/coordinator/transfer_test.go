package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/ledger"
)

// P5
func TestSuspensionWaitsForATransferAtMostOneTimeout(t *testing.T) {
	const step = 100 * time.Millisecond
	for transferDelay, expectedWait := range map[time.Duration]time.Duration{time.Second: DefaultMachineTimeout, DefaultMachineTimeout: 0} {
		l := newTestLeader(t)
		expiryTime := l.now.Add(DefaultMachineTimeout)
		l.SetTransfer(expiryTime.Add(transferDelay), 2)
		l.SetConnectedCount(2)
		l.advanceTime(DefaultMachineTimeout+expectedWait-step, m2)
		l.expectStatus(m1, ledger.StatusHeard)
		if actual := l.LimitProofTime(l.now); actual > expiryTime {
			t.Errorf("LimitProofTime(%d) = %d, expected at most %d", l.now, actual, expiryTime)
		}
		l.advanceTime(step, m2)
		l.expectStatus(m1, ledger.StatusSuspended)
	}
}

// P5: the commit of such a batch could delay the suspension further.
func TestLeaderProposesNothingWhileASuspensionWaitsForATransfer(t *testing.T) {
	l := newTestLeader(t)
	l.SetTransfer(l.now.Add(DefaultMachineTimeout+time.Second), 2)
	l.SetConnectedCount(2)
	l.advanceTime(DefaultMachineTimeout, m2)
	index := l.state.Index()
	l.bootMachine(m2, "second")
	if l.state.Index() != index {
		t.Errorf("ledger index during the wait = %d, expected %d", l.state.Index(), index)
	}
	l.SetTransfer(0, 0)
	l.advanceTime(100*time.Millisecond, m2)
	l.expectStatus(m1, ledger.StatusSuspended)
	if actual := l.state.GetMachine(m2).BootID; actual != "second" {
		t.Errorf("boot ID after the wait = %q, expected \"second\"", actual)
	}
}

func TestWaitWithoutATransferIsNotRepeatedAtOnce(t *testing.T) {
	l := newTestLeader(t)
	l.SetTransfer(l.now, 2)
	l.SetConnectedCount(2)
	l.advanceTime(2*DefaultMachineTimeout, m2)
	l.advanceTime(DefaultMachineTimeout)
	l.expectStatus(m2, ledger.StatusSuspended)
}

// The follower's recent count is ahead only because agents are late, and m1 hangs.
func TestSuspensionDoesNotWaitForAFollowerThatHearsNoFurtherMachine(t *testing.T) {
	l := newTestLeader(t)
	l.SetTransfer(l.now.Add(DefaultMachineTimeout+time.Second), 1)
	l.SetConnectedCount(1)
	l.advanceTime(DefaultMachineTimeout, m2)
	l.expectStatus(m1, ledger.StatusSuspended)
}

// P5: the leader is cut off from both machines. m2 has died after a later heartbeat than that of m1, so the follower hears only m1.
func TestSuspensionWaitsForATransferAlthoughAnotherMachineHasDied(t *testing.T) {
	l := newTestLeader(t)
	l.SetTransfer(l.now.Add(DefaultMachineTimeout+time.Second), 1)
	l.advanceTime(500*time.Millisecond, m2)
	l.SetConnectedCount(0)
	l.advanceTime(DefaultMachineTimeout)
	l.expectStatus(m1, ledger.StatusHeard)
}
