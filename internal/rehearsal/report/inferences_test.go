package report

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// The second process of the node begins with a checkpoint, and has missed the entry that dropped an edge.
func TestRecordingNamesWhatWasInferred(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+`services:
  - {name: dns, machines: [m1]}
  - {name: vault, depends_on: [dns], machines: [m1]}
  - {name: web, machines: [m2]}`)
	log, harmless := newTestLog(compiled), ledger.ServicePair{Service: 2, Dependency: 0}
	log.bootMachine(time.Second, 0)
	window := ledger.Window{State: ledger.WindowDraining, Limit: 7, Overload: ledger.Overload{Signal: ledger.SignalFailingProbes, Load: 40, Moment: ledger.Moment{Index: log.Index()}}}
	log.applyBatch(time.Second, ledger.Batch{
		ObservedEdges: []ledger.ObservedEdge{{ServicePair: ledger.ServicePair{Dependency: 1}, InstanceCount: 1, IsIdentified: true}, {ServicePair: harmless}},
		Windows:       []ledger.Window{window},
	})
	config := newNodeConfig(t)
	recordBatches(t, config, compiled, log.batches, 0, 1)
	window.State = ledger.WindowConfirmed
	log.applyBatch(time.Second, ledger.Batch{DroppedEdges: []ledger.ServicePair{harmless}, Windows: []ledger.Window{window}})
	log.bootMachine(time.Second, 1)
	recordBatches(t, config, compiled, log.batches, len(log.batches)-1, 1)
	report := buildFromDirectories(t, 0, config.Directory)
	summary := report.FormatSummary()
	for _, expected := range []string{
		"Suspected cycle without a soft edge: dns -> vault -> dns.", "Undeclared dependencies: 1, such as that of dns on vault (1 start asked for it",
		"dns from 2.000 s, confirmed, with a limit of 7: its probes failed under 40 starts",
	} {
		if !strings.Contains(summary, expected) {
			t.Errorf("expected %q in:\n%s", expected, summary)
		}
	}
}

func TestPageOfASimulationNamesWhatWasInferred(t *testing.T) {
	run := simulateRegion(t, workload.Options{Seed: 1, Machines: 100, HardCycles: 1, Errors: []string{workload.EdgeErrors, workload.CapacityErrors}})
	report, err := BuildFromHistory(run.Manifest, run.Scenario, run.historyPath)
	requireNoError(t, err)
	if len(report.Observed) == 0 || len(report.Windows) == 0 || len(report.Windows) != len(run.result.Windows) {
		t.Fatalf("expected observed edges and the simulation's %d windows in:\n%s", len(run.result.Windows), report.FormatSummary())
	}
	page := openReport(t, report)
	for _, text := range []string{"Suspected cycle", report.Observed[0].Service + " needs " + report.Observed[0].Dependency, report.Observed[0].Evidence, report.Windows[0].Evidence} {
		page.WaitForText("#inferences", text)
	}
	page.SaveScreenshot("report-inferences")
}
