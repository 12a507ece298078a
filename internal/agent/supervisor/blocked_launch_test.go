package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// P1
func TestQueuedLaunchIsReturnedOnceItIsBlocked(t *testing.T) {
	m := newTestMachine(t, newShellSpec(readyScript))
	var isBlocked atomic.Bool
	m.settings.IsLaunchBlocked = func(region.Grant) bool { return isBlocked.Load() }
	m.reopen()
	slot := m.newAttempt(record{}).getBuildSlot([]string{"sh"}).occupied
	slot <- struct{}{} // as by a launch that waits for the disk
	m.Launch(firstGrant)
	isBlocked.Store(true)
	<-slot
	m.expectPhases(region.PhaseReturned)
	if _, err := os.Stat(m.getDataPath("ready")); err == nil {
		t.Error("the command ran although its launch was blocked")
	}
	m.reopenExpecting(region.PhaseReturned)

	isBlocked.Store(false)
	next := region.Grant{Instance: firstGrant.Instance, Generation: firstGrant.Generation + 1}
	m.Launch(next)
	m.expectGrantPhases(next, region.PhaseRunning)
}

// P1
func TestPauseBetweenPreconditionCheckAndFork(t *testing.T) {
	for name, testCase := range map[string]struct {
		blocksLaunch bool
		expected     region.Phase
	}{"blocked": {true, region.PhaseReturned}, "not blocked": {false, region.PhaseRunning}} {
		t.Run(name, func(t *testing.T) {
			m := newTestMachine(t, newShellSpec(readyScript))
			var isBlocked atomic.Bool
			m.settings.IsLaunchBlocked = func(region.Grant) bool { return isBlocked.Load() }
			m.settings.RecordStart = func(region.Grant) {
				resumeTime := clock.Now().Add(permitDuration + tickDuration)
				<-startTimer(resumeTime)
				isBlocked.Store(testCase.blocksLaunch)
			}
			m.reopen()
			m.Launch(firstGrant)
			m.expectPhases(testCase.expected)
			if _, err := os.Stat(m.getDataPath("ready")); (err == nil) == testCase.blocksLaunch {
				t.Errorf("stat of the command's file = %v with blocksLaunch=%t", err, testCase.blocksLaunch)
			}
		})
	}
}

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

func isExecWaiting(lease *os.File) bool {
	kind, _ := unix.FcntlInt(lease.Fd(), unix.F_GETLEASE, 0)
	return kind != unix.F_WRLCK
}

var launchedTypes = []manifest.ServiceType{manifest.TypeDaemon, manifest.TypeOneshot, manifest.TypeExternal}

// runSlowExecTest calls check for each type, with a machine whose only command has a blocked execve.
func runSlowExecTest(t *testing.T, check func(t *testing.T, m *testMachine, lease *os.File)) {
	t.Parallel()
	for _, serviceType := range launchedTypes {
		t.Run(fmt.Sprint(serviceType), func(t *testing.T) {
			t.Parallel()
			spec := newShellSpec("")
			program, lease := createLeasedProgram(t, readyScript)
			spec.Type, spec.Command = serviceType, []string{program}
			m := newTestMachine(t, spec)
			check(t, m, lease)
			if _, err := os.Stat(m.getDataPath("ready")); err == nil {
				t.Error("the command ran although its launch was blocked")
			}
		})
	}
}

// P1
func TestLaunchBlockedDuringSlowExecRunsNothing(t *testing.T) {
	runSlowExecTest(t, func(_ *testing.T, m *testMachine, lease *os.File) {
		m.settings.IsLaunchBlocked = func(region.Grant) bool { return isExecWaiting(lease) }
		m.reopen()
		m.Launch(firstGrant)
		m.expectPhases(region.PhaseReturned)
	})
}

// P1. The agent pauses in a check, until its child has been killed.
func TestSlowExecEndsWhileTheAgentIsPaused(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		m.settings.IsLaunchBlocked = func(region.Grant) bool {
			if !isExecWaiting(lease) {
				return false
			}
			marked, _ := scanMarkers()
			for start := time.Now(); slices.ContainsFunc(marked[m.buildMarker(firstGrant)], mayBeInExec); time.Sleep(10 * time.Millisecond) {
				if time.Since(start) > 10*time.Second {
					t.Error("the execve is still in progress 10 s after its last check")
					break
				}
			}
			return true
		}
		m.reopen()
		m.Launch(firstGrant)
		m.expectPhases(region.PhaseReturned)
	})
}

// mayBeInExec excludes the wrapper's next child, which a late scan finds waiting for its first permit.
func mayBeInExec(pid int) bool {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid)) // without it, every fork counts
	var number int
	_, err := fmt.Sscan(string(content), &number)
	return isBeforeExec(pid) && (err != nil || number == unix.SYS_EXECVE)
}

func isBeforeExec(pid int) bool {
	stat, err := readStat(pid)
	return err == nil && stat.State != "Z" && stat.Flags&forkedFlag != 0
}

