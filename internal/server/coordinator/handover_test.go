package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const rack region.DomainID = 0

var allMachines = []region.MachineID{m1, m2, 2, 3, 4}

// newHandoverLeader returns the leader of a region with handover_after 10s, in which m1 and m2 share a rack of 20 W.
func newHandoverLeader(t *testing.T, services string) *testLeader {
	body := "domains: [{name: rack, budget_watts: 20}, {name: hall, budget_watts: 20}]\nmachines:\n"
	for index, domain := range []string{"rack", "rack", "hall", "hall", "hall"} {
		body += fmt.Sprintf("- {name: m%d, address: 127.1.0.%[1]d, domain: %s}\n", index+1, domain)
	}
	compiled := regiontest.CompilePlan(t, body+"services: ["+services+"]")
	compiled.HandoverAfter = 10 * time.Second
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(compiled), NewConfig())}
	l.startTerm(ledger.TermStartCold)
	l.bootMachines("first", allMachines...)
	return l
}

// newRebootedRack returns the leader of a region in standby, a second after m1 and m2 have rebooted.
func newRebootedRack(t *testing.T, services string) *testLeader {
	l := newHandoverLeader(t, services)
	l.submitControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.bootMachines("second", m1, m2)
	return l
}

func (l *testLeader) bootMachines(bootID region.BootID, machines ...region.MachineID) {
	for _, machine := range machines {
		l.bootMachine(machine, bootID)
	}
	l.advanceTime(time.Second, allMachines...)
}

func (l *testLeader) submitControl(control ledger.Control) {
	l.QueueControl(control)
	l.commitProposals()
}

func (l *testLeader) sendReport(name string, fill func(*ledger.Report, region.Grant)) {
	id := regiontest.FindInstance(l.state.Plan(), name)
	heartbeat := l.buildHeartbeat(l.state.GetPlacement(id).Machine)
	heartbeat.Sequence = l.state.GetMachine(heartbeat.Machine).Sequence + 1
	fill(&heartbeat.Report, region.Grant{Instance: id, Generation: l.state.GetInstance(id).Generation})
	l.ReceiveHeartbeat(l.now, heartbeat)
	l.commitProposals()
}

func (l *testLeader) sendPhase(name string, phase region.Phase) {
	l.sendReport(name, func(report *ledger.Report, grant region.Grant) {
		report.Instances = []region.InstanceState{{Grant: grant, Phase: phase}}
	})
}

func (l *testLeader) sendCaller(name string, unplanned ...ledger.UnplannedCaller) {
	l.sendReport(name, func(report *ledger.Report, grant region.Grant) {
		report.Callers = &ledger.Callers{Instances: []region.InstanceID{grant.Instance}, Unplanned: unplanned}
	})
}

// expectRack checks the mode, the open gates of the rack and its draw after delay.
func (l *testLeader) expectRack(delay time.Duration, expected string) {
	l.t.Helper()
	l.advanceTime(delay, allMachines...)
	words := []string{"armed"}
	if l.state.IsStandby() {
		words[0] = "standby"
	}
	for _, machine := range []region.MachineID{m1, m2} {
		if l.state.GetMachine(machine).Owner == ledger.OwnerScheduler {
			words = append(words, l.state.Plan().Machines[machine].Name)
		}
	}
	if actual := fmt.Sprintf("%s %v W", strings.Join(words, " "), l.state.GetDraw(rack)); actual != expected {
		l.t.Fatalf("the rack at %v = %q, expected %q", l.now.Sub(0), actual, expected)
	}
}

