package casetest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// requireHostTools skips a slow test that needs root and the named programs.
func requireHostTools(t *testing.T, programs ...string) {
	if testing.Short() || os.Geteuid() != 0 {
		t.Skip("needs root, and no -short")
	}
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

func runHostTool(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", arguments, err, output)
	}
}

// mountOn runs mount until the test ends, or skips the test.
func mountOn(t *testing.T, directory string, arguments ...string) {
	if output, err := exec.Command("mount", append(arguments, directory)...).CombinedOutput(); err != nil {
		t.Skipf("mount is not permitted: %v: %s", err, output)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

// moveAgentToNewDisk restarts the agent of m1 on a file system of its own, and returns its directory.
func moveAgentToNewDisk(t *testing.T, cluster *drilltest.Cluster, mountArguments ...string) string {
	directory, backup := cluster.GetLayout().GetMachineDirectory("m1"), t.TempDir()
	restorePower := cluster.BeginMachineFault(scenario.PowerCut, "m1")
	runHostTool(t, "cp", "-a", directory+"/.", backup)
	mountOn(t, directory, mountArguments...)
	runHostTool(t, "cp", "-a", backup+"/.", directory)
	endAgentFault(cluster, restorePower)
	return directory
}

// freezeFileSystem thaws it when the test ends, its process dies, or thaw is called.
func freezeFileSystem(t *testing.T, directory string) (thaw func()) {
	watchdog := exec.Command("sh", "-c", `timeout 120 cat; fsfreeze -u "$0"`, directory)
	input, err := watchdog.StdinPipe()
	requireNoError(t, errors.Join(err, watchdog.Start()))
	thaw = func() { _, _ = input.Close(), watchdog.Wait() }
	t.Cleanup(thaw)
	runHostTool(t, "fsfreeze", "-f", directory)
	return thaw
}

func countListed(cluster *drilltest.Cluster, machine, service string) int {
	lookup, _ := cluster.LookUpService(machine, service, 0)
	return lookup.ReadyCount
}

func expectAllConfirmed(t *testing.T, cluster *drilltest.Cluster) {
	t.Helper()
	if machines := cluster.GetStatus().Progress.Machines; machines.Confirmed != machines.Total {
		t.Fatalf("machines = %+v, expected all confirmed", machines)
	}
}

const recordedDaemon = `command: [sh, -c, "echo $$ >>SHARED/pids; exec sleep 600"]`

// P1, P5. A plan change and lookups continue too.
func TestA3FrozenDiskDelaysNoExitReport(t *testing.T) {
	requireHostTools(t, "mkfs.ext4", "fsfreeze")
	t.Parallel()
	const services = "- {name: db, machines: [m1], port: 1, probe: {running: 100ms}, " + recordedDaemon + "}" +
		"\n- {name: web, machines: [m2], command: [sleep, '600']}"
	cluster, shared := startRealServices(t, formatRegion(services))
	waitForReadyCount(cluster, 2)
	image := filepath.Join(t.TempDir(), "disk")
	runHostTool(t, "mkfs.ext4", "-q", image, "16M")
	directory := moveAgentToNewDisk(t, cluster, "-o", "loop", image)
	cluster.WaitUntil(func() bool { return len(readPIDs(shared, "pids")) == 2 && countListed(cluster, "m2", "db") == 1 })

	thaw := freezeFileSystem(t, directory)
	requireNoError(t, syscall.Kill(readPIDs(shared, "pids")[1], syscall.SIGKILL))
	for deadline := time.Now().Add(9 * time.Second); countListed(cluster, "m2", "db") > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("db/0 is listed 9 s after its death")
		}
	}
	runControl(t, cluster, 0, "apply --reason test "+writeServices(t, strings.NewReplacer("SHARED", shared, "[m2]", "[m2, m2]").Replace(services)))
	cluster.WaitUntil(func() bool { return countListed(cluster, "m1", "web") == 2 })
	expectAllConfirmed(t, cluster)
	thaw()
	waitForReadyCount(cluster, 3)
}

