// Package casetest tests known failures of orchestrators against clusters of real processes.
// docs/guarantees.md maps the tests to the promises.
package casetest

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cli"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

var okHandler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})

// TestMain also makes the test's executable the lumen command, and an HTTP server for instances.
func TestMain(m *testing.M) {
	if len(os.Args) > 2 && os.Args[1] == "lumen" {
		os.Exit(cli.Run(os.Args[2:]))
	}
	if len(os.Args) > 2 && os.Args[1] == "listen" {
		panic(http.ListenAndServe(os.Args[2], okHandler))
	}
	_ = flag.Set("test.parallel", "5") // the tests mostly wait
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runVariants runs one parallel subtest for each variant.
func runVariants[Variant any](t *testing.T, variants map[string]Variant, test func(*testing.T, Variant)) {
	t.Parallel()
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, variant)
		})
	}
}

// formatRegion returns a manifest with 3 ledger nodes, 2 machines and ample power.
func formatRegion(services string) string { return drilltest.FormatRegion(3, 2, 1000, services) }

func limitMachineStarts(manifest string, maxStarts int) string {
	return strings.ReplaceAll(manifest, ", domain: ", fmt.Sprintf(", max_starts: %d, domain: ", maxStarts))
}

// loadConfig returns a drill of fakes from an empty ledger at speed 20. The rows have no CSV header.
func loadConfig(t *testing.T, manifest, bootRows, durationRows string) drill.Config {
	config := drilltest.LoadConfig(t, map[string]string{
		"region.yaml":   manifest,
		"scenario.yaml": "{version: 1, boot_file: boot.csv, durations_file: durations.csv}",
		"boot.csv":      "machine,boot_seconds\n" + bootRows,
		"durations.csv": "service,index,seconds,failures\n" + durationRows,
	})
	config.Speed, config.EmptyLedger = 20, true
	return config
}

// startRealServices runs the manifest's commands at speed 1. SHARED in it stands for sharedDirectory.
func startRealServices(t *testing.T, manifest string) (_ *drilltest.Cluster, sharedDirectory string) {
	sharedDirectory = t.TempDir()
	config := loadConfig(t, strings.ReplaceAll(manifest, "SHARED", sharedDirectory), "", "")
	config.Services, config.Speed = child.RealServices, 1
	return drilltest.Start(t, config), sharedDirectory
}

func cutRegionPower(cluster *drilltest.Cluster) (restorePower func()) {
	var machines []region.MachineID
	for machine := range cluster.GetPlan().Machines {
		machines = append(machines, region.MachineID(machine))
	}
	return cluster.BeginFault(scenario.PowerCut, []region.NodeID{1, 2, 3}, machines)
}

func waitForProgress(cluster *drilltest.Cluster, condition func(*client.Progress) bool) (progress *client.Progress) {
	cluster.WaitUntil(func() bool {
		progress = cluster.GetStatus().Progress
		return progress != nil && condition(progress)
	})
	return progress
}

func waitForReadyCount(cluster *drilltest.Cluster, count int) *client.Progress {
	return waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Instances.Ready == count })
}

// waitForReason waits until the status lists service as unserved, with a reason that contains text.
func waitForReason(cluster *drilltest.Cluster, service, text string) {
	waitForProgress(cluster, func(progress *client.Progress) bool {
		for _, unserved := range progress.Unserved {
			if unserved.Name == service {
				return strings.Contains(unserved.Reason, text)
			}
		}
		return false
	})
}

// endAgentFault ends the fault of one agent, and waits for its new registration.
func endAgentFault(cluster *drilltest.Cluster, endFault func()) {
	cluster.GetProgress() // flushes the events
	count := len(cluster.ListEvents(history.RegistrationAccepted))
	endFault()
	cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.RegistrationAccepted)) > count })
}

func expectEventCount(t *testing.T, cluster *drilltest.Cluster, instance string, kind history.Kind, expected int) {
	t.Helper()
	if actual := len(cluster.ListInstanceEvents(instance, kind)); actual != expected {
		t.Errorf("%s has %d events of kind %v, expected %d", instance, actual, kind, expected)
	}
}

// expectStartAfterReady compares the occurrence-th start of dependent and ready event of dependency.
func expectStartAfterReady(t *testing.T, cluster *drilltest.Cluster, dependent, dependency string, occurrence int) {
	t.Helper()
	start, ready := cluster.WaitForEvent(dependent, history.ProcessStart, occurrence), cluster.WaitForEvent(dependency, history.ProcessReady, occurrence)
	if start.Time < ready.Time {
		t.Errorf("start %d of %s came %v before %s was ready", occurrence, dependent, ready.Time.Sub(start.Time), dependency)
	}
}

func expectSubstrings(t *testing.T, text string, substrings ...string) {
	t.Helper()
	for _, expected := range substrings {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
}

// readText returns "" for a file that does not exist yet.
func readText(path ...string) string {
	content, _ := os.ReadFile(filepath.Join(path...))
	return string(content)
}

// readPIDs reads a file with one process ID a line.
func readPIDs(path ...string) (pids []int) {
	for line := range strings.FieldsSeq(readText(path...)) {
		if pid, _ := strconv.Atoi(line); pid > 1 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// newSelfCommand runs the test's executable, and at most until the test ends.
func newSelfCommand(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	requireNoError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// runOnManifest runs a lumen command, with the manifest's path as its last argument, and returns its output.
func runOnManifest(t *testing.T, manifest string, expectedStatus int, arguments ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "region.yaml")
	requireNoError(t, os.WriteFile(path, []byte(manifest), 0o600))
	command := newSelfCommand(t, append(append([]string{"lumen"}, arguments...), path)...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus {
		t.Fatalf("lumen %v = %v, expected exit status %d:\n%s", arguments, err, expectedStatus, output)
	}
	return string(output)
}
