package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const gatedRegion = regiontest.TwoMachines + `
services:
  - {name: db, type: gated, machines: [m1], port: 1, start_watts: 10, run_watts: 4}
  - {name: web, type: gated, machines: [m1], port: 2, replace: always}
  - {name: proxy, machines: [m1], start_watts: 5, run_watts: 3}
  - {name: edge, type: gated, machines: [m1], port: 3, replace: always}
  - {name: balancer, machines: [m2], port: 3}
`

func (l testLedger) reportCallers(machine region.MachineID, unplanned []UnplannedCaller, names ...string) {
	callers := &Callers{column.Map(names, func(name string) region.InstanceID { return regiontest.FindInstance(l.plan, name) }), unplanned}
	l.applyBatch(Batch{Reports: []Report{{
		Machine: machine, Registration: l.machines[machine].Registration, Sequence: l.machines[machine].Sequence + 1, Callers: callers,
	}}})
}

func TestGatedInstanceIsGrantedOnlyWhileACallerWaits(t *testing.T) {
	l := newRunningLedger(t, gatedRegion)
	l.expectWave("db/0", ReasonNoCaller)
	l.reportCallers(m1, nil, "db/0", "web/0")
	l.reportCallers(m1, nil, "db/0")
	l.expectWave("db/0 web/0", ReasonNoCaller)

	// The caller of a returned grant still waits.
	l.reportPhase("db/0", region.PhaseReturned)
	l.raiseGeneration()
	l.expectWave("db/0")
}

// P3: the supervisor may have started it, and no agent can find its process.
func TestNewAgentKeepsGatedGrantsAndNoCallers(t *testing.T) {
	l := newRunningLedger(t, gatedRegion)
	l.reportCallers(m1, []UnplannedCaller{{"new", "new-0", 8000}}, "db/0", "web/0")
	l.expectWave("db/0")
	restored, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
	if err != nil || !slices.Equal(restored.GetUnplannedCallers(m1), l.GetUnplannedCallers(m1)) || restored.LacksCaller(regiontest.FindInstance(l.plan, "web/0")) {
		t.Fatalf("a snapshot lost the callers: %v", err)
	}
	l.registerAgent(m1, "first")
	l.expectPhase("db/0", region.PhaseStarting)
	l.expectWave("web/0", ReasonNoCaller)
	if actual := l.GetUnplannedCallers(m1); actual != nil {
		t.Fatalf("GetUnplannedCallers() = %v, expected none", actual)
	}
}

// P2, P3: a caller is evidence for its own instance only, and a gated one draws nothing before its grant.
func TestCallerStandsForTheGateOfItsInstance(t *testing.T) {
	l := newRunningLedger(t, gatedRegion)
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	l.expectDraw(0, 7)
	l.passTime(time.Hour)
	l.expectHolds("balancer/0")
	l.registerAgent(m1, "second")
	l.registerAgent(m2, "second")
	l.applyBatch(Batch{ArmsAfterOutage: true})
	l.hearAllMachines()
	l.expectDraw(0, 3)
	l.reportPhase("db/0", region.PhaseObserved)
	l.reportCallers(m1, nil, "db/0")
	l.expectWave("db/0 proxy/0", ReasonHandedOver)
}

func TestOnlyACallerOfAReplaceableServiceAddsAnInstance(t *testing.T) {
	l := newRunningLedger(t, gatedRegion)
	expectAdded := func(name string, expected bool) {
		t.Helper()
		added := plan.Replacement{ID: region.NewReplacementID(regiontest.FindInstance(l.plan, name), 1), Machine: m2}
		l.applyBatch(Batch{Replacements: ReplacementCommands{Creations: []plan.Replacement{added}}})
		if l.HasReplacement(added.ID) != expected {
			t.Fatalf("an instance of %s is added: %t, expected %t", name, !expected, expected)
		}
	}
	expectAdded("web/0", false)
	l.reportCallers(m2, []UnplannedCaller{{"db", "a", 0}, {"edge", "b", 0}, {"web", "c", 0}})
	expectAdded("db/0", false)
	expectAdded("edge/0", false) // the balancer has its port
	expectAdded("web/0", true)
}