// P1, P5. Only a probe can show the death of the external instance.
func TestA4ResumedAgentConfirmsNoDeadInstance(t *testing.T) {
	runVariants(t, map[string]scenario.Action{"paused": scenario.PauseAgent, "restarted": scenario.KillAgent}, func(t *testing.T, action scenario.Action) {
		const daemonCount = 50
		cluster, shared := startRealServices(t, formatRegion(`
- {name: db, machines: [`+strings.Repeat("m1, ", daemonCount)+`], min_ready: 1, probe: {running: 1s},
   command: [sh, -c, "[ -e SHARED/dead ] && exit 1; echo $$ >>SHARED/pids; exec sleep 600"]}
- {name: unit, type: external, machines: [m1], command: ["true"], probe: {exec: [test, "!", -e, SHARED/dead], interval: 1m}}
- {name: sentinel, machines: [m1], command: [sleep, "600"]}`))
		waitForReadyCount(cluster, daemonCount+2)
		endFault := cluster.BeginMachineFault(action, "m1")
		requireNoError(t, truncateFile(filepath.Join(shared, "dead")))
		for _, pid := range readPIDs(shared, "pids") {
			requireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
		}
		waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Machines.Suspended == 1 })
		endFault()
		progress := waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Machines.Suspended == 0 })
		if progress.Instances.Ready != 1 {
			t.Errorf("%d instances are ready once m1 is confirmed, expected only the sentinel", progress.Instances.Ready)
		}
	})
}

func TestA6SlowExecDelaysOnlyItsLaunch(t *testing.T) {
	requireHostTools(t, "strace")
	t.Parallel()
	const execDelay = 6 * time.Second
	cluster, shared := startRealServices(t, formatRegion(`
- {name: db, machines: [m1], command: [sleep, "600"]}
- {name: gate, machines: [m2], command: [sleep, "600"], probe: {exec: [test, -e, SHARED/traced]}}
- {name: app, machines: [m1, m1, m1, m1, m1, m1], depends_on: [gate], command: [sleep, "600"]}`))
	cluster.WaitUntil(func() bool { return countListed(cluster, "m1", "db") == 1 })
	agent := cluster.GetAgentPID(cluster.FindMachine("m1"))
	tracer := exec.CommandContext(t.Context(), "strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(agent),
		"-e", "trace=execve", "-e", fmt.Sprint("inject=execve:delay_enter=", execDelay.Microseconds()))
	// Each system call of the agent waits for strace. In the session of go test, that would share its CPU time with all other tests.
	tracer.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	requireNoError(t, tracer.Start())
	t.Cleanup(func() { _ = tracer.Wait() })
	cluster.WaitUntil(func() bool { return !strings.Contains(readText("/proc", fmt.Sprint(agent), "status"), "TracerPid:\t0") })
	requireNoError(t, truncateFile(filepath.Join(shared, "traced")))

	// The lookups make the agent collect garbage, which a blocked vfork turns into a pause.
	cluster.WaitUntil(func() bool {
		for range 50 {
			if countListed(cluster, "m1", "db") != 1 {
				t.Fatal("m1 does not list db/0 during the launches")
			}
		}
		expectAllConfirmed(t, cluster)
		return cluster.GetStatus().Progress.Instances.Ready == 8
	})
	first, last := clock.Never, clock.Instant(0)
	for index := range 6 {
		readyTime := cluster.WaitForEvent(fmt.Sprint("app/", index), history.ProcessReady, 1).Time
		first, last = min(first, readyTime), max(last, readyTime)
	}
	if last.Sub(first) >= 5*execDelay {
		t.Errorf("6 instances became ready over %v, so each waited for the execve of another", last.Sub(first))
	}
}