func TestHandoverFollowsServingAndTheLastStart(t *testing.T) {
	l := newHandoverLeader(t, `{name: a, min_ready: 1, start_estimate: 10m, machines: [m1, m2]}, {name: b, machines: [m1]}`)
	l.sendPhase("a/0", region.PhaseRunning)
	l.sendPhase("b/0", region.PhaseRunning)
	l.expectRack(time.Minute, "armed 1 W")
	l.sendPhase("a/1", region.PhaseRunning)
	l.expectRack(9*time.Second, "armed 0 W")
	l.sendPhase("b/0", region.PhaseUnready)
	l.expectRack(time.Minute, "armed 0 W")
	l.sendPhase("b/0", region.PhaseRunning)
	l.expectRack(9*time.Second, "armed 0 W")
	l.expectRack(2*time.Second, "standby m1 m2 0 W")
}

func TestHandoverDoesNotOverruleAnOperator(t *testing.T) {
	l := newHandoverLeader(t, `{name: a, min_ready: 1, machines: [m1, m2]}`)
	l.sendPhase("a/0", region.PhaseRunning)
	l.sendPhase("a/1", region.PhaseRunning)
	l.submitControl(ledger.Control{Action: ledger.ActionStop, Target: target.Target{Kind: target.Machine, ID: uint32(m2)}})
	l.expectRack(time.Minute, "armed 0 W")
	l.submitControl(ledger.Control{Action: ledger.ActionStart})
	l.expectRack(time.Minute, "standby m1 m2 0 W")
	l.submitControl(ledger.Control{Action: ledger.ActionArm})
	l.expectRack(time.Minute, "armed m1 m2 0 W")
}

// P2. Nothing calls for a/1 and a/2, and the plan lacks one caller.
func TestHandoverWaitsUntilEveryGateFitsAndOpensThemInTurn(t *testing.T) {
	l := newHandoverLeader(t, `{name: a, type: gated, min_ready: 1, start_watts: 6, run_watts: 2, machines: [m1, m1, m2]}`)
	l.sendCaller("a/0", ledger.UnplannedCaller{Service: "a", ID: "new"})
	l.expectRack(time.Second, "armed 6 W")
	l.sendPhase("a/0", region.PhaseRunning)
	l.submitControl(ledger.NewBudgetControl(rack, 15*region.Watt))
	l.expectRack(time.Minute, "armed 2 W")
	l.submitControl(ledger.NewBudgetControl(rack, 16*region.Watt))
	l.expectRack(time.Minute, "standby m1 14 W")
	l.sendPhase("a/1", region.PhaseObserved)
	l.expectRack(time.Second, "standby m1 m2 16 W")
}

const surgingService = `{name: a, port: 1, start_watts: 12, run_watts: 2, start_estimate: 30s, warmup: 5s, machines: [m1, m2]}`

// P2
func TestGateIsChargedUntilTheWarmupHasEndedOrTheStartIsOverdue(t *testing.T) {
	l := newRebootedRack(t, surgingService)
	l.expectRack(time.Minute, "standby m1 14 W")
	l.sendPhase("a/0", region.PhaseObserved)
	l.expectRack(4900*time.Millisecond, "standby m1 14 W")
	l.expectRack(2*time.Second, "standby m1 m2 14 W")
	l.expectRack(150*time.Second, "standby m1 m2 14 W")
	l.expectRack(40*time.Second, "standby m1 m2 4 W")
}

// P2: a silent agent may open its gate at any time.
func TestSilentMachineKeepsItsGateSurgeUntilAFenceOrAReboot(t *testing.T) {
	for _, endBoot := range []func(*testLeader){
		func(l *testLeader) { l.bootMachine(m1, "third") },
		func(l *testLeader) {
			l.submitControl(ledger.Control{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine}, ObservedIndex: l.state.Index()})
		},
	} {
		l := newRebootedRack(t, surgingService)
		l.advanceTime(5*time.Minute, allMachines[1:]...)
		l.expectRack(0, "standby m1 14 W")
		endBoot(l)
		l.advanceTime(time.Second, allMachines[1:]...)
		if actual := l.state.GetMachine(m2).Owner; actual != ledger.OwnerScheduler {
			t.Fatalf("the owner of m2 = %d, expected an open gate", actual)
		}
	}
}

