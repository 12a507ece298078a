package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// createLeasedProgram returns a script whose execve blocks until its write lease is closed.
func createLeasedProgram(t *testing.T, script string) (path string, lease *os.File) {
	path = filepath.Join(t.TempDir(), "program")
	requireSuccess(t, os.WriteFile(path, []byte("#!/bin/sh\n"+script), 0o700))
	lease, err := os.Open(path)
	requireSuccess(t, err)
	t.Cleanup(func() { lease.Close() })
	waitUntil(t, "the lease", func() bool { // a concurrent fork holds the written file for a moment
		_, err = unix.FcntlInt(lease.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return !errors.Is(err, unix.EAGAIN)
	})
	if err != nil {
		t.Skipf("the file system has no leases: %v", err)
	}
	return path, lease
}

// isExecWaiting may run beside the Close of lease, and is true after it.
func isExecWaiting(lease *os.File) bool {
	kind := unix.F_UNLCK
	if raw, err := lease.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { kind, _ = unix.FcntlInt(descriptor, unix.F_GETLEASE, 0) }) // fails after Close
	}
	return kind != unix.F_WRLCK
}

var launchedTypes = []manifest.ServiceType{manifest.TypeDaemon, manifest.TypeOneshot, manifest.TypeExternal}

// runSlowExecTest calls check for each type, with a machine whose only command has a blocked execve. Its probe succeeds at once.
func runSlowExecTest(t *testing.T, check func(t *testing.T, m *testMachine, lease *os.File)) {
	t.Parallel()
	for _, serviceType := range launchedTypes {
		t.Run(fmt.Sprint(serviceType), func(t *testing.T) {
			t.Parallel()
			script := "echo $$ >>runs"
			if serviceType == manifest.TypeDaemon {
				script += "; exec sleep 600"
			}
			program, lease := createLeasedProgram(t, script)
			spec := newShellSpec("")
			spec.Type, spec.Command, spec.StopCommand = serviceType, []string{program}, []string{"true"}
			spec.Probe = manifest.Probe{Kind: manifest.ProbeRunning, Running: time.Millisecond}
			check(t, newTestMachine(t, spec), lease)
		})
	}
}

func startAgentProcess(t *testing.T, m *testMachine, variables ...string) *exec.Cmd {
	encoded, err := json.Marshal(testAgentSettings{m.settings.Identity, m.settings.Directory, 1, m.settings.Specs})
	requireSuccess(t, err)
	agent := exec.CommandContext(t.Context(), getTestExecutable(t), "agent", string(encoded))
	agent.Env = append(os.Environ(), variables...)
	requireSuccess(t, agent.Start())
	return agent
}

// awaitBlockedExec returns the process whose execve waits for lease.
func awaitBlockedExec(m *testMachine, lease *os.File) *process {
	m.Helper()
	waitUntil(m, "the execve", func() bool { return isExecWaiting(lease) })
	marked, err := scanMarkers()
	requireSuccess(m, err)
	expected := marker{identity: hashIdentity(m.settings.Identity), boot: hashBootID(m.settings.BootID), grant: firstGrant}
	blocked, err := openProcesses(marked[expected], func(pid int) (bool, error) { return !hasExecuted(pid), nil })
	if len(blocked) != 1 {
		m.Fatalf("%d processes are in their execve, expected 1: %v", len(blocked), err)
	}
	m.Cleanup(blocked[0].close)
	return blocked[0]
}

func expectNoRun(m *testMachine) {
	m.Helper()
	if _, err := os.Stat(m.getDataPath("runs")); err == nil {
		m.Error("the command ran, expected no run")
	}
}

// expectRunAfterLease requires that nothing is reported while lease blocks the execve, and that the same process then runs.
func expectRunAfterLease(m *testMachine, blocked *process, lease *os.File) {
	m.Helper()
	time.Sleep(2 * permitDuration)
	<-m.Recheck()
	m.expectPhases()
	requireSuccess(m, lease.Close())
	if m.settings.Specs[0].Type == manifest.TypeOneshot {
		m.expectPhases(region.PhaseCompleted)
	} else {
		m.expectPhases(region.PhaseRunning)
	}
	if actual := m.readFile("runs"); actual != fmt.Sprint(blocked.pid) {
		m.Errorf("the command ran as PIDs %q, expected only %d", actual, blocked.pid)
	}
}

