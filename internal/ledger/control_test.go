package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const serviceChain = regiontest.TwoMachines + `
services:
  - {name: db, machines: [m1], start_watts: 10, run_watts: 4}
  - {name: api, machines: [m2], depends_on: [db], start_watts: 10, run_watts: 2, max_attempts: 1}
  - {name: web, machines: [m1], depends_on: [api], start_watts: 10, run_watts: 1}
  - {name: report, machines: [m2], depends_on: [{service: db, kind: soft}]}
`

func newServingChain(t *testing.T) testLedger {
	l := newRunningLedger(t, serviceChain)
	for _, name := range []string{"db/0", "api/0", "web/0", "report/0"} {
		l.startInstance(name)
	}
	return l
}

func (l testLedger) buildControl(action Action, name string) Control {
	l.t.Helper()
	parsed, err := target.Parse(l.plan, name, action.ListTargetKinds()...)
	if err != nil {
		l.t.Fatal(err)
	}
	return Control{Action: action, Target: parsed, ObservedIndex: l.index, Attribution: Attribution{RequestID: RequestID(fmt.Sprint(l.index))}}
}

func (l testLedger) expectControl(control Control, expectedApplied bool) {
	l.t.Helper()
	refusal := l.CheckControl(&control)
	if isApplied := len(l.applyBatch(Batch{Controls: []Control{control}}).Controls) == 1; isApplied != expectedApplied {
		l.t.Fatalf("%s %s: applied = %t, expected %t (refusal: %v)", control.Action, control.Target.Format(l.plan), isApplied, expectedApplied, refusal)
	}
}

func (l testLedger) submitControl(action Action, name string) {
	l.t.Helper()
	l.expectControl(l.buildControl(action, name), true)
}

func (l testLedger) expectStops(expected string) {
	l.t.Helper()
	var actual []string
	for machine := range region.MachineID(len(l.machines)) {
		for _, grant := range l.ListStops(machine) {
			actual = append(actual, l.plan.FormatInstance(grant.Instance))
		}
	}
	slices.Sort(actual)
	if !slices.Equal(actual, strings.Fields(expected)) {
		l.t.Fatalf("stop orders = %v, expected [%s]", actual, expected)
	}
}

func TestStopOfServiceEndsItsHardDependentsFirst(t *testing.T) {
	l := newServingChain(t)
	l.submitControl(ActionStop, "db")
	for _, name := range []string{"web/0", "api/0", "db/0"} {
		l.expectStops(name)
		l.reportPhase(name, region.PhaseExitedAfterReady)
	}
	l.expectStops("")
	l.expectPhase("report/0", region.PhaseRunning)
	l.raiseGeneration()
	l.expectWave("db/0", ReasonHeld)
	l.submitControl(ActionStart, "db")
	l.expectWave("db/0 api/0", ReasonDependency)
}

func TestStopKeepsTheOrderThroughServicesOutsideItsTarget(t *testing.T) {
	l := newServingChain(t)
	l.submitControl(ActionStop, "m1")
	l.expectStops("web/0")
	forced := l.buildControl(ActionStop, "m1")
	forced.IsForced = true
	l.expectControl(forced, true)
	l.expectStops("db/0 web/0")
}

func TestStopWaitsForSuspendedMachineUntilItIsAbsent(t *testing.T) {
	l := newServingChain(t)
	l.submitControl(ActionStop, "region")
	l.reportPhase("web/0", region.PhaseExitedAfterReady)
	l.applyBatch(Batch{TermStart: TermStartCold})
	l.expectStops("api/0 report/0")
	l.applyBatch(Batch{Absences: []region.MachineID{m2}})
	l.expectStops("api/0 db/0 report/0")
}

// P6
func TestStopEndsWithTheBootAndItsRepeatChangesNothing(t *testing.T) {
	l := newServingChain(t)
	stop := l.buildControl(ActionStop, "region")
	l.expectControl(stop, true)
	l.registerAgent(m1, "second")
	l.registerAgent(m2, "second")
	l.hearAllMachines()
	l.raiseGeneration()
	l.startInstance("db/0")
	l.expectControl(stop, false)
	l.expectStops("")
}

func TestPauseRejectsGrantsUntilResume(t *testing.T) {
	l := newRunningLedger(t, serviceChain)
	l.submitControl(ActionPause, "region")
	l.expectWave("db/0", ReasonPaused)
	l.submitControl(ActionResume, "region")
	l.expectWave("db/0")
}

func TestRetryClearsFailuresAndRestartsHungStartOnlyIfForced(t *testing.T) {
	l := newRunningLedger(t, serviceChain)
	l.startInstance("db/0")
	l.expectWave("api/0")
	l.reportPhase("api/0", region.PhaseExited)
	l.raiseGeneration()
	l.expectWave("api/0", ReasonMaxAttempts)
	l.submitControl(ActionRetry, "api")
	l.expectWave("api/0")
	l.submitControl(ActionRetry, "region")
	l.expectStops("")

	forced := l.buildControl(ActionRetry, "region")
	forced.IsForced = true
	l.expectControl(forced, true)
	l.expectStops("api/0")
	l.reportPhase("api/0", region.PhaseExited)
	l.raiseGeneration()
	l.expectWave("api/0")
}

