package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const databaseAndApp = regiontest.TwoMachines + `
services:
  - {name: db, machines: [m1], start_watts: 10, run_watts: 2}
  - {name: app, machines: [m2], depends_on: [db]}
`

// P1
func TestWaveWaitsForMinReady(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`
services:
  - {name: db, machines: [m1, m1, m2], min_ready: 2}
  - {name: app, machines: [m2, m2], depends_on: [db]}`)
	l.expectWave("db/0 db/1 app/0", ReasonDependency)
	l.reportPhase("db/0", region.PhaseRunning)
	l.expectWave("app/0", ReasonDependency)
	l.reportPhase("db/1", region.PhaseRunning)
	l.expectWave("app/0")
	l.reportPhase("db/1", region.PhaseUnready)
	l.expectWave("app/1", ReasonDependency)
	l.expectPhase("app/0", region.PhaseStarting)
}

// P1
func TestWaveWaitsForEveryLocalInstance(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`
services:
  - {name: disk, type: oneshot, machines: [m1, m1, m2]}
  - {name: app, machines: [m1, m2], depends_on: [{service: disk, scope: machine}]}`)
	l.expectWave("disk/0 disk/1 disk/2")
	l.reportPhase("disk/0", region.PhaseCompleted)
	l.reportPhase("disk/2", region.PhaseCompleted)
	l.expectWave("app/1")
	l.expectWave("app/0", ReasonLocalDependency)
	l.reportPhase("disk/1", region.PhaseCompleted)
	l.expectWave("app/0")
}

// P2
func TestWaveIsChargedToEveryAncestor(t *testing.T) {
	l := newRunningLedger(t, `
domains:
  - {name: site, budget_watts: 35}
  - {name: left, parent: site, budget_watts: 25}
  - {name: right, parent: site, budget_watts: 25}
machines:
  - {name: m1, address: 127.1.0.1, domain: left, idle_watts: 5}
  - {name: m2, address: 127.1.0.2, domain: right}
services:
  - {name: a, machines: [m1, m1, m1, m2, m2], start_watts: 10, run_watts: 1, warmup: 1m}`)
	l.expectWave("a/0 a/1 a/2 a/3 a/4", ReasonBudget, ReasonBudget)
	l.reportPhase("a/0", region.PhaseWarming)
	l.expectDraw(0, 35)
	l.reportPhase("a/0", region.PhaseRunning)
	l.expectDraw(1, 16)
	l.expectWave("a/2 a/4", ReasonBudget, ReasonBudget)
	l.reportPhase("a/0", region.PhaseExited)
	l.expectWave("a/2")
}

func TestWaveObeysStartLimits(t *testing.T) {
	l := newRunningLedger(t, `
domains: [{name: site, budget_watts: 100}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site, max_starts: 1}
  - {name: m2, address: 127.1.0.2, domain: site}
services:
  - {name: registry, machines: [m2], max_dependent_starts: 2}
  - {name: a, machines: [m2, m1], depends_on: [registry], max_starts: 1}
  - {name: b, machines: [m2, m1], depends_on: [registry]}
  - {name: c, machines: [m1]}`)
	l.startInstance("registry/0")
	l.expectWave("a/0 a/1 b/0 b/1", ReasonServiceLimit, ReasonDependentLimit)
	l.reportPhase("a/0", region.PhaseRunning)
	l.expectWave("a/1 c/0", ReasonMachineLimit)
}

// P2: a silent machine keeps its watts, and after its absence only those.
func TestAbsenceReleasesServiceLimitsAndKeepsWatts(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1, m2], max_starts: 1}]`)
	l.expectWave("a/0")
	l.applyBatch(Batch{Absences: []region.MachineID{m1}})
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.expectWave("a/1", ReasonServiceLimit)
	l.applyBatch(Batch{Absences: []region.MachineID{m1}})
	l.expectWave("a/1")
	l.expectDraw(0, 2)
}

// P3
func TestInstanceGetsOneGrantPerGeneration(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1], max_attempts: 2}]`)
	l.expectWave("a/0 a/0", ReasonNotIdle)
	l.reportPhase("a/0", region.PhaseExited)
	l.expectWave("a/0", ReasonGeneration)
	l.raiseGeneration()
	l.applyBatch(Batch{Wave: Wave{Generation: 1, Instances: []region.InstanceID{0}}})
	l.expectPhase("a/0", region.PhaseIdle)

	l.expectWave("a/0")
	l.raiseGeneration()
	l.expectWave("a/0", ReasonNotIdle)
	l.reportPhase("a/0", region.PhaseReturned)
	l.expectWave("a/0")
	l.reportPhase("a/0", region.PhaseExited)
	l.raiseGeneration()
	l.expectWave("a/0", ReasonMaxAttempts)
	l.registerAgent(m1, "second")
	l.hearAllMachines()
	l.expectWave("a/0")
}

