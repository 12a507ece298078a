package ledger

import (
	"reflect"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const observedServices = `
services:
  - {name: auth, command: [x], machines: [m1]}
  - {name: api, command: [x], machines: [m1], depends_on: [auth]}
  - {name: config, command: [x], machines: [m2], depends_on: [{service: api, kind: soft}]}
`

func (l testLedger) findPair(service, dependency string) ServicePair {
	from, _ := l.plan.FindService(service)
	to, _ := l.plan.FindService(dependency)
	return ServicePair{from, to}
}

func (l testLedger) observeEdge(service, dependency string) *Changes {
	return l.applyBatch(Batch{ObservedEdges: []ObservedEdge{{ServicePair: l.findPair(service, dependency), Evidence: EvidenceFailedStart, InstanceCount: 1}}})
}

func (l testLedger) expectObservedEdges(expected ...string) {
	l.t.Helper()
	actual := column.Map(l.ListObservedEdges(), func(edge ObservedEdge) string {
		return l.plan.Services[edge.Service].Name + " " + l.plan.Services[edge.Dependency].Name
	})
	if !slices.Equal(actual, expected) {
		l.t.Fatalf("ListObservedEdges() = %q, expected %q", actual, expected)
	}
}

func TestObservedEdgeLastsUntilItIsDeclared(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+observedServices)
	l.observeEdge("api", "auth")
	l.observeEdge("api", "api")
	l.expectObservedEdges()

	l.observeEdge("config", "auth")
	l.applyBatch(Batch{TermStart: TermStartCold})
	restored, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
	if err != nil || !reflect.DeepEqual(restored.ListObservedEdges(), l.ListObservedEdges()) {
		t.Fatalf("RestoreState() has edges %v and error %v, expected %v", restored.ListObservedEdges(), err, l.ListObservedEdges())
	}
	l.expectActivation(l.stageManifest(regiontest.TwoMachines+observedServices+"  - {name: added, command: [x], machines: [m2]}\n"), "")
	l.expectObservedEdges("config auth")
	l.expectActivation(l.stageManifest(regiontest.TwoMachines+`
services:
  - {name: auth, command: [x], machines: [m1]}
  - {name: config, command: [x], machines: [m2], depends_on: [auth]}
`), "")
	l.expectObservedEdges()
}

// P4: only a stored cycle justifies the waiver, which ends with that cycle.
func TestCycleWaiverNeedsAnObservedCycle(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+observedServices)
	softEdge := plan.EdgeID(slices.IndexFunc(l.plan.Edges, func(edge plan.Edge) bool { return edge.Soft }))
	expectWaiver := func(batch Batch, expected WaiverCause) {
		t.Helper()
		if l.applyBatch(batch); l.GetWaiver(softEdge) != expected {
			t.Fatalf("GetWaiver() = %d with edges %v, expected %d", l.GetWaiver(softEdge), l.ListObservedEdges(), expected)
		}
	}
	waiver := Batch{Waivers: []Waiver{{softEdge, WaivedByCycle}}}
	l.observeEdge("config", "auth")
	expectWaiver(waiver, NotWaived)
	l.observeEdge("auth", "config")
	expectWaiver(waiver, WaivedByCycle)
	expectWaiver(Batch{DroppedEdges: []ServicePair{l.findPair("config", "auth")}}, WaivedByCycle)
	expectWaiver(Batch{DroppedEdges: []ServicePair{l.findPair("auth", "config")}}, NotWaived)
}

func TestSuspectedCycleHasNoSoftEdge(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+observedServices)
	l.observeEdge("auth", "config")
	if actual := l.ListSuspectedCycles(); len(actual) > 0 {
		t.Fatalf("ListSuspectedCycles() = %v, expected none", actual)
	}
	l.observeEdge("config", "api")
	first, second := l.findPair("auth", "config"), l.findPair("config", "api")
	expected := [][]region.ServiceID{{first.Service, first.Dependency, second.Dependency}}
	if actual := l.ListSuspectedCycles(); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("ListSuspectedCycles() = %v, expected %v", actual, expected)
	}
}