// P3
func TestSlowExecOutlastsItsPreconditions(t *testing.T) {
	runSlowExecTest(t, func(_ *testing.T, m *testMachine, lease *os.File) {
		m.settings.IsLaunchBlocked = func(region.Grant) bool { return isExecWaiting(lease) }
		m.reopen()
		m.Launch(firstGrant)
		expectRunAfterLease(m, awaitBlockedExec(m, lease), lease)
	})
}

// P3
func TestSlowExecIsAdoptedAfterClose(t *testing.T) {
	runSlowExecTest(t, func(_ *testing.T, m *testMachine, lease *os.File) {
		m.reopen()
		m.Launch(firstGrant)
		blocked := awaitBlockedExec(m, lease)
		m.closeSupervisor()
		m.expectPhases()
		m.reopenExpecting(region.PhaseStarting)
		expectRunAfterLease(m, blocked, lease)
	})
}

// P3
func TestSlowExecIsAdoptedAfterAPauseAndACrash(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		agent := startAgentProcess(t, m)
		blocked := awaitBlockedExec(m, lease)
		requireSuccess(t, agent.Process.Signal(unix.SIGSTOP))
		time.Sleep(2 * permitDuration)
		_, _ = agent.Process.Kill(), agent.Wait()
		m.reopenExpecting(region.PhaseStarting)
		expectRunAfterLease(m, blocked, lease)
	})
}

// P3
func TestSlowExecIsAdoptedByItsMarker(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		agent := startAgentProcess(t, m)
		blocked := awaitBlockedExec(m, lease)
		_, _ = agent.Process.Kill(), agent.Wait()
		requireSuccess(t, killHolders(hashIdentity(m.settings.Identity)))
		requireSuccess(t, os.RemoveAll(filepath.Join(m.settings.Directory, stateDirectoryName)))
		m.reopenExpecting(region.PhaseAdopted)
		expectRunAfterLease(m, blocked, lease)
	})
}

// P3: the grant closes only after the exit of the process.
func TestSlowExecIsEndedAsAnyStart(t *testing.T) {
	t.Parallel()
	for name, endStart := range map[string]func(*testMachine){
		"stop":                func(m *testMachine) { m.Stop(firstGrant) },
		"preemption":          func(m *testMachine) { m.Preempt(firstGrant) },
		"shutdown":            func(m *testMachine) { requireSuccess(m, m.StopAll(m.Context(), nil)) },
		"stop after adoption": func(m *testMachine) { m.reopen(); m.Stop(firstGrant) },
		"start_timeout":       nil,
	} {
		t.Run(name, func(t *testing.T) {
			runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
				spec := m.settings.Specs[0]
				if endStart == nil {
					spec.StartTimeout = time.Second
				}
				spec.DependencyNames = []string{"local"} // otherwise a shutdown leaves an external instance running
				m.settings.Specs[0], m.settings.Specs[1] = spec, Spec{ServiceName: "local", Launch: manifest.Launch{Command: []string{"sleep", "600"}}}
				m.reopen()
				m.Launch(region.Grant{Instance: 1, Generation: 1})
				m.Launch(firstGrant)
				blocked := awaitBlockedExec(m, lease)
				if endStart != nil {
					endStart(m)
				}
				m.expectPhases(region.PhaseExited)
				expectExited(t, true, blocked)
				expectNoRun(m)
			})
		})
	}
}

// P3. A late fork for another launch holds a copy of the child's control socket, as this test does.
func TestProgramRunsAlthoughItsControlSocketStaysOpen(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		var isBlocked atomic.Bool
		m.settings.IsLaunchBlocked = func(region.Grant) bool { return isBlocked.Load() }
		m.reopen()
		m.Launch(firstGrant)
		blocked := awaitBlockedExec(m, lease)
		control, err := unix.PidfdGetfd(int(blocked.pidfd.Fd()), fork.ControlDescriptor, 0)
		if err != nil {
			t.Skipf("cannot copy the control socket: %v", err)
		}
		defer unix.Close(control)
		isBlocked.Store(true)
		expectRunAfterLease(m, blocked, lease)
	})
}
