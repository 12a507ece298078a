package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const m1, m2 region.MachineID = 0, 1

// testLeader commits each proposal at once.
type testLeader struct {
	*Coordinator
	t   *testing.T
	now clock.Instant
}

// newTestLeader returns a leader that has granted the one instance of each of two machines.
func newTestLeader(t *testing.T) *testLeader {
	return newLeaderOfServices(t, `[{name: a, machines: [m1, m2]}]`)
}

func newLeaderOfServices(t *testing.T, services string) *testLeader {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: "+services)
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(compiled), NewConfig())}
	l.startTerm(ledger.TermStartCold)
	l.bootMachine(m1, "first")
	l.bootMachine(m2, "first")
	l.advanceTime(time.Second, m1, m2)
	return l
}

func (l *testLeader) commitProposals() {
	for batch := l.ProposeBatch(l.now); batch != nil; batch = l.ProposeBatch(l.now) {
		l.Apply(l.now, l.state.Index()+1, 1, batch)
	}
}

func (l *testLeader) startTerm(start ledger.TermStart) {
	l.BecomeLeader(start)
	l.commitProposals()
}

func (l *testLeader) bootMachine(machine region.MachineID, bootID region.BootID) {
	previous := l.state.GetMachine(machine)
	l.ReceiveRegistration(&ledger.Registration{Machine: machine, Previous: previous.Registration, BootID: bootID, Nonce: previous.Nonce + 1})
	l.commitProposals()
}

func (l *testLeader) buildHeartbeat(machine region.MachineID) *protocol.Heartbeat {
	return &protocol.Heartbeat{
		Report: ledger.Report{Machine: machine, Registration: l.state.GetMachine(machine).Registration}, ViewIndex: l.state.Index(),
	}
}

func (l *testLeader) advanceTime(duration time.Duration, liveMachines ...region.MachineID) {
	for end := l.now.Add(duration); l.now < end; {
		l.now = l.now.Add(100 * time.Millisecond)
		for _, machine := range liveMachines {
			l.ReceiveHeartbeat(l.now, l.buildHeartbeat(machine))
		}
		l.commitProposals()
	}
}

func (l *testLeader) expectStatus(machine region.MachineID, expected ledger.MachineStatus) {
	l.t.Helper()
	if actual := l.state.GetMachine(machine).Status; actual != expected {
		l.t.Fatalf("status of machine %d at %v = %d, expected %d", machine, l.now.Sub(0), actual, expected)
	}
}

func TestSilentMachineIsSuspendedThenAbsentThenConfirmed(t *testing.T) {
	l := newTestLeader(t)
	l.advanceTime(3900*time.Millisecond, m2)
	l.expectStatus(m1, ledger.StatusHeard)
	delayed := l.buildHeartbeat(m1)
	l.advanceTime(100*time.Millisecond, m2)
	l.ReceiveHeartbeat(l.now, delayed)
	l.commitProposals()
	l.expectStatus(m1, ledger.StatusSuspended)
	l.advanceTime(29900*time.Millisecond, m2)
	l.expectStatus(m1, ledger.StatusSuspended)
	l.advanceTime(100*time.Millisecond, m2)
	l.expectStatus(m1, ledger.StatusAbsent)
	l.advanceTime(100*time.Millisecond, m1, m2)
	l.expectStatus(m1, ledger.StatusHeard)
}

// P5
func TestRepeatedFailoversDoNotKeepADeadMachineConfirmed(t *testing.T) {
	l := newTestLeader(t)
	for range 2 {
		l.startTerm(ledger.TermStartWarm)
		l.advanceTime(2*time.Second, m2)
	}
	l.expectStatus(m1, ledger.StatusSuspended)
	l.expectStatus(m2, ledger.StatusHeard)
}

// P1
func TestRebootedMachineWaitsUntilOthersAreHeardOrSuspended(t *testing.T) {
	l := newTestLeader(t)
	l.bootMachine(m2, "second")
	l.advanceTime(3900*time.Millisecond, m2)
	if l.state.IsMachineGrantable(m2) {
		t.Error("m2 is grantable while m1 is confirmed and has not been heard since m2 booted")
	}
	l.advanceTime(200*time.Millisecond, m2)
	if !l.state.IsMachineGrantable(m2) {
		t.Error("m2 is not grantable after the suspension of m1")
	}
}

func TestMachineThatSendsAndCannotReceiveIsDemotedUntilItReceives(t *testing.T) {
	l := newTestLeader(t)
	stuck := l.buildHeartbeat(m1)
	l.bootMachine(m2, "second")
	for range 13 {
		l.ReceiveHeartbeat(l.now, stuck)
		l.advanceTime(time.Second, m2)
	}
	l.expectStatus(m1, ledger.StatusUnheard)
	if !l.state.IsMachineGrantable(m2) {
		t.Error("m2 is not grantable")
	}
	l.advanceTime(100*time.Millisecond, m1, m2)
	l.expectStatus(m1, ledger.StatusHeard)
}

// P5
func TestColdLeaderProvesFreshnessOnceAllAreHeardOrTheTimeoutHasPassed(t *testing.T) {
	l := newTestLeader(t)
	l.startTerm(ledger.TermStartCold)
	l.advanceTime(100*time.Millisecond, m1, m2)
	if !l.CanProveFreshness(l.now) {
		t.Error("the leader proves no freshness although all machines are confirmed")
	}
	l.startTerm(ledger.TermStartCold)
	l.advanceTime(3900*time.Millisecond, m2)
	if l.CanProveFreshness(l.now) {
		t.Error("the leader proves freshness while m1 may still report")
	}
	l.advanceTime(100*time.Millisecond, m2)
	if !l.CanProveFreshness(l.now) {
		t.Error("the leader proves no freshness after the machine timeout")
	}
}

// P5: a confirmation must not revive a record that the machine has already withdrawn.
func TestMachineIsConfirmedOnlyAfterItsReportAndRetriesAddNoEntry(t *testing.T) {
	l := newTestLeader(t)
	l.advanceTime(5*time.Second, m2)
	heartbeat := l.buildHeartbeat(m1)
	heartbeat.Sequence = 1
	l.ReceiveHeartbeat(l.now, heartbeat)
	batch := l.ProposeBatch(l.now)
	if len(batch.Reports) != 1 || len(batch.Confirmations) != 0 {
		t.Fatalf("first batch = %+v, expected only the report", batch)
	}
	l.ReceiveHeartbeat(l.now, heartbeat)
	l.Apply(l.now, l.state.Index()+1, 1, batch)
	batch = l.ProposeBatch(l.now)
	if len(batch.Reports) != 0 || len(batch.Confirmations) != 1 {
		t.Fatalf("second batch = %+v, expected only the confirmation", batch)
	}
}
