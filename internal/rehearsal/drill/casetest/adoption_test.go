package casetest

import (
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/google/renameio/v2"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// damageFunc replaces or removes a file. A write in place would reach its other hard links.
type damageFunc func(path string) error

func truncateFile(path string) error { return renameio.WriteFile(path, nil, 0o600) }

func zeroFile(path string) error {
	return renameio.WriteFile(path, make([]byte, len(readText(path))), 0o600)
}

// damageState damages every file of m1 except its credentials and the drill's log.
func damageState(t *testing.T, cluster *drilltest.Cluster, damage damageFunc) {
	requireNoError(t, filepath.WalkDir(cluster.GetLayout().GetMachineDirectory("m1"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) == ".pem" || entry.Name() == drill.LogFile {
			return err
		}
		return damage(path)
	}))
}

// P3, P6
func TestCase6bAgentRecoversFromDamagedState(t *testing.T) {
	runVariants(t, map[string]damageFunc{"truncated": truncateFile, "zeroed": zeroFile, "removed": os.Remove}, func(t *testing.T, damage damageFunc) {
		cluster := drilltest.Start(t, loadConfig(t, formatRegion(`- {name: db, machines: [m1, m1]}`), "", ""))
		for index, action := range []scenario.Action{scenario.KillAgent, scenario.PowerCut} {
			waitForReadyCount(cluster, 2)
			endFault := cluster.BeginMachineFault(action, "m1")
			damageState(t, cluster, damage)
			endAgentFault(cluster, endFault)
			for _, instance := range []string{"db/0", "db/1"} {
				cluster.WaitForEvent(instance, history.ProcessReady, index+1)
				expectEventCount(t, cluster, instance, history.ProcessExit, index)
			}
		}
		cluster.ExpectRecovery()
		expectEventCount(t, cluster, "db/0", history.ProcessStart, 2)
		expectSubstrings(t, readText(cluster.GetLayout().GetMachineDirectory("m1"), drill.LogFile),
			"damaged", datadir.ClusterFile, datadir.PlanFile, datadir.LaunchFile, "inventory_count=2")
	})
}

var directoryVariants = map[string]damageFunc{"intact": func(string) error { return nil }, "emptied": os.Remove}

// P3
func TestKilledAgentAdoptsAndSupervisesItsProcesses(t *testing.T) {
	runVariants(t, directoryVariants, func(t *testing.T, damage damageFunc) {
		cluster, shared := startRealServices(t, formatRegion(`
- {name: ready, command: [sh, -c, "echo $$ >>SHARED/pids; exec sleep 600"], probe: {exec: [test, -s, SHARED/pids]}, machines: [m1]}
- {name: starting, command: [sh, -c, "echo >SHARED/started; exec sleep 600"], probe: {exec: [test, -e, SHARED/ready]}, machines: [m1]}`))
		waitForReadyCount(cluster, 1)
		cluster.WaitUntil(func() bool { return readText(shared, "started") != "" })
		restartAgent := cluster.BeginMachineFault(scenario.KillAgent, "m1")
		damageState(t, cluster, damage)
		restartAgent()
		requireNoError(t, truncateFile(filepath.Join(shared, "ready")))
		waitForReadyCount(cluster, 2)
		expectEventCount(t, cluster, "ready/0", history.ProcessStart, 1)

		requireNoError(t, syscall.Kill(readPIDs(shared, "pids")[0], syscall.SIGKILL))
		cluster.WaitForEvent("ready/0", history.ProcessReady, 2)
		cluster.ExpectRecovery()
		expectEventCount(t, cluster, "starting/0", history.ProcessStart, 1)
	})
}

// findStateHolder returns the PID of the holder that the running agent of machine has started.
func findStateHolder(cluster *drilltest.Cluster, machine string) (holder int) {
	cluster.WaitUntil(func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", cluster.GetAgentPID(cluster.FindMachine(machine))))
		for _, path := range paths {
			for _, pid := range readPIDs(path) {
				if strings.HasPrefix(readText("/proc", fmt.Sprint(pid), "cmdline"), "lumen-state-holder") {
					holder = pid
				}
			}
		}
		return holder != 0
	})
	return holder
}

// externalService is ready while the file SHARED/up exists.
const externalService = `
- {name: db, type: external, start_estimate: 2s, start_watts: 10, machines: [m1], command: [sh, -c, "echo $PPID >>SHARED/pids; : >SHARED/up"],
   stop_command: [sh, -c, "rm -f SHARED/up; echo >>SHARED/stops"], probe: {exec: [test, -e, SHARED/up], interval: 100ms}}`

// P3, P5
func TestReadyExternalInstanceIsProbedAfterLostDirectory(t *testing.T) {
	t.Parallel()
	cluster, shared := startRealServices(t, formatRegion(externalService))
	waitForReadyCount(cluster, 1)
	wrapper := readPIDs(shared, "pids")[0]
	cluster.WaitUntil(func() bool { return !drill.IsProcessAlive(wrapper) })
	restartAgent := cluster.BeginMachineFault(scenario.KillAgent, "m1")
	reportCount := len(cluster.ListInstanceEvents("db/0", history.ReportSent))
	damageState(t, cluster, os.Remove)
	restartAgent()
	cluster.WaitForEvent("db/0", history.ReportSent, reportCount+1)

	requireNoError(t, os.Remove(filepath.Join(shared, "up")))
	waitForReason(cluster, "db", "its probes fail")
	requireNoError(t, truncateFile(filepath.Join(shared, "up")))
	waitForReadyCount(cluster, 1)
	cluster.ExpectRecovery()
	expectEventCount(t, cluster, "db/0", history.ProcessStart, 1)
}

