package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// expectPreempting runs passes for 3 s, and compares the number of instances that are then told to stop.
func (l *testLeader) expectPreempting(expected int) {
	l.t.Helper()
	l.advanceTime(3 * time.Second)
	actual := 0
	for machine := range region.MachineID(len(l.plan.Machines)) {
		actual += len(l.state.ListPreemptions(machine))
	}
	if actual != expected {
		l.t.Fatalf("%d instances are preempted at %v, expected %d", actual, l.now.Sub(0), expected)
	}
}

// This is the final state of protocol seed 2006416 at commit c7effc4: two members were granted beside a
// ready one from an earlier plan, which then ended.
func TestB2MembersOfAnImpossibleQuorumReleaseTheirStartLimit(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: base, max_dependent_starts: 2, machines: [m1]}
  - {name: group, priority: 0, depends_on: [base], start_together: true, min_ready: 3, machines: [m1, m2, m3]}
  - {name: other, depends_on: [base], machines: [m1]}`)
	machine, ready := l.state.GetMachine(2), region.Grant{Instance: regiontest.FindInstance(l.plan, "group/2"), Generation: 1}
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{
		Machine: 2, Previous: machine.Registration, BootID: machine.BootID, Nonce: machine.Nonce + 1,
		Inventory: []region.InstanceState{{Grant: ready, Phase: region.PhaseRunning}},
	}}})
	l.expectStarting(startCounts{"base": 1})
	l.reportStarts("base", region.PhaseRunning)
	l.expectStarting(startCounts{"group": 2})
	l.bootMachine(2)
	l.expectPreempting(2)
	l.reportStarts("group", region.PhaseExited)
	l.expectStarting(startCounts{"other": 1})
}

func TestVictimThatIgnoresItsStopIsReplacedAfterStopTimeout(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: base, start_watts: 600, machines: [m1]}
  - {name: app, depends_on: [base], start_watts: 300, stop_timeout: 20s, machines: [m2, m3]}`)
	l.expectStarting(startCounts{"base": 1})
	l.reportStarts("base", region.PhaseRunning)
	l.expectStarting(startCounts{"app": 2})
	l.bootMachine(0)
	l.advanceTime(15 * time.Second)
	l.expectPreempting(1)
	l.advanceTime(5 * time.Second)
	l.expectPreempting(2)
}

func TestCrashLoopThatFitsDoesNotKeepItsSiblingFromGettingRoom(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: base, min_ready: 1, machines: [m1, m2]}
  - {name: app, depends_on: [base], machines: [m2]}`)
	report := func(name string, phase region.Phase) { l.reportInstance(regiontest.FindInstance(l.plan, name), phase) }
	l.expectStarting(startCounts{"base": 2})
	report("base/1", region.PhaseRunning)
	for range 5 {
		l.advanceTime(10 * time.Second)
		report("base/0", region.PhaseExited)
	}
	report("base/1", region.PhaseExitedAfterReady)
	l.expectPreempting(1)
}

func TestOverdueMemberIsReleasedIfItsQuorumCannotFitBesideAHungStart(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: group, priority: 0, start_together: true, min_ready: 2, start_watts: 400, machines: [m1, m2]}
  - {name: hung, start_watts: 100, machines: [m3]}
  - {name: other, start_watts: 500, machines: [m1]}`)
	l.expectStarting(startCounts{"group": 2, "hung": 1})
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{ledger.NewBudgetControl(0, 850*region.Watt)}})
	l.bootMachine(1)
	l.expectPreempting(0)
	l.advanceTime(overdueTime)
	l.expectPreempting(1)
	l.reportStarts("group", region.PhaseExited)
	l.expectStarting(startCounts{"hung": 1, "other": 1})
}

func TestSearchIsRareWhileBlockedStartsWaitForARunningInstance(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: base, start_watts: 600, machines: [m1]}
  - {name: app, depends_on: [base], start_watts: 300, machines: [m2, m3]}`)
	l.expectStarting(startCounts{"base": 1})
	l.reportStarts("base", region.PhaseRunning)
	l.expectStarting(startCounts{"app": 2})
	l.reportInstance(0, region.PhaseUnready)
	l.expectPreempting(0)
	if delay := l.getPreemptionDeadline().Sub(l.now); delay < idleBlockageInterval/2 || delay > idleBlockageInterval {
		t.Errorf("the next search is due in %v, expected up to %v", delay, idleBlockageInterval)
	}
	l.reportInstance(0, region.PhaseExitedAfterReady)
	l.expectPreempting(1)
}
