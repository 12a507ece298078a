package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// P5: both machines stay in contact while the entry with the exit waits for the disk.
func TestUncommittedExitLimitsProofs(t *testing.T) {
	checkUncommittedWithdrawal(t, region.PhaseExitedAfterReady)
}

// P5: a gated instance has died, and the call of its restart replaces the report of that.
func TestUncommittedReturnOfAReadyGrantLimitsProofs(t *testing.T) {
	checkUncommittedWithdrawal(t, region.PhaseRunning, region.PhaseReturned)
}

// checkUncommittedWithdrawal has m1 report phases in turn, and delays the commit of the last.
func checkUncommittedWithdrawal(t *testing.T, phases ...region.Phase) {
	l := newTestLeader(t)
	exitTime, exit := l.now, l.buildHeartbeat(m1)
	for _, phase := range phases {
		l.commitProposals()
		exit.Sequence++
		exit.Instances = []region.InstanceState{{Grant: region.Grant{Generation: l.state.Generation()}, Phase: phase}}
		l.ReceiveHeartbeat(l.now, exit)
	}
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
	l.commitProposals()
	if l.LimitProofTime(l.now) != l.now {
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

// P5: m1 has died during the pause. Its heartbeats wait on new streams, so their ages lack that delay.
func TestBufferedHeartbeatsOfSeveralAgesRenewNoProof(t *testing.T) {
	const pause = 10 * time.Second
	for _, ages := range [][]time.Duration{{2 * time.Second, 0}, {7 * time.Second, 3500 * time.Millisecond, 0}, {5 * time.Second, 0}} {
		l := newTestLeader(t)
		pauseTime := l.now
		l.now = l.now.Add(pause)
		l.SetLag(pause)
		for _, age := range ages {
			buffered := l.buildHeartbeat(m1)
			buffered.Age = age
			l.ReceiveHeartbeat(l.now, buffered)
		}
		l.advanceTime(3*time.Second, m2)
		if actual := l.LimitProofTime(l.now).Sub(pauseTime); actual > DefaultMachineTimeout {
			t.Errorf("ages %v: the proof is of %v after the pause began, expected at most %v", ages, actual, DefaultMachineTimeout)
		}
	}
}

// P5: m1 has died during the pause, and the network has held one of its heartbeats for 2 s longer.
func TestDelayedHeartbeatAfterAPauseRenewsNoProof(t *testing.T) {
	l := newTestLeader(t)
	pauseTime, buffered := l.now, l.buildHeartbeat(m1)
	l.now = l.now.Add(10 * time.Second)
	l.SetLag(10 * time.Second)
	l.ReceiveHeartbeat(l.now, buffered)
	l.QueueControl(ledger.Control{Action: ledger.ActionPause})
	l.advanceTime(2*time.Second, m2)
	l.ReceiveHeartbeat(l.now, buffered)
	l.advanceTime(time.Second, m2)
	if actual := l.LimitProofTime(l.now).Sub(pauseTime); actual > DefaultMachineTimeout {
		t.Errorf("the proof is of %v after the pause began, expected at most %v", actual, DefaultMachineTimeout)
	}
}

// P5
func TestHeartbeatBufferedThroughAPauseConfirmsNoMachine(t *testing.T) {
	l := newTestLeader(t)
	l.advanceTime(10*time.Second, m2)
	l.SetLag(30 * time.Second)
	l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m1))
	l.commitProposals()
	l.SetLag(0)
	l.advanceTime(time.Second, m2)
	l.expectStatus(m1, ledger.StatusSuspended)
	l.advanceTime(time.Second, m1, m2)
	l.expectStatus(m1, ledger.StatusHeard)
}

// P5: m1 dies while its confirmation waits for the disk. A view would keep the proof when it receives that entry.
func TestUncommittedConfirmationLimitsProofs(t *testing.T) {
	for isAlive, expected := range map[bool]time.Duration{false: DefaultMachineTimeout, true: 10 * time.Second} {
		l := newTestLeader(t)
		l.advanceTime(10*time.Second, m2)
		proposalTime := l.now
		l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m1))
		l.ProposeBatch(l.now)
		for range 10 {
			l.now = l.now.Add(time.Second)
			l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m2))
			if isAlive {
				l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m1))
			}
		}
		if actual := l.LimitProofTime(l.now).Sub(proposalTime); actual != expected {
			t.Errorf("isAlive %v: the proof is of %v after the proposal, expected %v", isAlive, actual, expected)
		}
	}
}

// Each commit takes 2 s, and m1 reports every second.
func TestSteadyWithdrawalsLimitProofsOnlyUntilEachIsApplied(t *testing.T) {
	for phase, expectedAge := range map[region.Phase]time.Duration{region.PhaseUnready: time.Second, region.PhaseUnreadyTimedOut: 0} {
		l := newTestLeader(t)
		var sequence region.Sequence
		var maxAge time.Duration
		for range 10 {
			batch := l.ProposeBatch(l.now)
			for range 2 {
				l.now, sequence = l.now.Add(time.Second), sequence+1
				report := l.buildHeartbeat(m1)
				report.Sequence, report.Instances = sequence, []region.InstanceState{{Phase: phase}}
				l.ReceiveHeartbeat(l.now, report)
				l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m2))
				if readTime := l.now.Add(time.Second); batch != nil {
					maxAge = max(maxAge, readTime.Sub(l.LimitProofTime(readTime)))
				}
			}
			if batch != nil {
				l.applyBatch(batch)
			}
		}
		if maxAge != expectedAge {
			t.Errorf("phase %v: the oldest proof is %v old, expected %v", phase, maxAge, expectedAge)
		}
	}
}