func TestA7BlockedMountDelaysOnlyItsLaunches(t *testing.T) {
	requireHostTools(t)
	t.Parallel()
	mountPoint := t.TempDir()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err == nil {
		defer device.Close() // ends every blocked access
		err = syscall.Mount("lumen-test", mountPoint, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device.Fd()))
	}
	if err != nil {
		t.Skipf("cannot mount FUSE: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	services := strings.ReplaceAll(`
- {name: directory, machines: [m1], command: [sleep, "600"], working_directory: MOUNT/work}
- {name: executable, machines: [m1], command: [MOUNT/program], start_timeout: 1s, max_attempts: 1}
- {name: first, machines: [m1], command: [sleep, "600"]}
- {name: second, machines: [m1], command: [sleep, "600"], depends_on: [first]}`, "MOUNT", mountPoint)
	cluster, _ := startRealServices(t, formatRegion(services))
	waitForReadyCount(cluster, 2)
	runControl(t, cluster, 0, "explain directory/0", "working_directory "+mountPoint+"/work")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Instances.Starting == 1 })
	runControl(t, cluster, 1, "explain executable/0", "start_timeout passed while it waited for executable "+mountPoint+"/program")
	runControl(t, cluster, 0, "stop directory --reason test")
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Instances.Starting == 0 })

	runControl(t, cluster, 0, "start directory --reason test")
	cluster.WaitForEvent("directory/0", history.ProcessStart, 2)
	cluster.WaitUntil(func() bool {
		return strings.Contains(runControl(t, cluster, 0, "explain directory/0"), mountPoint+"/work")
	})
	runControl(t, cluster, 0, "apply --reason test "+writeServices(t, strings.Replace(services, mountPoint+"/work", "/", 1)))
	runControl(t, cluster, 0, "retry directory --force --reason test")
	waitForReadyCount(cluster, 3)
}

// P1, P2, P5
func TestC4RestartedAgentJudgesByTheSettingsOfTheGrant(t *testing.T) {
	runVariants(t, directoryVariants, func(t *testing.T, damage damageFunc) {
		const services = `
- {name: slow, machines: [m1], command: [sleep, "600"], probe: {exec: [sh, -c, "echo >>SHARED/probes; test -e SHARED/ready"]}}
- {name: warm, machines: [m1], command: [sleep, "600"], start_watts: 100, run_watts: 10, warmup: 1h, probe: {exec: [test, -e, SHARED/warm]}}`
		cluster, shared := startRealServices(t, formatRegion(services))
		cluster.WaitUntil(func() bool { return readText(shared, "probes") != "" })
		cluster.WaitForEvent("warm/0", history.ProcessStart, 1)
		changed := strings.NewReplacer("test -e SHARED/ready", "true", "warmup: 1h", "warmup: 0s", "SHARED", shared).Replace(services)
		runControl(t, cluster, 0, "apply --reason test "+writeServices(t, changed))
		cluster.WaitUntil(func() bool {
			return readText(cluster.GetLayout().GetMachineDirectory("m1"), datadir.AppliedPlanFile) != ""
		})
		restartAgent := cluster.BeginMachineFault(scenario.KillAgent, "m1")
		damageState(t, cluster, damage)
		endAgentFault(cluster, restartAgent)

		probeCount := len(readText(shared, "probes"))
		requireNoError(t, truncateFile(filepath.Join(shared, "warm")))
		cluster.WaitForEvent("warm/0", history.ProcessReady, 1)
		cluster.WaitUntil(func() bool { return len(readText(shared, "probes")) >= probeCount+2 })
		expectEventCount(t, cluster, "slow/0", history.ProcessReady, 0)
		waitForReadyCount(cluster, 1)
		if draw := cluster.GetStatus().Progress.Domains[0].DrawWatts; draw != 101 {
			t.Errorf("draw = %v W, expected the start_watts of both instances, 101 W", draw)
		}
	})
}

// P3
func TestD4ExternalInstanceIsLaunchedOnceOnUnwritableDisk(t *testing.T) {
	requireHostTools(t)
	const base = "- {name: gate, machines: [m2], command: [sleep, '600'], probe: {exec: [test, -e, SHARED/open]}}"
	const external = `
- {name: db, type: external, machines: [m1], depends_on: [gate], start_estimate: 1h, command: [sh, -c, "echo $PPID >>SHARED/pids"],
   stop_command: ["true"], probe: {exec: [sh, -c, "echo >>SHARED/probes; test -e SHARED/up"]}}`
	runVariants(t, map[string]string{"full": base, "read_only": base + external}, func(t *testing.T, services string) {
		cluster, shared := startRealServices(t, formatRegion(services))
		cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.RegistrationAccepted)) == 2 })
		directory := moveAgentToNewDisk(t, cluster, "-t", "tmpfs", "-o", "size=4m", "tmpfs")
		if services == base {
			if os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 4<<20), 0o600) == nil {
				t.Fatal("the disk is not full")
			}
			runControl(t, cluster, 0, "apply --reason test "+writeServices(t, strings.ReplaceAll(base+external, "SHARED", shared)))
			requireNoError(t, os.Remove(filepath.Join(directory, "filler"))) // the record is stored, and the plan is not
		} else {
			waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Machines.Confirmed == 2 })
			state := filepath.Join(directory, "instances", "state")
			mountOn(t, state, "-o", "bind,ro", state)
		}
		requireNoError(t, truncateFile(filepath.Join(shared, "open")))
		cluster.WaitUntil(func() bool { return readText(shared, "probes") != "" && len(readPIDs(shared, "pids")) > 0 })
		cluster.WaitUntil(func() bool { return !drill.IsProcessAlive(readPIDs(shared, "pids")[0]) })
		endAgentFault(cluster, cluster.BeginMachineFault(scenario.KillAgent, "m1"))
		probeCount := len(readText(shared, "probes"))
		cluster.WaitUntil(func() bool { return len(readText(shared, "probes")) >= probeCount+10 })
		requireNoError(t, truncateFile(filepath.Join(shared, "up")))
		waitForReadyCount(cluster, 2)
		if launches := readPIDs(shared, "pids"); len(launches) != 1 {
			t.Errorf("db/0 was launched %d times, expected once", len(launches))
		}
	})
}
