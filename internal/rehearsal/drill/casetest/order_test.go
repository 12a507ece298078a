package casetest

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// P1
func TestCase1aOrderHoldsAfterPowerCut(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(`
- {name: log, start_estimate: 20s, machines: [m1]}
- {name: app, depends_on: [log], machines: [m2]}`), "m1,60", ""))
	waitForReadyCount(cluster, 2)
	cutRegionPower(cluster)()
	expectStartAfterReady(t, cluster, "app/0", "log/0", 2)
	cluster.ExpectRecovery()
}

// P1
func TestCase1bOneshotRunsAgainOnRebootedMachineOnly(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(`
- {name: tune, type: oneshot, machines: [m1, m2]}
- {name: search, depends_on: [{service: tune, scope: machine}], machines: [m1, m2]}`), "", ""))
	waitForReadyCount(cluster, 4)
	cluster.BeginMachineFault(scenario.PowerCut, "m1")()
	expectStartAfterReady(t, cluster, "search/0", "tune/0", 2)
	if cluster.WaitForEvent("search/0", history.ProcessStart, 2).Time < cluster.WaitForEvent("tune/0", history.ProcessExit, 2).Time {
		t.Error("search/0 started before tune/0 exited")
	}
	cluster.ExpectRecovery()
	expectEventCount(t, cluster, "tune/1", history.ProcessStart, 1)
}

// P4
func TestCase2aHardCycleIsRefusedAndNamed(t *testing.T) {
	t.Parallel()
	manifest, outputDirectory := formatRegion(`
- {name: base, depends_on: [resolver], machines: [m1]}
- {name: resolver, depends_on: [extra], machines: [m1]}
- {name: extra, depends_on: [base], machines: [m2]}
- {name: web, depends_on: [base], machines: [m2]}
- {name: solo, machines: [m2]}`), t.TempDir()
	output := runOnManifest(t, manifest, 1, "init", "--output", outputDirectory)
	if !regexp.MustCompile(`(?s)base -> resolver.*resolver -> extra.*extra -> base`).MatchString(output) {
		t.Errorf("expected the cycle in path order:\n%s", output)
	}
	if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
		t.Errorf("the rejected init created %v", entries)
	}
	runOnManifest(t, manifest, 0, "init", "--output", outputDirectory, "--allow-refused")

	cluster := drilltest.Start(t, loadConfig(t, manifest, "", ""))
	waitForReadyCount(cluster, 1)
	cutRegionPower(cluster)()
	cluster.WaitForEvent("solo/0", history.ProcessReady, 2)
	cluster.ExpectRecovery()
	expected := client.ServiceCounts{Total: 5, Ready: 1, Refused: 3, Blocked: 1}
	if actual := waitForReadyCount(cluster, 1).Services; actual != expected {
		t.Errorf("services = %+v, expected %+v", actual, expected)
	}
	if starts := cluster.ListEvents(history.ProcessStart); len(starts) != 2 {
		t.Errorf("starts = %+v, expected only the 2 of solo/0", starts)
	}
}

// P4
func TestCase2bSoftCycleBreaksAtSameEdgeInEveryOrder(t *testing.T) {
	targets := map[rune]rune{'a': 'b', 'b': 'c', 'c': 'a'}
	orders := map[string]string{"abc": "abc", "acb": "acb", "bac": "bac", "bca": "bca", "cab": "cab", "cba": "cba"}
	runVariants(t, orders, func(t *testing.T, order string) {
		var services, bootRows string
		for index, name := range order {
			machine := name - 'a' + 1
			services += fmt.Sprintf("- {name: %c, start_estimate: 5s, soft_timeout: 2h, depends_on: [{service: %c, kind: soft}], machines: [m%d]}\n", name, targets[name], machine)
			bootRows += fmt.Sprintf("m%d,%d\n", machine, 20*index)
		}
		manifest := drilltest.FormatRegion(1, 3, 1000, services)
		var report struct {
			BrokenEdges []struct{ From, To string } `json:"broken_edges"`
		}
		requireNoError(t, json.Unmarshal([]byte(runOnManifest(t, manifest, 0, "check", "--json")), &report))
		if actual := fmt.Sprint(report.BrokenEdges); actual != "[{a b}]" {
			t.Fatalf("broken_edges = %s, expected only a to b", actual)
		}
		cluster := drilltest.Start(t, loadConfig(t, manifest, bootRows, ""))
		cluster.ExpectRecovery()
		expectStartAfterReady(t, cluster, "c/0", "a/0", 1)
		expectStartAfterReady(t, cluster, "b/0", "c/0", 1)
		expectSubstrings(t, runWithCurrentData(t, cluster, 0, "lumen explain a"), "the soft edge a -> b is broken", "a -> b -> c -> a")
	})
}
