package simulation

import (
	"bytes"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const manifestPrefix, twoMachines = regiontest.Header, regiontest.TwoMachines

// inputs holds the files of a run, without their fixed first lines.
type inputs struct{ manifest, boot, durations, faults string }

func (i inputs) loadConfig(t *testing.T) Config {
	t.Helper()
	directory := t.TempDir()
	for name, content := range map[string]string{
		"region.yaml":   manifestPrefix + i.manifest,
		"boot.csv":      "machine,boot_seconds\n" + i.boot,
		"durations.csv": "service,index,seconds,failures\n" + i.durations,
		"scenario.yaml": "version: 1\nboot_file: boot.csv\ndurations_file: durations.csv\nfaults: [" + i.faults + "]",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	declared, err := manifest.Load(filepath.Join(directory, "region.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(directory, "scenario.yaml"), declared)
	if err != nil {
		t.Fatal(err)
	}
	return NewConfig(declared, played)
}

// tracedRun is a finished run without violations.
type tracedRun struct {
	Result
	t     *testing.T
	rows  [][]string
	times map[string][]float64 // by "EVENT SERVICE/INDEX"
}

func runTraced(t *testing.T, config Config) tracedRun {
	t.Helper()
	var trace bytes.Buffer
	config.Trace = &trace
	result, err := Run(t.Context(), config)
	if err != nil || result.Violations > 0 {
		t.Fatalf("Run: error %v\n%s", err, formatResult(result))
	}
	rows, err := csv.NewReader(&trace).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	run := tracedRun{Result: result, t: t, rows: rows[1:], times: map[string][]float64{}}
	for _, row := range run.rows {
		seconds, err := strconv.ParseFloat(row[0], 64)
		if err != nil {
			t.Fatal(err)
		}
		key := row[1] + " " + row[2] + "/" + row[3]
		run.times[key] = append(run.times[key], seconds)
	}
	return run
}

// runToRecovery requires that every declared instance is ready at the end.
func runToRecovery(t *testing.T, files inputs) tracedRun {
	t.Helper()
	run := runTraced(t, files.loadConfig(t))
	if run.HasFindings() || run.InstancesReady != run.InstancesDeclared {
		t.Fatalf("expected a full recovery:\n%s", formatResult(run.Result))
	}
	return run
}

// expectTimes requires one occurrence of event per element of earliest, less than 3 s after it.
func (r tracedRun) expectTimes(event string, earliest ...float64) {
	r.t.Helper()
	matches := func(actual, earliest float64) bool { return actual >= earliest && actual < earliest+3 }
	if !slices.EqualFunc(r.times[event], earliest, matches) {
		r.t.Errorf("times of %q = %v, expected within 3 s after %v", event, r.times[event], earliest)
	}
}

func formatResult(result Result) string {
	var text strings.Builder
	_ = result.WriteText(&text) // a Builder never fails
	return text.String()
}

func repeatMachines(names string, count int) string {
	return "[" + strings.Join(slices.Repeat([]string{names}, count), ", ") + "]"
}
