package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const overloadGroupSize, lateInterval = 16, 2 * feed.HeartbeatInterval

func newLeaderWithRelayGroups(t *testing.T, groupCount int) (*testLeader, []region.MachineID) {
	var domains, machineRows strings.Builder
	var machines []region.MachineID
	for group := range groupCount {
		fmt.Fprintf(&domains, "  - {name: d%d, budget_watts: 1000}\n", group)
		for index := range overloadGroupSize {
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

func (l *testLeader) sendLateHeartbeats(duration time.Duration, lateMachines, punctualMachines []region.MachineID) {
	for range duration / lateInterval {
		l.advanceTime(lateInterval-100*time.Millisecond, punctualMachines...)
		l.advanceTime(100*time.Millisecond, lateMachines...)
	}
}

func TestOverloadPostponesASuspensionAndEndsTheProof(t *testing.T) {
	l, machines := newLeaderWithRelayGroups(t, minLateGroupCount)
	l.sendLateHeartbeats(lateInterval, machines, nil)
	contactTime := l.now
	l.sendLateHeartbeats(12*time.Second, machines[1:], nil)
	if !l.state.ReadySet().IsConfirmed(0) {
		t.Fatal("a machine was suspended after 12 s of silence in an overload")
	}
	if proofDuration := l.liveness.expiryTime.Sub(contactTime); proofDuration > feed.MachineTimeout {
		t.Errorf("the proof reaches %v past the last heartbeat, expected at most %v", proofDuration, feed.MachineTimeout)
	}
	l.sendLateHeartbeats(4*time.Second, machines[1:], nil)
	l.expectStatus(0, ledger.StatusSuspended)
}

func TestLocalLatenessPostponesNoSuspension(t *testing.T) {
	for groupCount, lateGroupCount := range map[int]int{2 * minLateGroupCount: minLateGroupCount, 2: 2} {
		l, machines := newLeaderWithRelayGroups(t, groupCount)
		late, punctual := machines[:lateGroupCount*overloadGroupSize], machines[lateGroupCount*overloadGroupSize:]
		l.sendLateHeartbeats(lateInterval, late, punctual)
		l.sendLateHeartbeats(6*time.Second, late[1:], punctual)
		l.expectStatus(0, ledger.StatusSuspended)
	}
}

func TestLossOfAllRelaysDoesNotPostponeTheirSuspension(t *testing.T) {
	l, machines := newLeaderWithRelayGroups(t, minLateGroupCount)
	l.sendLateHeartbeats(6*time.Second, slices.DeleteFunc(machines, func(id region.MachineID) bool { return id%overloadGroupSize == 0 }), nil)
	l.expectStatus(0, ledger.StatusSuspended)
}

func TestPostponementEndsWithTheOverloadOrItsTimeLimit(t *testing.T) {
	for _, isLasting := range []bool{false, true} {
		l, machines := newLeaderWithRelayGroups(t, minLateGroupCount)
		if isLasting {
			l.sendLateHeartbeats(maxOverloadDuration, machines, nil)
			l.sendLateHeartbeats(6*time.Second, machines[1:], nil)
		} else {
			l.sendLateHeartbeats(lateInterval, machines, nil)
			l.advanceTime(6*time.Second, machines...)
			l.advanceTime(5*time.Second, machines[1:]...)
		}
		l.expectStatus(0, ledger.StatusSuspended)
	}
}
