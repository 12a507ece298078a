package casetest

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// runInShell runs a command line as an operator of the cluster would paste it.
func runInShell(t *testing.T, cluster *drilltest.Cluster, line string) (output string, exitStatus int) {
	command := exec.CommandContext(t.Context(), "sh", "-c", `lumen() { "$0" lumen "$@"; }; `+line, newSelfCommand(t).Path)
	command.Env = append(os.Environ(), "LUMEN_CONFIG="+cluster.GetLayout().GetOperatorConfigPath())
	combined, _ := command.CombinedOutput()
	return string(combined), command.ProcessState.ExitCode()
}

// runWithCurrentData repeats a command line while it gets old data, as it may on a heavily loaded host.
func runWithCurrentData(t *testing.T, cluster *drilltest.Cluster, expectedStatus int, line string) (output string) {
	t.Helper()
	var exitStatus int
	cluster.WaitUntil(func() bool {
		output, exitStatus = runInShell(t, cluster, line)
		return !strings.Contains(output, "NOT CURRENT")
	})
	if exitStatus != expectedStatus {
		t.Fatalf("%s: exit status %d, expected %d:\n%s", line, exitStatus, expectedStatus, output)
	}
	return output
}

// explainStall waits until the root cause of a subject is a stall, and returns what lumen explain prints.
func explainStall(t *testing.T, cluster *drilltest.Cluster, subject string) string {
	t.Helper()
	cluster.WaitUntil(func() bool {
		explanation, err := cluster.GetOperator().Explain(t.Context(), subject)
		return err == nil && explanation.IsCurrent && explanation.IsStall
	})
	return runWithCurrentData(t, cluster, 1, "lumen explain "+subject)
}

type stallExample struct {
	liveMachineCount int
	expectedCause    string
	reportedCause    string // the same in the words of lumen report
}

func TestSuggestedCommandsEndExampleStalls(t *testing.T) {
	runVariants(t, map[string]stallExample{
		"hard-cycle":     {4, "db -> dns -> db", "on a cycle of hard dependencies"},
		"dark-domain":    {2, "all 2 machines of domain rack-b", "2 of 4 machines, such as m3"},
		"dark-machine":   {3, "machine m3 has been silent", "machine m3"},
		"crash-loop":     {4, "db/0 on m3 has failed 3 attempts", "db/0: every attempt fails"},
		"low-budget":     {4, "the budget of rack-b is too low", "domain rack-b"},
		"stranded-power": {3, "m4 holds 100 W", "m4"},
	}, func(t *testing.T, example stallExample) {
		directory := filepath.Join("../../../../examples/stalls", filepath.Base(t.Name()))
		files := map[string]string{}
		for _, name := range []string{"region.yaml", "scenario.yaml", "boot.csv", "durations.csv", "../machines.csv"} {
			files[filepath.Base(name)] = strings.ReplaceAll(readText(directory, name), "../", "")
		}
		config := drilltest.LoadConfig(t, files)
		config.Speed = 20
		cluster := drilltest.Start(t, config)
		waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Machines.Confirmed == example.liveMachineCount })

		explanation := explainStall(t, cluster, "web")
		expectSubstrings(t, explanation, "web needs api", "api needs db", example.expectedCause)
		expectSubstrings(t, runWithCurrentData(t, cluster, 1, "lumen status"), "STALL", example.expectedCause)
		cluster.WaitUntil(func() bool {
			return strings.Contains(readText(cluster.GetLayout().GetNodeDirectory("ledger-1"), drill.LogFile), example.expectedCause)
		})
		// A browser may start after replace_after, when stranded power has become a shortage that names no machine.
		expectStallInAllViews(t, cluster, strings.Replace(example.expectedCause, "m4 holds 100 W", "silent machines", 1), example.reportedCause)

		// The first remedy, and the moves that need it.
		for index, remedy := range regexp.MustCompile(`\$ (lumen .*)`).FindAllStringSubmatch(explanation, -1) {
			if index == 0 || strings.HasPrefix(remedy[1], "lumen move") {
				runWithCurrentData(t, cluster, 0, strings.ReplaceAll(remedy[1], "MANIFEST", filepath.Join(directory, "fixed.yaml")))
			}
		}
		waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == client.StateServing })
		runWithCurrentData(t, cluster, 0, "lumen status && lumen explain db && lumen explain m3 && lumen explain site")
		compareReport(t, cluster, client.StateServing)
		if result := cluster.Finish(); result.Violations > 0 {
			t.Error(result.FormatViolations())
		}
	})
}

