package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/ledger"
)

func (l *testLeader) applyBatch(batch *ledger.Batch) { l.Apply(l.now, l.state.Index()+1, 1, batch) }

func (l *testLeader) expectProof(expected bool) {
	l.t.Helper()
	if actual := l.CanProveFreshness(l.now); actual != expected {
		l.t.Fatalf("CanProveFreshness() at %v = %t, expected %t", l.now.Sub(0), actual, expected)
	}
}

// P5: each commit takes 3 s. m2 needs three: that of m1's confirmation, its report and its own confirmation.
func TestColdLeaderWaitsForTheCommitsOfMachinesThatItHasHeard(t *testing.T) {
	l := newTestLeader(t)
	l.startTerm(ledger.TermStartCold)
	l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m1))
	for range 3 {
		batch, report := l.ProposeBatch(l.now), l.buildHeartbeat(m2)
		report.Sequence = 1
		for range 3 {
			l.now = l.now.Add(time.Second)
			l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m1))
			l.ReceiveHeartbeat(l.now, report)
			l.expectProof(false)
		}
		l.applyBatch(batch)
	}
	l.expectStatus(m2, ledger.StatusHeard)
	l.expectProof(true)
}

func TestReturnOfAMachineAfterTheWaitStopsNoProof(t *testing.T) {
	l := newTestLeader(t)
	l.startTerm(ledger.TermStartCold)
	l.advanceTime(5*time.Second, m2)
	l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m1))
	l.expectProof(true)
}

// P5
func TestNextLeaderContinuesTheWaitOfAColdStart(t *testing.T) {
	for _, start := range []ledger.TermStart{ledger.TermStartWarm, ledger.TermStartCold} {
		for _, isRestored := range []bool{false, true} {
			l := newTestLeader(t)
			l.startTerm(ledger.TermStartCold)
			l.advanceTime(time.Second, m2)
			if isRestored {
				l.Coordinator = New(l.now, l.state, NewConfig())
			}
			l.startTerm(start)
			l.advanceTime(3*time.Second, m2)
			l.expectProof(false)
			l.advanceTime(time.Second, m2)
			l.expectProof(true)
		}
	}
}

func TestFollowerForgetsAnOldColdStart(t *testing.T) {
	l := newTestLeader(t)
	l.BecomeFollower()
	l.applyBatch(&ledger.Batch{TermStart: ledger.TermStartCold})
	l.BecomeLeader(ledger.TermStartWarm)
	batch := l.ProposeBatch(l.now)
	batch.Time = time.Minute
	l.applyBatch(batch)
	l.expectProof(true)
}
