package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func newLeaderWithRelayGroups(t *testing.T, groupCount, groupSize int) (*testLeader, []region.MachineID) {
	var domains, machineRows strings.Builder
	var machines []region.MachineID
	for group := range groupCount {
		fmt.Fprintf(&domains, "  - {name: d%d, budget_watts: 1000}\n", group)
		for index := range groupSize {
			fmt.Fprintf(&machineRows, "  - {name: m%d, address: 127.1.%d.%d, domain: d%d}\n", len(machines), group, index+1, group)
			machines = append(machines, region.MachineID(len(machines)))
		}
	}
	compiled := regiontest.CompilePlan(t, "domains:\n"+domains.String()+"machines:\n"+machineRows.String()+"services: [{name: a, machines: [m0]}]")
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(compiled), NewConfig())}
	l.startTerm(ledger.TermStartCold)
	for _, id := range machines {
		l.bootMachine(id, "first")
	}
	l.advanceTime(time.Second, machines...)
	return l, machines
}

// expectCurrentProof allows for the time until the next sweep.
func (l *testLeader) expectCurrentProof() {
	l.t.Helper()
	if age := l.now.Sub(l.LimitProofTime(l.now)); age > feed.BurstInterval {
		l.t.Fatalf("the proof at %v is %v old, expected at most %v", l.now.Sub(0), age, feed.BurstInterval)
	}
}

// P5: every heartbeat is 1 s late, and one more machine dies in each interval.
func TestLateHeartbeatsPostponeNoSuspensionAndLimitNoProof(t *testing.T) {
	l, machines := newLeaderWithRelayGroups(t, 8, 16)
	for deadCount := range 10 {
		l.advanceTime(2*feed.HeartbeatInterval - 100*time.Millisecond)
		l.advanceTime(100*time.Millisecond, machines[deadCount:]...)
		l.expectCurrentProof()
		if deadCount >= 2 {
			l.expectStatus(machines[deadCount-2], ledger.StatusSuspended)
			l.expectStatus(machines[deadCount-1], ledger.StatusHeard)
		}
	}
}

// The heartbeat arrives between the end of the timeout and the next sweep, and m1 then hangs again.
func TestHeartbeatJustAfterTheTimeoutLimitsNoProof(t *testing.T) {
	for _, lag := range []time.Duration{0, feed.HeartbeatInterval} {
		l := newTestLeader(t)
		l.SetLag(lag)
		l.advanceTime(DefaultMachineTimeout-100*time.Millisecond, m2)
		l.now = l.now.Add(150 * time.Millisecond)
		l.ReceiveHeartbeat(l.now, l.buildHeartbeat(m1))
		for range 50 {
			l.advanceTime(100*time.Millisecond, m2)
			l.expectCurrentProof()
		}
	}
}

// P1: the suspension of m1 waits for the leader's lag.
func TestOnlyGrantsThatRestOnAnExpiredMachineWait(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+
		`services: [{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db]}, {name: other, machines: [m2]}]`)
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(compiled), NewConfig())}
	getInstanceID := func(name string) region.InstanceID {
		service, _ := compiled.FindService(name)
		return compiled.Services[service].Instances[0]
	}
	var sequence region.Sequence
	reportPhase := func(name string, phase region.Phase) {
		id := getInstanceID(name)
		heartbeat := l.buildHeartbeat(compiled.Instances[id].Machine)
		sequence++
		heartbeat.Sequence, heartbeat.Instances = sequence, []region.InstanceState{{Grant: region.Grant{Instance: id, Generation: l.state.GetInstance(id).Generation}, Phase: phase}}
		l.ReceiveHeartbeat(l.now, heartbeat)
		l.commitProposals()
	}
	expectPhases := func(expectedApp, expectedOther region.Phase) {
		t.Helper()
		if app, other := l.state.GetInstance(getInstanceID("app")).Phase, l.state.GetInstance(getInstanceID("other")).Phase; app != expectedApp || other != expectedOther {
			t.Fatalf("at %v app is %v and other is %v, expected %v and %v", l.now.Sub(0), app, other, expectedApp, expectedOther)
		}
	}
	l.startTerm(ledger.TermStartCold)
	l.bootMachine(m1, "first")
	l.bootMachine(m2, "first")
	l.advanceTime(time.Second, m1, m2)
	reportPhase("db", region.PhaseRunning)
	expectPhases(region.PhaseStarting, region.PhaseStarting)

	l.SetLag(10 * time.Second)
	l.advanceTime(DefaultMachineTimeout, m2)
	reportPhase("app", region.PhaseReturned)
	reportPhase("other", region.PhaseReturned)
	l.advanceTime(5*time.Second, m2)
	l.expectStatus(m1, ledger.StatusUnheard)
	expectPhases(region.PhaseIdle, region.PhaseStarting)

	// The first heartbeat may have come from a buffer.
	l.SetLag(DefaultMachineTimeout)
	l.advanceTime(100*time.Millisecond, m1, m2)
	l.expectStatus(m1, ledger.StatusUnheard)
	l.advanceTime(2*time.Second, m1, m2)
	expectPhases(region.PhaseStarting, region.PhaseStarting)
}
