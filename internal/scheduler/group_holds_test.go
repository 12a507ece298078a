package scheduler

import (
	"fmt"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

// The member stands for one that an earlier plan started. m1 admits one of the two that the quorum still needs.
func TestGroupAboveMachineLimitsHoldsNoCapacity(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, `
domains: [{name: site, budget_watts: 35}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site, max_starts: 1}
  - {name: m2, address: 127.1.0.2, domain: site}
services:
  - {name: group, priority: 0, min_ready: 3, start_together: all, start_watts: 10, machines: [m2, m1, m1]}
  - {name: unrelated, start_watts: 20, machines: [m2]}`)
	l.adoptStarts(1, 0)
	l.expectStarting(startCounts{"group": 1, "unrelated": 1})
}

// The group's missing member cannot start while base is silent, so it must not keep m1 from others.
func TestGroupBehindAClosedGateHoldsNoCapacity(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: base, priority: 0, machines: [m3]}
  - {name: unrelated, machines: [m1]}
  - {name: group, priority: 0, start_together: all, depends_on: [base], machines: [m1, m2]}`)
	l.expectStarting(startCounts{"base": 1, "unrelated": 1})
	l.reportStarts("base", region.PhaseRunning)
	l.reportStarts("unrelated", region.PhaseRunning)
	l.expectStarting(startCounts{"group": 2})
	l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{2}})
	l.bootMachine(0)
	l.expectStarting(startCounts{"group": 1, "unrelated": 1})
}

// adoptStarts registers machine with a starting process of each instance, as an earlier plan may have left them.
func (l *testLeader) adoptStarts(machine region.MachineID, instances ...region.InstanceID) {
	l.applyBatch(ledger.Batch{Generation: l.state.Generation() + 1})
	previous := l.state.GetMachine(machine)
	registration := ledger.Registration{Machine: machine, Previous: previous.Registration, BootID: previous.BootID, Nonce: previous.Nonce + 1}
	for _, id := range instances {
		registration.Inventory = append(registration.Inventory, region.InstanceState{Grant: region.Grant{Instance: id, Generation: l.state.Generation()}, Phase: region.PhaseStarting})
	}
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{registration}})
	l.applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: machine, HeardIndex: l.state.Index()}}})
}

// An operator has stopped the members that the quorum needs. unrelated needs the power of the missing
// members in one case, and that of the waiting member too in the other.
func TestGroupThatCannotFormLetsOthersStart(t *testing.T) {
	for startWatts, expectedStopCount := range map[int]int{20: 0, 30: 1} {
		l := newTestLeader(t, PolicyDefault, fmt.Sprintf(`
domains: [{name: site, budget_watts: 35}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site}
services:
  - {name: group, priority: 0, min_ready: 2, start_together: all, start_watts: 10, machines: [m1, m2, m2]}
  - {name: unrelated, start_watts: %d, machines: [m1]}`, startWatts))
		l.adoptStarts(0, 0)
		l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionStop, Target: target.Target{Kind: target.Instance, ID: 1}}, {Action: ledger.ActionStop, Target: target.Target{Kind: target.Instance, ID: 2}}}})
		l.expectStarting(startCounts{"group": 1})
		l.advanceTime(3 * time.Minute)
		stops := l.state.ListPreemptions(0)
		if len(stops) != expectedStopCount {
			t.Fatalf("start_watts %d: preemptions %v, expected %d", startWatts, stops, expectedStopCount)
		}
		for _, grant := range stops {
			l.reportInstance(grant.Instance, region.PhaseExited)
		}
		l.advanceTime(3 * time.Second)
		if phase := l.state.GetInstance(3).Phase; phase != region.PhaseStarting {
			t.Errorf("start_watts %d: unrelated/0 is %s, expected starting", startWatts, phase)
		}
	}
}

func TestHungMemberKeepsOnlyItsOwnSurgeReserved(t *testing.T) {
	l := newTestLeader(t, 0, `
domains: [{name: site, budget_watts: 40}]
machines: [{name: m1, address: 127.1.0.1, domain: site}]
services:
- {name: group, start_together: all, min_ready: 4, start_watts: 10, run_watts: 2, machines: `+repeatMachine(4)+`}
- {name: other, start_watts: 6, run_watts: 3, machines: [m1]}`)
	l.expectStarting(startCounts{"group": 4})
	for id := range region.InstanceID(3) {
		l.reportInstance(id, region.PhaseRunning)
	}
	l.expectStarting(startCounts{"group": 1, "other": 1})
}

// The reservation of the late large/0 permits only one member, which would then wait for the other with its capacity held.
func TestWholeGroupBeginsOnlyIfTheReservationsPermitAllMembers(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
- {name: large, start_watts: 850, machines: [m1]}
- {name: group, start_together: all, min_ready: 1, start_watts: 100, run_watts: 100, machines: [m2, m3]}`)
	l.suspendMachines(0)
	l.expectStarting(startCounts{})
	l.bootMachine(0)
	l.expectStarting(startCounts{"large": 1})
	l.reportStarts("large", region.PhaseRunning)
	l.expectStarting(startCounts{"group": 2})
}

// A slow member may be replaying a log.
func TestSlowMemberIsNotPreemptedForAnotherMember(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services: [{name: group, start_together: all, min_ready: 1, start_watts: 600, machines: [m1, m1]}]`)
	l.advanceTime(10 * time.Minute)
	l.expectStarting(startCounts{"group": 1})
	if stops := l.state.ListPreemptions(0); len(stops) > 0 {
		t.Errorf("ListPreemptions(m1) = %v, expected none", stops)
	}
}

// largest/0 is locked out, so another order is in force. large/0 fits beside either member, and a hold for both would keep it waiting.
func TestGroupHoldsNothingThatAnotherOrderRefuses(t *testing.T) {
	l := newTestLeader(t, PolicyCriticalPath, fiveMachines+`services:
- {name: largest, start_watts: 950, machines: [m1]}
- {name: large, start_watts: 750, machines: [m1]}
- {name: steady, start_watts: 100, run_watts: 100, machines: [m1]}
- {name: group, start_estimate: 1h, start_together: all, min_ready: 1, start_watts: 100, run_watts: 100, machines: [m2, m3]}`)
	l.adoptStarts(0, 2)
	l.reportInstance(2, region.PhaseRunning)
	l.expectStarting(startCounts{"large": 1})
}