// P2
func TestGateStaysClosedWhileItsCallersMayBeUnlisted(t *testing.T) {
	l := newRunningLedger(t, gatedRegion)
	l.plan.HandoverAfter = time.Minute
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	l.registerAgent(m1, "second")
	l.hearAllMachines()
	for count, expected := range map[int]Reason{MaxUnplannedCallers - 1: ReasonNone, MaxUnplannedCallers: ReasonUnlistedCallers} {
		l.reportCallers(m1, slices.Repeat([]UnplannedCaller{{"web", "a", 0}}, count))
		if actual := l.CheckGateOpening(m1).Reason; actual != expected {
			t.Errorf("with %d callers: %v, expected %v", count, actual, expected)
		}
	}
}

func TestAddedInstanceCountsWhereThePlanDeclaresIt(t *testing.T) {
	const services = "{name: web, type: gated, port: 2, replace: always, machines: [%s]}"
	l := newRunningLedger(t, regiontest.TwoMachines+"services: ["+fmt.Sprintf(services, "m1")+"]")
	added := region.NewReplacementID(0, 1)
	l.reportCallers(m2, []UnplannedCaller{{"web", "a", 2}})
	l.applyBatch(Batch{Replacements: ReplacementCommands{Creations: []plan.Replacement{{ID: added, Machine: m2}}}})
	l.setInstance(added, Instance{Generation: l.generation, Phase: region.PhaseRunning})
	activation := l.stageManifest(regiontest.TwoMachines + "services: [" + fmt.Sprintf(services, "m2") + "]")
	activation.StopsRemoved = true
	l.expectActivation(activation, "")
	if count := l.ready.CountReady(0); count != 1 || l.GetInstance(added).IsStopping() {
		t.Fatalf("ready instances = %d and record = %+v, expected 1 and no stop order", count, l.GetInstance(added))
	}
}

// Only an added instance that the plan does not declare keeps a service without replace: always from starting.
func TestAddedInstanceThatThePlanDeclaresBlocksNoStart(t *testing.T) {
	const manifestFormat = regiontest.TwoMachines + "services: [{name: web, type: gated, replace: %s, port: %d, machines: [%s]}]"
	for _, stopsRemoved := range []bool{false, true} {
		t.Run(fmt.Sprint("stopsRemoved=", stopsRemoved), func(t *testing.T) {
			l := newRunningLedger(t, fmt.Sprintf(manifestFormat, "always", 2, "m1"))
			added := region.NewReplacementID(0, 1)
			l.reportCallers(m2, []UnplannedCaller{{"web", "a", 2}})
			l.applyBatch(Batch{Replacements: ReplacementCommands{Creations: []plan.Replacement{{ID: added, Machine: m2}}}})
			l.setInstance(added, Instance{Generation: l.generation, Phase: region.PhaseRunning})
			l.expectActivation(l.stageManifest(fmt.Sprintf(manifestFormat, "always", 2, "m2")), "")
			activation := l.stageManifest(fmt.Sprintf(manifestFormat, "never", 2, "m2"))
			activation.StopsRemoved, activation.HoldsTakeovers = stopsRemoved, true
			l.expectActivation(activation, "")
			if id, exists := l.FindDuplicateBehindGate(m2); exists {
				t.Errorf("FindDuplicateBehindGate(m2) = %s, expected none", l.plan.FormatInstance(id))
			}
			l.reportCallers(m2, nil, "web/0")
			if reason := l.CheckStart(regiontest.FindInstance(l.plan, "web/0")).Reason; reason != ReasonNone {
				t.Errorf("CheckStart(web/0) = %s, expected none", reason)
			}
			activation = l.stageManifest(fmt.Sprintf(manifestFormat, "never", 3, "m2"))
			activation.HoldsTakeovers = true
			l.expectActivation(activation, "its replacement may run on m2")
		})
	}
}
