package inspect

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func formatStatusText(t *testing.T, diagnosis *Diagnosis) string {
	var text strings.Builder
	if err := WriteStatus(&text, &client.Status{Progress: diagnosis.GetProgress()}); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func formatExplanationText(t *testing.T, diagnosis *Diagnosis, name string) string {
	var text strings.Builder
	explanation, err := diagnosis.Explain(name)
	if err == nil {
		explanation.IsCurrent = true
		err = WriteExplanation(&text, explanation)
	}
	if err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func expectNoText(t *testing.T, text string, unexpected ...string) {
	t.Helper()
	for _, part := range unexpected {
		if strings.Contains(text, part) {
			t.Errorf("expected no %q in:\n%s", part, text)
		}
	}
}

func TestStartThatLacksAnUndeclaredDependencyIsNotCalledSlow(t *testing.T) {
	for _, behavior := range []string{"wait", "exit", "hang"} {
		diagnosis := situation{
			services: `
  - {name: web, depends_on: [api], machines: [m1]}
  - {name: api, machines: [m1, m3]}
  - {name: db, machines: [m4]}`,
			boot: "m4,never", dependencies: "api,db," + behavior + ",lookup",
		}.diagnoseAt(t, 10*time.Minute)
		status := formatStatusText(t, diagnosis)
		expectInOrder(t, status, "STALLED", "1 observed edge", "api seems to need db: ", "asked for it", "m4 has been silent", "api waits for db", "lumen inference disable observed-edges")
		expectNoText(t, status, "is slow")
		expectInOrder(t, formatExplanationText(t, diagnosis, "web"), "web needs api", "api waits for db", "Root cause: STALL: machine m4")
		expectInOrder(t, formatExplanationText(t, diagnosis, "db"), "Note: api seems to need db", "lumen dependencies")
	}
}

func TestSuspectedCycleIsAStall(t *testing.T) {
	diagnosis := situation{
		services: `
  - {name: vault, depends_on: [dns], machines: [m1]}
  - {name: dns, machines: [m3]}
  - {name: web, depends_on: [vault], machines: [m1]}`,
		dependencies: "dns,vault,wait,lookup",
	}.diagnoseAt(t, 10*time.Minute)
	expected := []string{"STALL: a cycle without a soft edge is suspected: dns -> vault -> dns", "asked for it", "lumen inference disable observed-edges"}
	expectInOrder(t, formatStatusText(t, diagnosis), expected...)
	expectInOrder(t, formatExplanationText(t, diagnosis, "web"), expected...)
}

func newHerd(probeFails bool) situation {
	herd := situation{services: "\n  - {name: db, max_dependent_starts: 30, machines: [m1]}", capacities: fmt.Sprintf("db,4,2,60,%v", probeFails)}
	for index := range 10 {
		herd.services += fmt.Sprintf("\n  - {name: app-%d, depends_on: [db], machines: [m1, m1, m3, m4]}", index)
	}
	return herd
}

func TestCollapseIsNamedWithItsWindow(t *testing.T) {
	for _, probeFails := range []bool{false, true} {
		var diagnosis *Diagnosis
		for elapsed := time.Minute; diagnosis == nil || diagnosis.GetProgress().InferenceCounts.DrainingWindows == 0; elapsed += 10 * time.Second {
			if diagnosis = newHerd(probeFails).diagnoseAt(t, elapsed); elapsed > 10*time.Minute {
				t.Fatal("no window was draining")
			}
		}
		status := formatStatusText(t, diagnosis)
		expectInOrder(t, status, "1 window", "the starts that need db seem to have caused a collapse", " starts", "lumen inference disable windows")
		expectNoText(t, status, "is slow", "raising", "lumen retry", "Forecast")
		expectInOrder(t, formatExplanationText(t, diagnosis, "app-3"), "Root cause: the starts that need db")
	}
}

func TestCollapseWithoutWindowsAdvisesALowerLimit(t *testing.T) {
	herd := newHerd(false)
	herd.controls, herd.controlTime = []ledger.Control{{Action: ledger.ActionDisableInference, Inferences: ledger.AllInferences}}, 5*time.Second
	suggestions := fmt.Sprint(herd.diagnoseAt(t, 5*time.Minute).GetProgress().Blockers)
	expectInOrder(t, suggestions, "max_dependent_starts 30 of db", "lowering the limit")
	expectNoText(t, suggestions, "raising")
}

func observeEdges(l trackedLedger, names ...string) {
	var batch ledger.Batch
	for index := 0; index < len(names); index += 2 {
		service, _ := l.Plan().FindService(names[index])
		dependency, _ := l.Plan().FindService(names[index+1])
		batch.ObservedEdges = append(batch.ObservedEdges, ledger.ObservedEdge{ServicePair: ledger.ServicePair{Service: service, Dependency: dependency}, InstanceCount: 2, IsIdentified: true})
	}
	l.applyBatchAt(0, batch)
}

func TestPastedDependenciesDeclareTheEdgesAndRefuseNothing(t *testing.T) {
	const services = `
  - name: api
    depends_on: [orchestrator, {service: "null", kind: soft}, {service: proxy, scope: machine}, {service: "1.10", kind: soft}]
    machines: [m1]
  - name: "null"
    depends_on: []
    machines: [m1]
  - name: "1.10"
    depends_on: [api]
    machines: [m1]
  - name: proxy
    depends_on: []
    machines: [m1]
  - name: loop
    depends_on: [loop]
    machines: [m1]
`
	l := newTrackedLedger(t, services)
	observeEdges(l, "api", "null", "null", "proxy", "api", "1.10", "proxy", "loop")
	dependencies := l.diagnoseAt(0).GetDependencies()
	var text strings.Builder
	if err := WriteDependencies(&text, &dependencies); err != nil {
		t.Fatal(err)
	}
	expectInOrder(t, text.String(), "4 observed edges, 1 suspected cycle", "api -> 1.10 -> api", "api -> 1.10 is left out", "proxy -> loop is left out", "Adds null: 2 starts asked")
	pasted := services
	for _, match := range regexp.MustCompile(`(  - name: .*\n)(?: +#.*\n)+(.*\n)`).FindAllStringSubmatch(text.String(), -1) {
		pasted = regexp.MustCompile(regexp.QuoteMeta(match[1])+".*\n").ReplaceAllLiteralString(pasted, match[1]+match[2])
	}
	compiled := regiontest.CompilePlan(t, fourMachines+"services:"+pasted)
	for index, edge := range l.ListObservedEdges() {
		if actual, expected := !ledger.IsObservable(compiled, edge.ServicePair), dependencies.Observed[index].Obstacle == ""; actual != expected {
			t.Errorf("%+v is declared: %v, expected %v, in:%s", dependencies.Observed[index], actual, expected, pasted)
		}
	}
	if actual, expected := len(compiled.ListDeclaredEdges()), len(l.Plan().ListDeclaredEdges())+1; actual != expected || len(compiled.Order) != 4 || compiled.Services[4].Admission != plan.Refused {
		t.Errorf("%d edges and %d admitted services, expected %d and 4, in:%s", actual, len(compiled.Order), expected, pasted)
	}
}

func TestStatusOfManyInferencesIsBounded(t *testing.T) {
	var services strings.Builder
	var pairs []string
	for index := range 500 {
		fmt.Fprintf(&services, "\n  - {name: s%d, machines: [m1]}", index)
		pairs = append(pairs, fmt.Sprint("s", index), fmt.Sprint("s", index^1))
	}
	l := newTrackedLedger(t, services.String())
	observeEdges(l, pairs...)
	for id := range region.InstanceID(500) {
		l.applyBatchAt(0, ledger.Batch{Wave: ledger.Wave{Generation: l.Generation(), Instances: []region.InstanceID{id}}})
	}
	diagnosis := l.diagnoseAt(0)
	status := formatStatusText(t, diagnosis)
	expectInOrder(t, status, "500 observed edges, 250 suspected cycles")
	if lineCount, listedCount := strings.Count(status, "\n"), len(diagnosis.GetProgress().Inferences); lineCount > 50 || listedCount != maxListedRows {
		t.Errorf("%d lines and %d inferences, expected at most 50 and %d", lineCount, listedCount, maxListedRows)
	}
}