// startBlockedAgent returns an agent process once its execve waits for lease.
func startBlockedAgent(t *testing.T, m *testMachine, lease *os.File) *exec.Cmd {
	encoded, err := json.Marshal(testAgentSettings{m.settings.Identity, m.settings.Directory, 1, m.settings.Specs})
	requireSuccess(t, err)
	agent := exec.CommandContext(t.Context(), getTestExecutable(t), "agent", string(encoded))
	requireSuccess(t, agent.Start())
	waitUntil(t, "the execve", func() bool { return isExecWaiting(lease) })
	return agent
}

// pauseWithoutHolder returns a function that reports whether a child of the paused agent has yet to execute.
func pauseWithoutHolder(t *testing.T, m *testMachine, agent *exec.Cmd) (hasBlockedChild func() bool) {
	requireSuccess(t, agent.Process.Signal(unix.SIGSTOP))
	pids := appendDescendants([]int{agent.Process.Pid})
	requireSuccess(t, killHolders(hashIdentity(m.settings.Identity)))
	return func() bool { return slices.ContainsFunc(pids, isBeforeExec) }
}

// P1
func TestSlowExecEndsWithoutAgentAndHolder(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		agent := startBlockedAgent(t, m, lease)
		hasBlockedChild := pauseWithoutHolder(t, m, agent)
		_, _ = agent.Process.Kill(), agent.Wait()
		for start := time.Now(); hasBlockedChild(); time.Sleep(10 * time.Millisecond) {
			if time.Since(start) > 10*time.Second {
				t.Fatal("the execve is still in progress 10 s after the death of the agent")
			}
		}
		m.reopen()
	})
}

// P1
func TestSlowExecEndsDuringAPauseWithoutHolder(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		agent := startBlockedAgent(t, m, lease)
		pauseWithoutHolder(t, m, agent)
		for start := time.Now(); slices.ContainsFunc(appendDescendants([]int{agent.Process.Pid}), mayBeInExec); time.Sleep(10 * time.Millisecond) {
			if time.Since(start) > 10*time.Second {
				t.Error("the execve is still in progress 10 s after the agent was paused")
				break
			}
		}
		_, _ = agent.Process.Kill(), agent.Wait()
		m.reopen()
	})
}

func TestGrantIsReturnedIfTheAgentIsKilledBeforeItsCommandRuns(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		agent := startBlockedAgent(t, m, lease)
		_, _ = agent.Process.Kill(), agent.Wait()
		state := m.reopen()[0]
		if state.Phase != region.PhaseReturned {
			m.expectGrantPhases(state.Grant, region.PhaseReturned)
		}
	})
}

// P1. The kill at a permit's expiry arrives after the point of no return of the execve, while the agent is paused.
func TestDaemonKilledAtTheEndOfItsExecIsReturned(t *testing.T) {
	t.Parallel()
	spec := newShellSpec("")
	program, lease := createLeasedProgram(t, "exec sleep 600")
	spec.Command = []string{program}
	m := newTestMachine(t, spec)
	m.settings.IsLaunchBlocked = func(region.Grant) bool {
		if isExecWaiting(lease) && lease.Close() == nil {
			time.Sleep(permitDuration)
			marked, _ := scanMarkers()
			for _, pid := range marked[m.buildMarker(firstGrant)] {
				_ = unix.Kill(pid, unix.SIGKILL) // on a slow host, the watchdog has done so
			}
		}
		return false
	}
	m.reopen()
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseReturned)
}

// P1. A copy of the child's control socket stands for an execve that waits for the disk after its point of no return.
func TestLaunchBlockedAtTheEndOfItsExecIsReturned(t *testing.T) {
	t.Parallel()
	for _, serviceType := range launchedTypes {
		t.Run(fmt.Sprint(serviceType), func(t *testing.T) {
			t.Parallel()
			spec := newShellSpec("")
			program, lease := createLeasedProgram(t, "exec sleep 600")
			spec.Type, spec.Command = serviceType, []string{program}
			m := newTestMachine(t, spec)
			var childPID atomic.Int64
			m.settings.IsLaunchBlocked = func(region.Grant) bool { return childPID.Load() != 0 && !isBeforeExec(int(childPID.Load())) }
			m.reopen()
			m.Launch(firstGrant)
			waitUntil(t, "the execve", func() bool { return isExecWaiting(lease) })
			marked, _ := scanMarkers()
			pids := slices.DeleteFunc(marked[m.buildMarker(firstGrant)], func(pid int) bool { return !mayBeInExec(pid) })
			if len(pids) == 0 {
				t.Skip("a permit has expired")
			}
			pidfd, err := unix.PidfdOpen(pids[0], 0)
			control := -1
			if err == nil {
				defer unix.Close(pidfd)
				control, err = unix.PidfdGetfd(pidfd, controlDescriptor, 0)
			}
			if err != nil {
				t.Skipf("cannot copy the control socket: %v", err)
			}
			defer unix.Close(control)
			childPID.Store(int64(pids[0]))
			requireSuccess(t, lease.Close())
			m.expectPhases(region.PhaseReturned)
		})
	}
}
