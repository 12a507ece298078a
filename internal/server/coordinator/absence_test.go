package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l *testLeader) reportPhases(name string, phases ...region.Phase) {
	id := regiontest.FindInstance(l.state.Plan(), name)
	machine := l.state.GetPlacement(id).Machine
	heartbeat := l.buildHeartbeat(machine)
	heartbeat.Sequence = l.state.GetMachine(machine).Sequence + 1
	for _, phase := range phases {
		heartbeat.Instances = append(heartbeat.Instances, region.InstanceState{Grant: region.Grant{Instance: id, Generation: l.state.GetInstance(id).Generation}, Phase: phase})
	}
	l.ReceiveHeartbeat(l.now, heartbeat)
	l.commitProposals()
}

func TestMachineThatDiesDuringARestartBecomesAbsent(t *testing.T) {
	l := newTestLeader(t)
	l.reportPhases("a/0", region.PhaseRunning, region.PhaseUnready, region.PhaseUnreadyTimedOut)
	l.advanceTime(40*time.Second, m2)
	l.expectStatus(m1, ledger.StatusAbsent)
}

func TestMachineThatDiesBetweenTheAttemptsOfARestartBecomesAbsent(t *testing.T) {
	l := newLeaderOfServices(t, `[{name: a, max_attempts: 1, machines: [m1, m2]}]`)
	l.reportPhases("a/0", region.PhaseRunning, region.PhaseUnready, region.PhaseUnreadyTimedOut)
	l.reportPhases("a/0", region.PhaseExitedAfterReady)
	l.advanceTime(5*time.Second, m1, m2)
	l.reportPhases("a/0", region.PhaseExited)
	if phase := l.state.GetInstance(0).Phase; phase.IsOpen() {
		t.Fatalf("a/0 is %v, expected no open grant", phase)
	}
	l.advanceTime(40*time.Second, m2)
	l.expectStatus(m1, ledger.StatusAbsent)
}

func TestMachineThatDiesDuringAWarmupFreesTheDependentLoad(t *testing.T) {
	l := newLeaderOfServices(t, `[{name: db, max_dependent_load: 1, machines: [m2]}, {name: api, depends_on: [db], warmup: 1m, machines: [m1, m2]}]`)
	l.reportPhases("db/0", region.PhaseRunning)
	l.advanceTime(time.Second, m1, m2)
	l.reportPhases("api/0", region.PhaseWarming)
	waiting := regiontest.FindInstance(l.state.Plan(), "api/1")
	for _, expected := range []region.Phase{region.PhaseIdle, region.PhaseStarting} {
		if l.advanceTime(20*time.Second, m2); l.state.GetInstance(waiting).Phase != expected {
			t.Fatalf("api/1 is %v at %v, expected %v", l.state.GetInstance(waiting).Phase, l.now.Sub(0), expected)
		}
	}
}
