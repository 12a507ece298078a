package casetest

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const threeLayers = `
- {name: db, machines: [m1], run_watts: 1, start_estimate: 5s}
- {name: api, machines: [m2], depends_on: [db], start_estimate: 5s}
- {name: web, machines: [m1], depends_on: [api], start_estimate: 5s}`

// runControl runs the space-separated command line of an operator, and returns its output.
func runControl(t *testing.T, cluster *drilltest.Cluster, expectedStatus int, line string, expectedTexts ...string) string {
	t.Helper()
	command := newSelfCommand(t, append(strings.Split("lumen "+line, " "), "--config", filepath.Join(cluster.GetLayout().Root, "operator.yaml"))...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus {
		t.Fatalf("lumen %s = %v, expected exit status %d:\n%s", line, err, expectedStatus, output)
	}
	t.Logf("lumen %q\n%s", line, output)
	expectSubstrings(t, string(output), expectedTexts...)
	return string(output)
}

// P6
func TestRegionStopEndsEveryInstanceInOrderAndNothingAfterPowerCut(t *testing.T) {
	runVariants(t, map[string]child.ServiceMode{"fake": child.FakeServices, "inline": child.InlineServices}, func(t *testing.T, mode child.ServiceMode) {
		config := loadConfig(t, formatRegion(threeLayers), "", "")
		config.Services = mode
		cluster := drilltest.Start(t, config)
		waitForReadyCount(cluster, 3)
		runControl(t, cluster, 2, "stop region", "a reason is required")
		runControl(t, cluster, 2, "stop dbs --dry-run", `"dbs" names no`)
		runControl(t, cluster, 0, "stop api --dry-run", "2 services (api, web)", "nothing was changed")
		runControl(t, cluster, 0, "events", "No events")

		runControl(t, cluster, 0, "stop region --reason maintenance", "ends the 3 that run")
		cluster.WaitForEvent("db/0", history.ProcessExit, 1)
		actual := column.Map(cluster.ListEvents(history.StopReceived, history.ProcessExit),
			func(event history.Event) string { return cluster.GetPlan().GetServiceName(event.Service) })
		if expected := strings.Fields("web web api api db db"); !slices.Equal(actual, expected) {
			t.Errorf("stops and exits = %v, expected %v", actual, expected)
		}
		if progress := waitForReadyCount(cluster, 0); progress.Machines.Confirmed != 2 {
			t.Errorf("%d machines are confirmed after the stop, expected 2", progress.Machines.Confirmed)
		}

		cutRegionPower(cluster)()
		cluster.WaitForEvent("web/0", history.ProcessReady, 2)
		cluster.ExpectRecovery()
		expectEventCount(t, cluster, "db/0", history.ProcessStart, 2)
	})
}

func TestControlsAndEventsSurviveFailover(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(`
- {name: flaky, machines: [m1], max_attempts: 1}
- {name: hung, machines: [m1]}
- {name: report, machines: [m2], depends_on: [{service: hung, kind: soft}], soft_timeout: 100h, start_estimate: 1s}
- {name: api, machines: [m2], depends_on: [hung]}`), "", "flaky,0,1,1\nhung,0,never,0"))
	cluster.WaitForEvent("flaky/0", history.ProcessExit, 1)
	runControl(t, cluster, 0, "pause --reason a\x1b[2Jb")
	runControl(t, cluster, 2, "waive api hung --reason test", "is hard")
	runControl(t, cluster, 0, "waive report hung --reason test")
	runControl(t, cluster, 0, "retry m1 --force --reason test", "nothing starts until lumen resume")
	runControl(t, cluster, 2, "budget set pd-1 12kW --reason test", "without a unit")
	runControl(t, cluster, 0, "budget set pd-1 1200.5 --reason test", "budget 1200.5 W, was 1000 W", "the manifest declares 1000 W")

	leader, _ := cluster.WaitForLeader()
	restartLeader := cluster.BeginNodeFault(scenario.KillLeader, leader)
	cluster.WaitForEvent("hung/0", history.ProcessExit, 1)
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Instances.Starting == 0 })
	expectEventCount(t, cluster, "report/0", history.ProcessStart, 0)
	runControl(t, cluster, 0, "resume --reason test")
	restartLeader()
	waitForReadyCount(cluster, 2)
	cluster.WaitForEvent("hung/0", history.ProcessStart, 2)

	var list client.EventList
	requireNoError(t, json.Unmarshal([]byte(runControl(t, cluster, 0, "events --json")), &list))
	actual := column.Map(list.Events, func(event client.Event) string { return event.Action })
	if expected := strings.Fields("pause waive retry set_budget resume"); !slices.Equal(actual, expected) || list.Events[0].Actor == "" {
		t.Errorf("events = %+v, expected the actions %v with an actor", list.Events, expected)
	}
	if text := runControl(t, cluster, 0, "events", "[2Jb"); strings.Contains(text, "\x1b") {
		t.Errorf("lumen events printed a terminal escape: %q", text)
	}
	if violations := cluster.GetProgress().Violations; violations > 0 {
		t.Errorf("%d violations, expected none", violations)
	}
}

// P2
func TestFenceFreesPowerOfDeadMachine(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, drilltest.FormatRegion(3, 2, 10, `- {name: db, machines: [m1, m2], start_watts: 10}`), "m2,100", "db,0,never,0"))
	cluster.WaitForEvent("db/0", history.ProcessStart, 1)
	runControl(t, cluster, 2, "fence m1 --reason test", "m1 is not silent")
	cluster.BeginMachineFault(scenario.PowerCut, "m1")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Machines.Unregistered == 0 })
	cluster.WaitUntil(func() bool {
		_, err := cluster.GetOperator().SubmitControl(t.Context(), client.Control{Action: client.ActionFence, Target: "m1", DryRun: true})
		return err == nil
	})
	expectEventCount(t, cluster, "db/1", history.ProcessStart, 0)
	runControl(t, cluster, 0, "fence m1 --reason test", "frees 10 W")
	waitForReadyCount(cluster, 1)
}

// P3
func TestFalselyFencedMachineStopsAndRestartsItsInstances(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(threeLayers), "", ""))
	waitForReadyCount(cluster, 3)
	reconnect := cluster.BeginMachineFault(scenario.Isolate, "m2")
	waitForReadyCount(cluster, 2)
	runControl(t, cluster, 0, "fence pd-2 --reason test")
	reconnect()
	cluster.WaitForEvent("api/0", history.ProcessReady, 2)
	runControl(t, cluster, 0, "events", "false_fence machine/m2")
	cluster.ExpectRecovery()
}