func TestExplainShowsExitStatusAndProbeOutputAsText(t *testing.T) {
	t.Parallel()
	cluster, shared := startRealServices(t, formatRegion(`
- {name: crash, max_attempts: 1, command: [sh, -c, "printf 'no disk\\033[2J\\n'; exit 3"], probe: {running: 1h}, machines: [m1]}
- {name: sick, command: [sleep, "600"], machines: [m2],
   probe: {exec: [sh, -c, "echo replica lags; test ! -e SHARED/sick"], interval: 100ms, timeout: 1m}}`))
	expectSubstrings(t, explainStall(t, cluster, "crash"), "exit status 3", `no disk\x1b[2J`)
	waitForReadyCount(cluster, 1)
	requireNoError(t, os.WriteFile(filepath.Join(shared, "sick"), nil, 0o600))
	waitForReadyCount(cluster, 0)
	expectSubstrings(t, runWithCurrentData(t, cluster, 0, "lumen explain sick/0"), "its probes fail", "replica lags")
	expectSubstrings(t, runWithCurrentData(t, cluster, 2, "lumen explain absent"), `"absent" names no service`)
}

// P5 for operators: old ready records are never shown as current.
func TestStatusWithoutQuorumIsMarkedAsOld(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion("\n- {name: db, start_estimate: 1s, machines: [m1]}"), "", ""))
	ledgerIndex := waitForReadyCount(cluster, 1).LedgerIndex
	expectSubstrings(t, runWithCurrentData(t, cluster, 0, "lumen status"), "SERVING")
	expectSubstrings(t, runWithCurrentData(t, cluster, 0, "lumen status --watch --interval 100ms --json | grep -m 2 -c '\"state\":\"serving\"'"), "2")
	leader, others := cluster.WaitForLeader()
	cluster.WaitUntil(func() bool { return cluster.GetStatus().Nodes[others[1]-1].CommitIndex >= ledgerIndex })
	cluster.BeginNodeFault(scenario.KillLeader, leader, others[0])
	cluster.WaitUntil(func() bool {
		old := cluster.GetStatus().LastKnown
		return old != nil && old.AgeSeconds != nil && *old.AgeSeconds > 1
	})
	runFailing := func(line string) string {
		output, exitStatus := runInShell(t, cluster, line)
		if exitStatus != 1 {
			t.Errorf("%s: exit status %d, expected 1", line, exitStatus)
		}
		return output
	}
	var status client.Status
	requireNoError(t, json.Unmarshal([]byte(runFailing("lumen status --json")), &status))
	if old := status.LastKnown; status.Progress != nil || old.IsCurrent || old.Progress.State != client.StateUnknown || old.Progress.Instances.Ready != 1 {
		t.Errorf("status = %+v with %+v, expected only old progress, with 1 ready instance", status, old.Progress)
	}
	expectSubstrings(t, runFailing("lumen explain db"), "NOT CURRENT", " ago", "as last known")

	cluster.BeginFault(scenario.PowerCut, others[1:], []region.MachineID{0, 1})()
	cluster.WaitUntil(func() bool { return cluster.GetStatus().LastKnown != nil })
	expectSubstrings(t, runFailing("lumen status"), "NO LEADER", "may precede a power cut")
}
