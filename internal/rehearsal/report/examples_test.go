package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
)

// startExample starts a drill of examples/stalls, and returns the path of its history.
func startExample(t *testing.T, name string) (*drilltest.Cluster, drill.Config, string) {
	directory := filepath.Join("../../../examples/stalls", name)
	declared, err := manifest.Load(filepath.Join(directory, "region.yaml"))
	requireNoError(t, err)
	played, err := scenario.Load(filepath.Join(directory, "scenario.yaml"), declared)
	requireNoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "run.history"))
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	config := drill.Config{Manifest: declared, Scenario: played, Speed: 20, EmptyLedger: true, History: file}
	return drilltest.Start(t, config), config, file.Name()
}

func openReport(t *testing.T, report *Report) *browsertest.Page {
	page, path := browsertest.NewPage(t), filepath.Join(t.TempDir(), "report.html")
	content, err := report.FormatHTML()
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, content, 0o600))
	page.Open("file://" + path)
	return page
}

func TestE1StalledDrillIsNotReportedAsServing(t *testing.T) {
	for _, name := range []string{"crash-loop", "dark-machine", "hard-cycle"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, config, historyPath := startExample(t, name)
			result := cluster.Finish()
			report, err := BuildFromHistory(config.Manifest, config.Scenario, historyPath)
			requireNoError(t, err)
			if result.ServingSeconds != nil || report.ServingSeconds != nil || len(report.RootCauses) == 0 {
				t.Errorf("expected no serving_seconds, and a root cause:\n%s", report.FormatSummary())
			}
			if text := openReport(t, report).GetText("#summary"); !strings.HasPrefix(text, "Not serving") || strings.Contains(text, "Serving after") {
				t.Errorf("the summary reads %q, expected it to begin with Not serving", text)
			}
		})
	}
}

func TestE1DarkDomainsDoNotBeatTheHealthyRun(t *testing.T) {
	declared, played, err := workload.Generate(workload.Options{Seed: 1, Scale: 0.0125})
	requireNoError(t, err)
	for machine := range declared.Machines {
		if declared.Machines[machine].Domain == declared.Machines[0].Domain {
			played.Boot[machine] = scenario.Never
		}
	}
	result, err := simulation.Run(t.Context(), simulation.NewConfig(declared, played))
	requireNoError(t, err)
	if result.ServicesUnserved == 0 || result.ServingSeconds != nil || result.Reasons["serving_seconds"] == "" {
		t.Errorf("with %d services unserved, serving_seconds = %v and reasons = %v", result.ServicesUnserved, result.ServingSeconds, result.Reasons)
	}
}
