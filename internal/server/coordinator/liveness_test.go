package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P1, P5
func TestMassSuspensionIsDividedAndLimitsProofsUntilItsLastEntry(t *testing.T) {
	var body strings.Builder
	var machines []region.MachineID
	body.WriteString("domains: [{name: d, budget_watts: 9}]\nservices: [{name: a, machines: [m0]}]\nmachines:\n")
	for id := range region.MachineID(maxBatchSuspensions + 100) {
		fmt.Fprintf(&body, "  - {name: m%d, address: 127.1.%d.%d, domain: d}\n", id, id/200, id%200+1)
		machines = append(machines, id)
	}
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(regiontest.CompilePlan(t, body.String())), NewConfig())}
	l.startTerm(ledger.TermStartCold)
	for _, id := range machines {
		l.bootMachine(id, "first")
	}
	l.advanceTime(time.Second, machines...)
	expiryTime := l.now.Add(DefaultMachineTimeout)
	l.now = expiryTime.Add(time.Second)
	batch := l.ProposeBatch(l.now)
	l.Apply(l.now, l.state.Index()+1, 1, batch)
	if len(batch.Suspensions) != maxBatchSuspensions {
		t.Fatalf("the first batch has %d suspensions, expected %d", len(batch.Suspensions), maxBatchSuspensions)
	}
	if actual := l.LimitProofTime(l.now); actual != expiryTime {
		t.Errorf("LimitProofTime(%d) = %d, expected %d", l.now, actual, expiryTime)
	}
	last := machines[len(machines)-1]
	l.advanceTime(200 * time.Millisecond)
	l.expectStatus(last, ledger.StatusSuspended)
	l.expectCurrentProof()
	l.advanceTime(time.Second, machines...)
	l.expectStatus(last, ledger.StatusHeard)
	l.expectStatus(m1, ledger.StatusHeard)
}

// P5
func TestTimeoutAfterAConfirmationRunsFromTheHeartbeat(t *testing.T) {
	l := newTestLeader(t)
	l.advanceTime(10*time.Second, m2)
	for _, test := range []struct {
		age      time.Duration
		expected ledger.MachineStatus
	}{{5 * time.Second, ledger.StatusSuspended}, {3 * time.Second, ledger.StatusHeard}} {
		delayed := l.buildHeartbeat(m1)
		delayed.Age = test.age
		l.ReceiveHeartbeat(l.now, delayed)
		l.commitProposals()
		l.expectStatus(m1, test.expected)
	}
	l.advanceTime(time.Second, m2)
	l.expectStatus(m1, ledger.StatusSuspended)
}

// P5
func TestDemotionAndFailoverKeepAMachineThatCannotReceiveUntilItIsSilent(t *testing.T) {
	l := newTestLeader(t)
	stuck := l.buildHeartbeat(m1)
	l.bootMachine(m2, "second")
	sendHeartbeats := func(count int) {
		for range count {
			l.ReceiveHeartbeat(l.now, stuck)
			l.advanceTime(time.Second, m2)
		}
	}
	sendHeartbeats(30)
	l.liveness.machines[m1].since = 0 // as on a follower, which gets no heartbeat
	l.startTerm(ledger.TermStartWarm)
	sendHeartbeats(30)
	l.advanceTime(2900*time.Millisecond, m2)
	l.expectStatus(m1, ledger.StatusUnheard)
	l.advanceTime(100*time.Millisecond, m2)
	l.expectStatus(m1, ledger.StatusSuspended)
}

// P5
func TestDemotionDoesNotRestartTheTimeout(t *testing.T) {
	for heartbeatCount := range 14 {
		l := newTestLeader(t)
		stuck := l.buildHeartbeat(m1)
		l.bootMachine(m2, "second")
		for range heartbeatCount {
			l.advanceTime(time.Second, m2)
			l.ReceiveHeartbeat(l.now, stuck)
		}
		l.advanceTime(DefaultMachineTimeout, m2)
		l.expectStatus(m1, ledger.StatusSuspended)
	}
}

// P5
func TestNewLeaderProvesNothingBeyondTheLastContactOfAMachine(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		l := newTestLeader(t)
		deathTime := l.now
		l.advanceTime(3*time.Second, m2)
		if hasRestarted {
			l.Coordinator = New(l.now, l.state, NewConfig())
		}
		l.startTerm(ledger.TermStartWarm)
		l.advanceTime(3*time.Second, m2)
		if actual := l.LimitProofTime(l.now).Sub(deathTime); actual > DefaultMachineTimeout {
			t.Errorf("hasRestarted %t: the proof is of %v after the death of m1, expected at most %v", hasRestarted, actual, DefaultMachineTimeout)
		}
		l.advanceTime(1100*time.Millisecond, m2)
		if actual := l.LimitProofTime(l.now); actual != l.now {
			t.Errorf("hasRestarted %t: the proof is %v old after the suspension, expected 0s", hasRestarted, l.now.Sub(actual))
		}
	}
}

// P5: the node replays, at one instant, terms that each lasted 3 s.
func TestReplayOfShortTermsDoesNotRestartTheTimeout(t *testing.T) {
	l := newTestLeader(t)
	l.BecomeFollower()
	for _, ledgerTime := range []time.Duration{time.Second, 4 * time.Second} {
		l.applyBatch(&ledger.Batch{TermStart: ledger.TermStartWarm, Time: ledgerTime})
		l.applyBatch(&ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: m2, HeardIndex: l.state.Index()}}, Time: ledgerTime})
	}
	l.liveness.machines[m1].contactTime = l.now.Add(-time.Minute) // a follower gets no heartbeat
	l.BecomeLeader(ledger.TermStartWarm)
	batch := l.ProposeBatch(l.now)
	batch.Time = 7 * time.Second
	l.applyBatch(batch)
	l.commitProposals()
	l.expectStatus(m1, ledger.StatusSuspended)
	l.expectStatus(m2, ledger.StatusUnheard)
}
