package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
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

// P1. A write lease on the executable blocks its execve.
func TestLaunchBlockedDuringSlowExecRunsNothing(t *testing.T) {
	t.Parallel()
	spec := newShellSpec("")
	spec.Command = []string{filepath.Join(t.TempDir(), "program")}
	requireSuccess(t, os.WriteFile(spec.Command[0], []byte("#!/bin/sh\n"+readyScript), 0o700))
	lease, err := os.Open(spec.Command[0])
	requireSuccess(t, err)
	defer lease.Close()
	waitUntil(t, "the lease", func() bool { // a concurrent fork holds the written file for a moment
		_, err = unix.FcntlInt(lease.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return !errors.Is(err, unix.EAGAIN)
	})
	if err != nil {
		t.Skipf("the file system has no leases: %v", err)
	}
	m := newTestMachine(t, spec)
	m.settings.IsLaunchBlocked = func(region.Grant) bool {
		kind, _ := unix.FcntlInt(lease.Fd(), unix.F_GETLEASE, 0)
		return kind != unix.F_WRLCK // the execve waits for the lease
	}
	m.reopen()
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseReturned)
	if _, err := os.Stat(m.getDataPath("ready")); err == nil {
		t.Error("the command ran although its launch was blocked")
	}
}