// P2
func TestGateSurgeSurvivesASnapshot(t *testing.T) {
	l := newRebootedRack(t, surgingService)
	restored, err := ledger.RestoreState(l.state.Plan(), l.state.CaptureSnapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	l.Coordinator = New(l.now, restored, NewConfig())
	l.startTerm(ledger.TermStartWarm)
	l.expectRack(150*time.Second, "standby m1 14 W")
	l.expectRack(40*time.Second, "standby m1 m2 14 W")
}

const gatedPair = `{name: db, type: gated, start_watts: 3, run_watts: 1, machines: [m1]},
  {name: web, type: gated, start_watts: 5, run_watts: 1, depends_on: [db], machines: [m2]}`

// P1, P2
func TestDomainIsRecoveredByGrantsInStandby(t *testing.T) {
	l := newRebootedRack(t, gatedPair)
	l.sendCaller("db/0")
	l.sendCaller("web/0")
	l.expectRack(time.Minute, "standby 3 W")
	l.sendPhase("db/0", region.PhaseRunning)
	l.expectRack(time.Second, "standby m1 6 W")
	l.sendPhase("web/0", region.PhaseRunning)
	l.expectRack(time.Second, "standby m1 m2 2 W")
}

func TestDomainRecoveryWithoutProgressEnds(t *testing.T) {
	l := newRebootedRack(t, gatedPair)
	l.expectRack(8*time.Second, "standby 0 W")
	l.expectRack(3*time.Second, "standby m1 m2 8 W")
}

func TestSoftTimeoutRunsInADomainRecovery(t *testing.T) {
	l := newRebootedRack(t, strings.Replace(gatedPair, "[db]", "[{service: db, kind: soft}], soft_timeout: 3s", 1))
	l.sendCaller("web/0")
	l.expectRack(time.Second, "standby 0 W")
	l.expectRack(4*time.Second, "standby 5 W")
}

func TestSingleRebootWaitsOnlyForPowerAndTheEndOfAPause(t *testing.T) {
	l := newHandoverLeader(t, gatedPair)
	l.submitControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.submitControl(ledger.Control{Action: ledger.ActionPause})
	l.bootMachines("second", m2)
	l.expectRack(time.Second, "standby m1 1 W")
	l.submitControl(ledger.Control{Action: ledger.ActionResume})
	l.expectRack(time.Second, "standby m1 m2 6 W")
}

// P3: the normal scheduler may have failed a/1 over while its machine was silent.
func TestStandbyGrantsNothingThatLumenWouldLaunch(t *testing.T) {
	l := newHandoverLeader(t, `{name: a, min_ready: 1, machines: [m1, m2]}`)
	l.sendPhase("a/0", region.PhaseRunning)
	l.advanceTime(time.Minute, slices.Delete(slices.Clone(allMachines), 1, 2)...)
	l.expectRack(0, "standby m1 1 W")
	if actual := l.state.CheckGate(0).Reason; actual != ledger.ReasonHandedOver {
		t.Fatalf("CheckGate(a) = %v, expected %v", actual, ledger.ReasonHandedOver)
	}
}

func TestNoGateOpensWhileTheRegionMayHaveLostPower(t *testing.T) {
	l := newHandoverLeader(t, surgingService)
	l.submitControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.bootMachine(m1, "second")
	l.advanceTime(2*time.Second, m1)
	l.startTerm(ledger.TermStartCold)
	l.advanceTime(10*time.Second, m1)
	l.expectRack(0, "armed m2 4 W")
}

// The leader cannot tell the heartbeats of m3 and m4 from delayed ones of machines without power.
func TestNoGateOpensWhileHalfOfTheMachinesAreUnheard(t *testing.T) {
	for _, handoverAfter := range []time.Duration{0, time.Second} {
		l := newHandoverLeader(t, `{name: a, machines: [m3]}`)
		l.state.Plan().HandoverAfter = handoverAfter
		l.submitControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
		first, second := l.buildHeartbeat(2), l.buildHeartbeat(3)
		l.bootMachine(m1, "second")
		for range 20 {
			l.ReceiveHeartbeat(l.now, first)
			l.ReceiveHeartbeat(l.now, second)
			l.advanceTime(time.Second, m1, m2, 4)
		}
		l.expectRack(0, "standby m2 0 W")
		l.expectRack(time.Second, "standby m1 m2 0 W")
	}
}

// No lumen gate runs, so no machine becomes Lumen's.
func TestRecoveredMachinesDoNotArmTheRegionAgain(t *testing.T) {
	l := newHandoverLeader(t, `{name: a, type: gated, machines: [m1]}`)
	l.submitControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.bootMachines("second", allMachines...)
	l.sendCaller("a/0")
	l.expectRack(5*time.Second, "armed 1 W")
	l.sendPhase("a/0", region.PhaseRunning)
	l.expectRack(time.Minute, "standby m1 m2 0 W")
}

func TestNewLeaderArmsAtOnceOnlyIfHalfOfTheMachinesHaveRebooted(t *testing.T) {
	l := newHandoverLeader(t, `{name: a, machines: [m1]}`)
	l.submitControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.startTerm(ledger.TermStartCold)
	for index, machine := range allMachines {
		l.bootMachine(machine, "second")
		l.advanceTime(100 * time.Millisecond)
		if expected := index < len(allMachines)/2; l.state.IsStandby() != expected {
			t.Fatalf("IsStandby() = %t with %d machines rebooted and the others silent, expected %t", !expected, index+1, expected)
		}
	}
}

// P3
func TestGateStaysClosedBesideAPreparation(t *testing.T) {
	l := newHandoverLeader(t, `{name: disk, min_ready: 1, machines: [m1, m2]},
  {name: a, min_ready: 1, depends_on: [{service: disk, scope: machine}], prepare: {command: [check], estimate: 1s}, machines: [m1, m2]}`)
	l.sendPhase("disk/0", region.PhaseRunning)
	l.expectRack(time.Second, "armed 2 W")
	l.sendPhase("a/0", region.PhaseRunning)
	l.submitControl(ledger.Control{Action: ledger.ActionPause})
	l.sendPhase("disk/1", region.PhaseRunning)
	l.Apply(l.now, l.state.Index()+1, 1, &ledger.Batch{
		Controls: []ledger.Control{{Action: ledger.ActionResume}}, Wave: ledger.Wave{Generation: l.state.Generation()},
		Preparations: []region.InstanceID{regiontest.FindInstance(l.state.Plan(), "a/1")},
	})
	l.expectRack(time.Minute, "standby m1 1 W")
}

// P1: m1 has returned, and its gate has opened, before m2 boots.
func TestLateMachineOfADomainOutageKeepsTheOrder(t *testing.T) {
	l := newHandoverLeader(t, `{name: db, type: gated, start_watts: 3, run_watts: 1, machines: [m2]}`)
	l.submitControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.advanceTime(6*time.Second, allMachines[2:]...)
	l.bootMachine(m1, "second")
	l.advanceTime(8*time.Second, m1, 2, 3, 4)
	l.bootMachines("second", m2)
	l.expectRack(time.Second, "standby m1 0 W")
}

// P2
func TestRestartOfAnAgentOpensNoGateBeforeItsCallersReturn(t *testing.T) {
	l := newHandoverLeader(t, `{name: a, type: gated, start_watts: 15, machines: [m3]}, {name: b, machines: [m1]}`)
	l.submitControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.bootMachine(m1, "second")
	for range 2 {
		l.sendCaller("b/0", ledger.UnplannedCaller{Service: "a", ID: "x"}, ledger.UnplannedCaller{Service: "a", ID: "y"})
		l.expectRack(5*time.Second, "standby m2 0 W")
		l.bootMachine(m1, "second")
		l.expectRack(500*time.Millisecond, "standby m2 0 W")
	}
	l.expectRack(time.Second, "standby m1 m2 1 W")
}