// P4
func TestRefusedAndBlockedServicesGetNoGrant(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`
services:
  - {name: loop, machines: [m1], depends_on: [loop]}
  - {name: behind, machines: [m1], depends_on: [loop]}
  - {name: solo, machines: [m1], depends_on: [{service: loop, kind: soft}]}`)
	l.expectWave("loop/0 behind/0 solo/0", ReasonNotAdmitted, ReasonNotAdmitted)
}

func TestGroupGetsAQuorumOrNothing(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`
services:
  - {name: mon, machines: [m1, m2, m2], start_together: true, start_watts: 500}
  - {name: other, machines: [m2]}`)
	l.expectWave("mon/0 mon/0", ReasonIncompleteGroup, ReasonIncompleteGroup)
	l.expectWave("other/0 mon/0 mon/1", ReasonIncompleteGroup, ReasonIncompleteGroup)
	l.reportPhase("other/0", region.PhaseRunning)
	l.expectWave("mon/0 mon/1 mon/2", ReasonBudget)
	l.reportPhase("mon/0", region.PhaseExited)
	l.expectWave("mon/2")
}

func TestStoppingMembersCountTowardNoQuorum(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: mon, machines: [m1, m2, m2], start_together: true}]")
	l.expectWave("mon/0 mon/1 mon/2")
	l.submitControl(ActionStop, "mon")
	l.reportPhase("mon/0", region.PhaseExited)
	l.submitControl(ActionStart, "mon")
	l.raiseGeneration()
	l.expectWave("mon/0", ReasonIncompleteGroup)
	l.reportPhase("mon/1", region.PhaseExited)
	l.expectWave("mon/0 mon/1")
}

// loseMemberAfterIgnoredStop leaves mon/0 idle, and mon/1 in phase with a stop order.
func loseMemberAfterIgnoredStop(t *testing.T, serviceType string, phase region.Phase) testLedger {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: mon, machines: [m1, m2], min_ready: 2, start_together: true, port: 80, probe: {tcp: true}, type: "+serviceType+"}]")
	l.expectWave("mon/0 mon/1")
	l.reportPhase("mon/1", phase)
	l.submitControl(ActionStop, "mon")
	l.submitControl(ActionStart, "mon")
	l.reportPhase("mon/0", region.PhaseExited)
	l.raiseGeneration()
	return l
}

// To the ledger, an external service in the plan of an earlier release is like one with a stop_command.
const externalWithStopCommand = "external, stop_command: [stop]"

func TestMembersThatIgnoreAStopCountTowardTheQuorum(t *testing.T) {
	loseMemberAfterIgnoredStop(t, "external", region.PhaseStarting).expectWave("mon/0")
	loseMemberAfterIgnoredStop(t, externalWithStopCommand, region.PhaseRunning).expectWave("mon/0")
}

func TestReadyDaemonWithAStopOrderCountsTowardNoQuorum(t *testing.T) {
	if actual := loseMemberAfterIgnoredStop(t, "daemon, command: [mon]", region.PhaseRunning).CountMissingMembers(0); actual != 2 {
		t.Errorf("CountMissingMembers() = %d, expected 2", actual)
	}
}

// Nothing tells a member that is about to exit from one that never will.
func TestKnownUnreadyMemberThatNeverStopsBlocksItsQuorum(t *testing.T) {
	l := loseMemberAfterIgnoredStop(t, externalWithStopCommand, region.PhaseStarting)
	testsupport.ExpectKnownIssue(t, l.CountMissingMembers(0) > 1, "mon/0 waits for the exit of mon/1")
}

// P4
func TestWaiverAppliesOnlyToSoftEdgesAndExpires(t *testing.T) {
	l := newRunningLedger(t, databaseAndApp)
	l.applyBatch(Batch{Waivers: []Waiver{{0, WaivedByTimeout}}})
	l.expectWave("app/0", ReasonDependency)

	l = newRunningLedger(t, regiontest.TwoMachines+`
services:
  - {name: metrics, machines: [m1]}
  - {name: app, machines: [m2, m2], depends_on: [{service: metrics, kind: soft}]}`)
	l.applyBatch(Batch{Waivers: []Waiver{{0, WaivedByFailure}}})
	l.expectWave("app/0", ReasonDependency)

	l.applyBatch(Batch{Waivers: []Waiver{{0, WaivedByTimeout}}})
	l.expectWave("app/0")
	l.reportPhase("app/0", region.PhaseExited)
	l.expectWave("app/1", ReasonDependency)

	l.applyBatch(Batch{Waivers: []Waiver{{0, WaivedByTimeout}}})
	l.startInstance("metrics/0")
	l.reportPhase("metrics/0", region.PhaseExited)
	l.expectWave("app/1", ReasonDependency)
}

func TestExitAfterAnUnrecordedReadinessUsesNoAttempt(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1], max_attempts: 1}]`)
	l.expectWave("a/0")
	l.reportPhase("a/0", region.PhaseExitedAfterReady)
	l.raiseGeneration()
	l.expectWave("a/0")
}
