package casetest

import (
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// P3: a prepare command survives its agent and a stop order, and shares the directory and the log of its instance.
func TestPreparationIsAdoptedAndPrecedesTheStart(t *testing.T) {
	runVariants(t, directoryVariants, func(t *testing.T, damage damageFunc) {
		cluster, sharedDirectory := startRealServices(t, formatRegion(`
- {name: auth, type: oneshot, machines: [m2], command: [sh, -c, "until [ -e SHARED/auth ]; do sleep 0.05; done"]}
- name: db
  machines: [m1]
  depends_on: [auth]
  env: {WORD: replayed}
  prepare: {command: [sh, -c, 'echo x >>SHARED/runs; until [ -e SHARED/replay ]; do sleep 0.05; done; echo "$WORD" >result']}
  command: [sh, -ec, "cp result SHARED/result; exec sleep 600"]
- name: cache
  machines: [m2]
  depends_on: [auth]
  prepare: {command: [sh, -c, "echo warming; exec sleep 600"], timeout: 1s}
  command: [sleep, "600"]`))
		cluster.WaitUntil(func() bool { return readText(sharedDirectory, "runs") != "" })
		cluster.WaitForEvent("cache/0", history.PreparationExit, 1)
		restartAgent := cluster.BeginMachineFault(scenario.KillAgent, "m1")
		damageState(t, cluster, damage)
		endAgentFault(cluster, restartAgent)
		requireNoError(t, os.WriteFile(filepath.Join(sharedDirectory, "auth"), nil, 0o600))
		cluster.WaitForEvent("cache/0", history.ProcessReady, 1)
		waitForReason(cluster, "db", "is being prepared")
		waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Instances.Preparing == 1 })
		runControl(t, cluster, 0, "stop db/0 --reason test")
		runControl(t, cluster, 0, "start db/0 --reason test")
		if starts := cluster.ListInstanceEvents("db/0", history.ProcessStart, history.PreparationExit); len(starts) > 0 {
			t.Fatalf("db/0 has the events %v while its prepare command must run", starts)
		}

		requireNoError(t, os.WriteFile(filepath.Join(sharedDirectory, "replay"), nil, 0o600))
		cluster.ExpectRecovery()
		if actual := readText(sharedDirectory, "runs") + readText(sharedDirectory, "result"); actual != "x\nreplayed\n" {
			t.Errorf("the runs and the result of the prepare command are %q, expected one run and its output", actual)
		}
		runControl(t, cluster, 0, "logs cache/0", "warming")
		runControl(t, cluster, 0, "explain cache", "1 failed or timed out")
	})
}

// P2, P3
func TestDrillPreparesAgainAfterAPowerCut(t *testing.T) {
	runVariants(t, map[string]child.ServiceMode{"fake": child.FakeServices, "inline": child.InlineServices}, func(t *testing.T, mode child.ServiceMode) {
		config := loadConfig(t, drilltest.FormatRegion(3, 2, 40, `
- {name: auth, machines: [m2], start_estimate: 1s}
- {name: db, machines: [m1, m1, m1, m1, m2], depends_on: [auth], start_watts: 10, start_estimate: 40s, prepare: {estimate: 20s}}`), "", "")
		config.Services, config.HeldServices = mode, []region.ServiceID{0}
		cluster := drilltest.Start(t, config)
		cluster.WaitForEvent("db/0", history.PreparationStart, 1)
		cluster.BeginMachineFault(scenario.KillAgent, "m2")()
		cluster.BeginMachineFault(scenario.PowerCut, "m1")()
		cluster.WaitForEvent("db/0", history.PreparationExit, 2)
		cluster.ReleaseStarts()
		cluster.ExpectRecovery()
		if starts, exits := cluster.ListEvents(history.PreparationStart), cluster.ListEvents(history.PreparationExit); len(starts) != len(exits) {
			t.Errorf("%d preparations began and %d ended", len(starts), len(exits))
		}
	})
}
