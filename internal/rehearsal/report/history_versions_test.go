package report

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

func TestHistoryWithAPlanChangeIsDescribedByItsLastPlan(t *testing.T) {
	first, _ := historytest.LoadRegion(t, "{name: old, machines: [m2]}, {name: db, machines: [m2, m1], min_ready: 1}", "")
	second, _ := historytest.LoadRegion(t, "{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db]}", "")
	successor := plan.NewSuccessor(plan.Compile(first), 1)
	successor.Declare(plan.Compile(second), false)
	next, err := successor.Build()
	requireNoError(t, err)
	activation := history.Event{Time: historytest.ToInstant(5), Kind: history.PlanActivated, LedgerIndex: 104, Generation: 2}
	activation.Detail, err = rehearsal.DescribePlan(next)
	requireNoError(t, err)
	extended, err := topology.New(first).Fork().Succeed(&activation)
	requireNoError(t, err)

	file, err := os.Create(filepath.Join(t.TempDir(), "run.history"))
	requireNoError(t, err)
	defer file.Close()
	writer := history.NewWriter(file, history.Header{Speed: 1, Detail: history.DetailProtocol, PlacementDigest: topology.New(first).ComputePlacementDigest()})
	for _, event := range slices.Concat(
		[]history.Event{{Kind: history.MachineBoot}, {Kind: history.MachineBoot, Machine: 1}},
		historytest.ParseEvents(t, first, "1 register+accept m1 index=1; 1 register+accept m2 index=1; 1 grant+start old/0; 1 grant+start db/1; 3 ready+report db/1 running sequence=1"), []history.Event{activation},
		historytest.ParseEvents(t, extended.Manifest, "6 grant+start app/0 generation=2 index=105; 9 ready app/0 generation=2"),
	) {
		writer.Write(event)
	}
	requireNoError(t, writer.Close())

	report, err := BuildFromHistory(first, nil, file.Name())
	requireNoError(t, err)
	if len(report.Services) != 2 || report.ServicesUnserved > 0 || report.ServingSeconds == nil || *report.ServingSeconds != 9 || *report.CompleteSeconds != 9 || len(report.CriticalPath.Steps) != 2 {
		t.Errorf("the services are %+v, and the path is %+v:\n%s", report.Services, report.CriticalPath, report.FormatSummary())
	}
}
