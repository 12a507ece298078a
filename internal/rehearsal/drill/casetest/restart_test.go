package casetest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

func TestC1ExitSoonAfterReadinessUsesBackoffAndMaxAttempts(t *testing.T) {
	t.Parallel()
	cluster, _ := startRealServices(t, formatRegion(`
- {name: crash, max_attempts: 3, machines: [m1], probe: {running: 100ms},
   command: [sh, -c, "sleep 2; echo heap is corrupt; exit 7"]}`))
	second, third := cluster.WaitForEvent("crash/0", history.ProcessExit, 2), cluster.WaitForEvent("crash/0", history.ProcessStart, 3)
	if backoff := third.Time.Sub(second.Time); backoff < 2*time.Second {
		t.Fatalf("the backoff after the second exit was %v, expected at least 2s", backoff)
	}
	expectSubstrings(t, explainStall(t, cluster, "crash"), "3 attempts in a row, which is its max_attempts", "exit status 7", "heap is corrupt")
	expectEventCount(t, cluster, "crash/0", history.ProcessStart, 3)
	expectEventCount(t, cluster, "crash/0", history.ProcessReady, 3)
}

// The dependent exits before the ledger can know that its dependency fails.
func TestC1ExitAfterTheLossOfADependencyIsNoFailedAttempt(t *testing.T) {
	t.Parallel()
	cluster, shared := startRealServices(t, formatRegion(`
- {name: db, machines: [m1], command: [sleep, "600"],
   probe: {exec: [test, "!", -e, SHARED/down], interval: 500ms, timeout: 1m}}
- {name: api, max_attempts: 1, depends_on: [db], machines: [m2], probe: {running: 100ms},
   command: [sh, -c, "until test -e SHARED/down; do sleep 0.1; done; exit 1"]}`))
	waitForReadyCount(cluster, 2)
	requireNoError(t, os.WriteFile(filepath.Join(shared, "down"), nil, 0o600))
	waitForReadyCount(cluster, 0)
	requireNoError(t, os.Remove(filepath.Join(shared, "down")))
	waitForReadyCount(cluster, 2)
}

func TestC2UnreadyInstancesAreRestartedOneAtATime(t *testing.T) {
	t.Parallel()
	// The probe passes only while the process updates its file. A stop takes 1 s.
	cluster, shared := startRealServices(t, formatRegion(`
- name: web
  machines: [m1, m2]
  unready_timeout: 1s
  command: [sh, -c, 'cd SHARED; echo $$ >> pids; trap "echo begin >> stops; sleep 1; echo end >> stops; exit" TERM;
    while :; do touch alive-${LUMEN_INDEX}; sleep 0.1; done']
  probe: {exec: [rm, "SHARED/alive-${LUMEN_INDEX}"], interval: 1s, timeout: 1m}`))
	waitForReadyCount(cluster, 2)
	for _, pid := range readPIDs(shared, "pids") {
		cluster.SignalProcess(pid, syscall.SIGSTOP)
	}
	cluster.WaitUntil(func() bool { return len(readPIDs(shared, "pids")) >= 4 })
	waitForReadyCount(cluster, 2)
	if stops, expected := readText(shared, "stops"), "begin\nend\nbegin\nend\n"; !strings.HasPrefix(stops, expected) {
		t.Errorf("stops = %q, expected %q", stops, expected)
	}
	cluster.ExpectRecovery()
}

func TestC2DeadExternalInstanceIsStartedAgain(t *testing.T) {
	t.Parallel()
	cluster, shared := startRealServices(t, formatRegion(`
- name: unit
  type: external
  machines: [m1]
  unready_timeout: 1s
  command: [sh, -c, "cd SHARED; echo start >> calls; touch active"]
  stop_command: [sh, -c, "cd SHARED; echo stop >> calls; rm -f active"]
  probe: {exec: [test, -e, SHARED/active], interval: 200ms, timeout: 1m}`))
	waitForReadyCount(cluster, 1)
	requireNoError(t, os.Remove(filepath.Join(shared, "active")))
	cluster.WaitUntil(func() bool { return readText(shared, "calls") == "start\nstop\nstart\n" })
	waitForReadyCount(cluster, 1)
}

func TestC1CrashLoopAfterReadinessIsAStallWithoutMaxAttempts(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, formatRegion(`
- {name: crash, machines: [m1], start_estimate: 1s, probe: {running: 1s}, command: [sh, -c, "sleep 0.5; echo heap is corrupt; exit 7"]}`), "", "")
	config.Services = child.RealServices
	cluster := drilltest.Start(t, config)
	cluster.WaitUntil(func() bool { // It is no stall during the moments in which the instance is ready.
		output, _ := runInShell(t, cluster, "lumen explain crash")
		return !slices.ContainsFunc([]string{"STALL", "is retried with a backoff", "exit status 7", "heap is corrupt"},
			func(expected string) bool { return !strings.Contains(output, expected) })
	})
}
