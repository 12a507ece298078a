package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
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
