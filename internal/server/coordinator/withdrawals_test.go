package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// P5: both machines stay in contact while the entry with the exit waits for the disk.
func TestUncommittedExitLimitsProofs(t *testing.T) {
	l := newTestLeader(t)
	exitTime, exit := l.now, l.buildHeartbeat(m1)
	exit.Sequence = 1
	exit.Instances = []region.InstanceState{{Grant: region.Grant{Generation: l.state.Generation()}, Phase: region.PhaseExitedAfterReady}}
	l.ReceiveHeartbeat(l.now, exit)
	batch := l.ProposeBatch(l.now)
	for range 10 {
		l.now = l.now.Add(time.Second)
		l.ReceiveHeartbeat(l.now, exit)
		l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m2))
	}
	if actual := l.LimitProofTime(l.now).Sub(exitTime); actual > DefaultMachineTimeout {
		t.Errorf("the proof is of %v after the exit, expected at most %v", actual, DefaultMachineTimeout)
	}
	l.Apply(l.now, l.state.Index()+1, 1, batch)
	if l.commitProposals(); l.LimitProofTime(l.now) != l.now {
		t.Errorf("the proof is %v old after the commit, expected 0s", l.now.Sub(l.LimitProofTime(l.now)))
	}
}

// P5: m1 has died, and its last heartbeat arrives 10 s late.
func TestLateHeartbeatOfADeadMachineRenewsNoProof(t *testing.T) {
	const delay = 10 * time.Second
	for name, stallLeader := range map[string]func(*testLeader){
		"paused leader": func(l *testLeader) { l.SetLag(delay) },
		"hung disk": func(l *testLeader) {
			l.QueueControl(ledger.NewBudgetControl(0, region.Watt))
			l.ProposeBatch(l.now)
		},
	} {
		l := newTestLeader(t)
		deathTime := l.now
		stallLeader(l)
		l.now = l.now.Add(delay)
		l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m1))
		l.advanceTime(2*time.Second, m2)
		if actual := l.LimitProofTime(l.now).Sub(deathTime); actual > DefaultMachineTimeout {
			t.Errorf("%s: the proof is of %v after the death of m1, expected at most %v", name, actual, DefaultMachineTimeout)
		}
	}
}
