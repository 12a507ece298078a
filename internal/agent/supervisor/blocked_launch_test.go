package supervisor

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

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

// P1. The permit of a wrapper's command expires as that of a daemon does.
func TestExpiredPermitRunsNothing(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		requireSuccess(t, lease.Close())
		var isBlocked atomic.Bool
		m.settings.IsLaunchBlocked = func(region.Grant) bool { return isBlocked.Load() }
		m.settings.RecordStart = func(region.Grant) {
			<-startTimer(clock.Now().Add(permitDuration + tickDuration))
			isBlocked.Store(true)
		}
		m.reopen()
		m.Launch(firstGrant)
		m.expectPhases(region.PhaseReturned)
		expectNoRun(m)
	})
}

// The agent is killed between its check and the permit.
func TestGrantIsReturnedIfTheAgentIsKilledBeforeItsCommandRuns(t *testing.T) {
	runSlowExecTest(t, func(t *testing.T, m *testMachine, lease *os.File) {
		requireSuccess(t, lease.Close())
		checkedPath := filepath.Join(t.TempDir(), "checked")
		agent := startAgentProcess(t, m, hangPathVariable+"="+checkedPath)
		waitUntil(t, "the check", func() bool {
			_, err := os.Stat(checkedPath)
			return err == nil
		})
		_, _ = agent.Process.Kill(), agent.Wait()
		if state := m.reopen()[0]; state.Phase != region.PhaseReturned {
			m.expectPhases(region.PhaseReturned)
		}
		expectNoRun(m)
	})
}
