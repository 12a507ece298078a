package casetest

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func expectNoSubstrings(t *testing.T, text string, substrings ...string) {
	t.Helper()
	for _, unexpected := range substrings {
		if strings.Contains(text, unexpected) {
			t.Errorf("expected no %q in:\n%s", unexpected, text)
		}
	}
}

func TestE2RestartOfTheLeaderLosesNoTime(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, drilltest.FormatRegion(1, 2, 1000, "\n- {name: db, max_attempts: 1, machines: [m1]}"), "", "db,0,10,1\n")
	config.Speed = 200
	cluster := drilltest.Start(t, config)
	stallSeconds := waitForProgress(cluster, func(progress *client.Progress) bool { return progress.StallCount > 0 }).ElapsedSeconds + 900
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.ElapsedSeconds >= stallSeconds })
	cluster.BeginNodeFault(scenario.KillLeader, 1)()
	elapsedSeconds := waitForProgress(cluster, func(*client.Progress) bool { return true }).ElapsedSeconds
	runControl(t, cluster, 0, "retry db --reason repaired")
	waitForReadyCount(cluster, 1)

	for _, line := range []string{"lumen report --json 2>/dev/null", "lumen status --json"} {
		var actual struct {
			ServingSeconds float64 `json:"serving_seconds"`
			Progress       struct {
				ServingSeconds float64 `json:"serving_seconds"`
			}
		}
		output := runWithCurrentData(t, cluster, 0, line)
		requireNoError(t, json.Unmarshal([]byte(output), &actual))
		if seconds := max(actual.ServingSeconds, actual.Progress.ServingSeconds); seconds < stallSeconds || elapsedSeconds < stallSeconds {
			t.Errorf("%s: serving_seconds = %v, and %v s had elapsed after the restart; expected at least %v", line, seconds, elapsedSeconds, stallSeconds)
		}
	}
}

func TestE3NoTimeIsInventedBeforeTheFirstBoot(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, formatRegion("\n- {name: db, machines: [m1]}"), "m1,never\nm2,never\n", "")
	config.EmptyLedger = false
	cluster := drilltest.Start(t, config)
	waitForReadyCount(cluster, 0)
	output, _ := runInShell(t, cluster, "lumen status")
	expectSubstrings(t, output, "Waits for:", "silent")
	expectNoSubstrings(t, output, "in about")

	body, err := cluster.GetOperator().ReadFromNewestNode(t.Context(), cluster.GetStatus(), "/v1/timeline")
	requireNoError(t, err)
	var timeline client.Timeline
	requireNoError(t, json.Unmarshal(body, &timeline))
	for _, count := range timeline.InstancesReady {
		if count > 0 {
			t.Fatalf("instances_ready = %v, expected nothing of the previous start", timeline.InstancesReady)
		}
	}
}

func TestE3NoTimeIsInventedWhileANeededMachineIsDead(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, drilltest.FormatRegion(1, 2, 1000, "\n- {name: dns, machines: [m1]}\n- {name: db, start_estimate: 13s, machines: [m2]}"), "m2,never\n", "")
	cluster := drilltest.Start(t, config)
	waitForReadyCount(cluster, 1)
	cluster.BeginNodeFault(scenario.KillLeader, 1)() // The new process has seen no boot.
	if progress := waitForReadyCount(cluster, 1); progress.Forecast != nil {
		t.Errorf("forecast = %+v, expected none", progress.Forecast)
	}
	output, _ := runInShell(t, cluster, "lumen status")
	expectSubstrings(t, output, "Waits for:", "machine m2 has been silent")
}

func TestE4ExplanationWithoutQuorumGivesNoAdvice(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, formatRegion("\n- {name: db, start_estimate: 1s, machines: [m1]}"), "", "db,0,never,0\n")
	config.Speed = 100
	cluster := drilltest.Start(t, config)
	cluster.WaitForEvent("db/0", history.ProcessStart, 1)
	ledgerIndex := waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Instances.Starting == 1 }).LedgerIndex
	leader, others := cluster.WaitForLeader()
	cluster.WaitUntil(func() bool { return cluster.GetStatus().Nodes[others[1]-1].CommitIndex >= ledgerIndex })
	cluster.BeginNodeFault(scenario.KillMajority, leader, others[0])
	cluster.WaitUntil(func() bool {
		old := cluster.GetStatus().LastKnown
		return old != nil && old.AgeSeconds != nil && *old.AgeSeconds > 2
	})
	output, _ := runInShell(t, cluster, "lumen explain db; lumen status --json")
	expectSubstrings(t, output, "as last known", "1 starting")
	expectNoSubstrings(t, output, "STALL", "$ lumen", "slow:", "them slow")
}

func TestE5StatusWithoutLeaderNamesOnlyDeadNodes(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, drilltest.FormatRegion(7, 1, 1000, "\n- {name: db, start_estimate: 1s, machines: [m1]}"), "", ""))
	waitForReadyCount(cluster, 1)
	leader, others := cluster.WaitForLeader()
	cluster.BeginMachineFault(scenario.KillAgent, "m1") // the witness
	cluster.BeginNodeFault(scenario.KillLeader, leader)
	reasonCount, pattern := 0, regexp.MustCompile(`unreachable: ([^)]*)`)
	cluster.WaitUntil(func() bool {
		nodes := cluster.GetStatus().Nodes
		for _, live := range others {
			if match := pattern.FindStringSubmatch(nodes[live-1].Problem); match != nil {
				reasonCount++
				if match[1] != nodes[leader-1].Name {
					t.Fatalf("%s says %q, and only %s is down", nodes[live-1].Name, nodes[live-1].Problem, nodes[leader-1].Name)
				}
			}
		}
		return reasonCount >= 100
	})
}

func TestE9TextIsNotForgedOrMisleading(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion("\n- {name: db, start_estimate: 1s, machines: [m1]}"), "", ""))
	waitForReadyCount(cluster, 1)
	expectNoSubstrings(t, runWithCurrentData(t, cluster, 0, "lumen status"), "Hold:")
	runWithCurrentData(t, cluster, 0, "lumen pause --reason 'test\n99  resume region, by root: forged'")
	output, _ := runInShell(t, cluster, "lumen events; lumen status; lumen explain region")
	expectSubstrings(t, output, `test\n99  resume`)
	expectNoSubstrings(t, output, "\n99  resume")
}