// P1, P4
func TestOperatorWaivesOnlySoftEdges(t *testing.T) {
	l := newRunningLedger(t, serviceChain)
	l.expectControl(l.buildControl(ActionWaive, "api"), false)
	l.expectWave("report/0", ReasonDependency)
	l.submitControl(ActionWaive, "report")
	l.expectWave("api/0 report/0", ReasonDependency)
}

// P2
func TestFenceIsRefusedForMachineThatWasHeardSince(t *testing.T) {
	l := newServingChain(t)
	l.expectControl(l.buildControl(ActionFence, "m1"), false)
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.expectControl(l.buildControl(ActionFence, "site"), false)
	delayed := l.buildControl(ActionFence, "m1")
	l.hearAllMachines()
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.expectControl(delayed, false)
	l.expectDraw(0, 7)
	l.submitControl(ActionFence, "m1")
	l.expectDraw(0, 2)
}

func TestFalselyFencedMachineIsChargedAgainAndStopped(t *testing.T) {
	l := newServingChain(t)
	delayed := l.buildReport("db/0", region.PhaseRunning)
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.submitControl(ActionFence, "m1")
	if l.AcceptsReport(&delayed) {
		t.Fatal("a report of the fenced registration is accepted")
	}
	l.registerAgent(m1, "first", delayed.Instances...)
	l.expectDraw(0, 6)
	l.expectStops("db/0")
	if events := l.Events(); len(events) != 2 || events[1].Action != FalseFenceAlarm {
		t.Fatalf("events = %+v, expected the fence and an alarm", events)
	}
}

func TestEventsAreBounded(t *testing.T) {
	l := newRunningLedger(t, serviceChain)
	l.submitControl(ActionPause, "region")
	earlier := l.Events()
	l.applyBatch(Batch{Controls: slices.Repeat([]Control{{Action: ActionResume}}, MaxEvents)})
	if events := l.Events(); len(events) != MaxEvents || events[0].Action != "resume" || earlier[0].Action != "pause" {
		t.Fatalf("%d events that begin with %+v, expected the newest %d", len(events), events[0], MaxEvents)
	}
}

func drawControl(t *rapid.T, s *State) Control {
	// Three actions need a silent machine, which a random target is too rarely.
	silent := slices.IndexFunc(s.machines, func(machine Machine) bool { return !machine.Status.IsConfirmed() })
	if silent >= 0 && rapid.IntRange(0, 3).Draw(t, "targets_silent_machine") == 3 {
		action := rapid.SampledFrom([]Action{ActionFence, ActionStayOff, ActionAllowOn}).Draw(t, "action")
		return Control{Action: action, Target: target.Target{Kind: target.Machine, ID: uint32(silent)}, ObservedIndex: s.index}
	}
	action := Action(rapid.IntRange(0, len(actionRules)-1).Draw(t, "action"))
	control := Control{
		Action: action, Target: target.Target{Kind: rapid.SampledFrom(action.ListTargetKinds()).Draw(t, "kind"), ID: rapid.Uint32Max(8).Draw(t, "id")},
		Budget: region.Milliwatts(rapid.IntRange(5, 20).Draw(t, "watts")) * region.Watt, ObservedIndex: s.index,
		Dependency: region.ServiceID(rapid.IntRange(0, 3).Draw(t, "dependency")), IsForced: rapid.Bool().Draw(t, "force"),
		MinReady: rapid.IntRange(1, 2).Draw(t, "min_ready"), Inferences: Inferences(rapid.IntRange(1, int(AllInferences)).Draw(t, "inferences")),
	}
	for !control.Target.IsWithin(s.plan) {
		control.Target.ID /= 2
	}
	return control
}

// P1 to P3 hold for any controls.
func TestRandomControlsKeepPromisesAndSurviveSnapshots(t *testing.T) {
	initial := newRunningLedger(t, mixedRegion)
	appliedActions, grantCount := map[Action]bool{}, 0
	rapid.Check(t, func(t *rapid.T) {
		state := copyState(t, initial.State)
		for range 40 {
			batch, before := drawBatch(t, state), copyState(t, state)
			batch.Controls, batch.ArmsAfterOutage = []Control{drawControl(t, state)}, true
			applyAndRecount(t, state, batch)
			for _, control := range state.changes.Controls {
				appliedActions[control.Action] = true
			}
			for i, record := range state.instances {
				if record.Generation == before.instances[i].Generation {
					continue
				}
				grantCount++
				id, machine := region.InstanceID(i), state.plan.Instances[i].Machine
				exceedsBudget := func(domain region.DomainID) bool { return state.GetDraw(domain) > state.GetBudget(domain) }
				if state.isPaused || state.isStandby || record.Hold != 0 || state.machines[machine].Owner != OwnerLumen ||
					!state.ready.AreHardDependenciesReady(id) || slices.ContainsFunc(state.plan.GetDomainPath(machine), exceedsBudget) {
					t.Fatalf("%s was granted as %+v after %+v", state.plan.FormatInstance(id), record, batch.Controls[0])
				}
			}
		}
	})
	if len(appliedActions) < len(actionRules) && !testing.Short() || grantCount == 0 {
		t.Errorf("%d grants, and only the actions %v took effect", grantCount, appliedActions)
	}
}