// P3
func TestExternalGrantOfEarlierAgentIsNotLaunched(t *testing.T) {
	variants := map[string]damageFunc{"intact": directoryVariants["intact"], "emptied": os.Remove, "emptied_without_holder": os.Remove}
	runVariants(t, variants, func(t *testing.T, damage damageFunc) {
		losesHolder := strings.HasSuffix(t.Name(), "without_holder")
		cluster, shared := startRealServices(t, formatRegion(externalService))
		setBudget := func(milliwatts int64) {
			_, err := cluster.GetOperator().SetBudget(t.Context(), "pd-1", milliwatts, "test")
			requireNoError(t, err)
		}
		restorePower := cluster.BeginMachineFault(scenario.PowerCut, "m1")
		setBudget(0)
		requireNoError(t, os.RemoveAll(filepath.Join(shared, "up"))) // db may have started before the power cut
		restorePower()
		waitForReason(cluster, "db", "budget")
		grantCount, startCount := len(cluster.ListInstanceEvents("db/0", history.GrantReceived)), len(cluster.ListInstanceEvents("db/0", history.ProcessStart))
		holder := findStateHolder(cluster, "m1")
		restartAgent := cluster.BeginMachineFault(scenario.KillAgent, "m1")
		if losesHolder {
			cluster.SignalProcess(holder, syscall.SIGKILL)
		}
		setBudget(1_000_000) // the ledger grants until it suspends m1
		waitForReason(cluster, "db", "silent")
		damageState(t, cluster, damage)
		restartAgent()

		cluster.ExpectRecovery()
		inherited, start := cluster.WaitForEvent("db/0", history.GrantReceived, grantCount+1), cluster.WaitForEvent("db/0", history.ProcessStart, startCount+1)
		if start.Generation <= inherited.Generation {
			t.Errorf("db/0 started in generation %d, expected one above the inherited %d", start.Generation, inherited.Generation)
		}
		if wasStopped, expected := readText(shared, "stops") != "", losesHolder; wasStopped != expected {
			t.Errorf("stop_command ran = %t, expected %t", wasStopped, expected)
		}
	})
}

// P3. The agent's own stop of what remains of an attempt is the occasion for a signal.
func TestCase7aReusedPIDIsNeitherAdoptedNorSignaled(t *testing.T) {
	t.Parallel()
	cluster := startSingleService(t, "db")
	restartAgent := cluster.BeginMachineFault(scenario.KillAgent, "m1")
	pid := cluster.GetFakePID(0)
	if pid == 0 {
		t.Fatal("db/0 has no process")
	}
	requireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	unrelated := exec.CommandContext(t.Context(), "sleep", "600")
	unrelated.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	requireNoError(t, unrelated.Start())

	path := filepath.Join(cluster.GetLayout().GetMachineDirectory("m1"), "instances", "state", "0.record")
	saved := strings.Fields(readText(path))[1] // after the checksum
	expectSubstrings(t, saved, fmt.Sprintf(`"pid":%d,`, pid))
	changed := strings.Replace(saved, fmt.Sprint(`"pid":`, pid), fmt.Sprint(`"pid":`, unrelated.Process.Pid), 1)
	requireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE([]byte(changed)), changed), 0o600))
	restartAgent()

	cluster.WaitForEvent("db/0", history.ProcessReady, 2)
	cluster.ExpectRecovery()
	expectEventCount(t, cluster, "db/0", history.ProcessExit, 1)
	if strings.Contains(readText(cluster.GetLayout().GetMachineDirectory("m1"), drill.LogFile), "damaged") {
		t.Error("the agent discarded the changed record, expected it to be valid")
	}
	runControl(t, cluster, 0, "stop region --reason test")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Instances.Ready+progress.Instances.Unready == 0 })
	requireNoError(t, unrelated.Process.Signal(syscall.SIGUSR1))
	expectSubstrings(t, fmt.Sprint(unrelated.Wait()), syscall.SIGUSR1.String())
}

// P2, P3
func TestCase7bWorkerEndsBeforeGrantCloses(t *testing.T) {
	t.Parallel()
	cluster, shared := startRealServices(t, formatRegion(`
- name: web
  command: [sh, -c, "sh -c 'echo $PPID $$ >>SHARED/pids; exec `+newSelfCommand(t).Path+` listen ${LUMEN_ADDRESS}:${LUMEN_PORT}' & wait"]
  port: 18080
  machines: [m1]`))
	waitForReadyCount(cluster, 1)
	pids := readPIDs(shared, "pids")
	requireNoError(t, syscall.Kill(pids[0], syscall.SIGKILL))
	cluster.WaitForEvent("web/0", history.ProcessExit, 1)
	if drill.IsProcessAlive(pids[1]) {
		t.Errorf("worker %d is alive after its grant closed", pids[1])
	}
	cluster.WaitForEvent("web/0", history.ProcessReady, 2)
	cluster.ExpectRecovery()
	pids = readPIDs(shared, "pids")
	if len(pids) != 4 || !drill.IsProcessAlive(pids[3]) {
		t.Errorf("parents and workers = %v, expected 2 attempts and a live last worker", pids)
	}
}
