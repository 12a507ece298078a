package supervisor

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport"
)

const (
	idleScript  = "echo $$ >pid; exec sleep 600"
	readyScript = ": >ready; " + idleScript
	// waitScript continues once the test has created the file "continue".
	waitScript = "until [ -e continue ]; do sleep 0.02; done; "
	// workerScript leaves an orphan in a session of its own, with an empty environment.
	workerScript = "(setsid env -i sh -c 'echo $$ >worker; exec sleep 600' &); "
)

func TestLaunchPassesCleanEnvironmentAndExpandsOnlyLumenVariables(t *testing.T) {
	t.Setenv("AGENT_SECRET", "1")
	spec := newShellSpec(`tr '\0' '\n' </proc/$$/environ; echo "$0" >&2; ls /proc/$$/fd; ` + readyScript)
	spec.Command = append(spec.Command, "${LUMEN_ADDRESS}:${LUMEN_PORT} $LUMEN_PORT ${PATH} ${LUMEN_OTHER}")
	spec.Index, spec.Port, spec.Peers = 3, 5432, "a,b"
	spec.Env = map[string]string{"NAME": "${LUMEN_SERVICE}-${LUMEN_INDEX}", "LUMEN_PORT": "1"}
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	expected := []string{
		"LUMEN_ADDRESS=127.0.0.1", "LUMEN_DATA_DIRECTORY=" + m.settings.Directory + "/instances/db-5432-0/data",
		"LUMEN_DISCOVERY_URL=http://127.0.0.1:7480", "LUMEN_GENERATION=1", "LUMEN_INDEX=3", "LUMEN_MACHINE=m1",
		"LUMEN_PEERS=a,b", "LUMEN_PORT=5432", "LUMEN_SERVICE=db", "NAME=db-3", "PATH=" + defaultSearchPath,
		"127.0.0.1:5432 $LUMEN_PORT ${PATH} ${LUMEN_OTHER}", "0", "1", "2",
	}
	waitUntil(t, "the last line", func() bool { return strings.HasSuffix(m.readFile("../output.log"), "\n2") })
	if difference := cmp.Diff(expected, strings.Split(m.readFile("../output.log"), "\n")); difference != "" {
		t.Errorf("output.log differs (-expected +actual):\n%s", difference)
	}
	if pid := m.openPIDFile("pid").pid; readSessionID(pid) != pid {
		t.Errorf("session of PID %d = %d, expected its own", pid, readSessionID(pid))
	}
}

func TestFailedLaunchReportsExitAndLogsNoSecret(t *testing.T) {
	for _, arguments := range [][]string{nil, {"/missing/hunter2"}, {"hunter2"}, {"sh", "hunter2\x00"}} {
		spec := newShellSpec("")
		spec.Command = arguments
		m := newTestMachine(t, spec)
		var log bytes.Buffer
		m.settings.Logger = slog.New(slog.NewTextHandler(&log, nil))
		m.reopen()
		m.Launch(firstGrant)
		m.expectPhases(region.PhaseExited)
		if actual := log.String(); !strings.Contains(actual, "cannot launch") || strings.Contains(actual, "hunter2") {
			t.Errorf("log for command %q = %q, expected the failure without the command", arguments, actual)
		}
	}
}

func TestPhasesFollowProbesAndWarmup(t *testing.T) {
	spec := newShellSpec(readyScript)
	spec.Warmup = 500 * time.Millisecond
	start := time.Now()
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseWarming, region.PhaseRunning)
	if elapsed := time.Since(start); elapsed < spec.Warmup {
		t.Errorf("warmup ended after %s, expected at least %s", elapsed, spec.Warmup)
	}
	requireSuccess(t, os.Remove(m.getDataPath("ready")))
	m.expectPhases(region.PhaseWarming, region.PhaseRunning, region.PhaseUnready)
	m.createFile("ready")
	m.expectPhases(region.PhaseWarming, region.PhaseRunning, region.PhaseUnready, region.PhaseRunning)
}

// P2, P3: a grant closes only after all its processes have ended.
func TestExitIsReportedAfterDescendantsHaveEnded(t *testing.T) {
	t.Run("subreaper", testDescendantsEnd)
	t.Run("scan", func(t *testing.T) {
		original := children.isSubreaper
		t.Cleanup(func() { children.isSubreaper = original })
		children.isSubreaper = false
		testDescendantsEnd(t)
	})
}

func getLastScanTime() clock.Instant {
	lastScan.Lock()
	defer lastScan.Unlock()
	return lastScan.startedAt
}

func testDescendantsEnd(t *testing.T) {
	spec := newShellSpec(workerScript + `sh -c 'trap "" TERM; echo $$ >ignoring; exec sleep 600' & ` + readyScript)
	spec.StopTimeout = 200 * time.Millisecond
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	worker, ignoring := m.openPIDFile("worker"), m.openPIDFile("ignoring")
	scannedAt := getLastScanTime()
	m.openPIDFile("pid").sendSignal(unix.SIGKILL)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
	expectExited(t, true, worker, ignoring)
	if children.isSubreaper && getLastScanTime() != scannedAt {
		t.Error("the exit of a child caused a scan of /proc")
	}
}

func TestStartTimeoutSendsSIGTERMAndThenSIGKILL(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`trap 'echo TERM >signal' TERM; while :; do sleep 600 & wait; done`)
	spec.StartTimeout, spec.StopTimeout = 2*time.Second, time.Second
	start := time.Now()
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseExited)
	m.readFile("signal")
	if elapsed, expected := time.Since(start), spec.StartTimeout+spec.StopTimeout; elapsed < expected {
		t.Errorf("exit after %s, expected at least %s", elapsed, expected)
	}
}

// P3: a replayed grant launches nothing, and a newer one waits for the older one's exit.
func TestLaunchNeverRunsTwoAttempts(t *testing.T) {
	m := launchOne(t, newShellSpec(`exec 9>lock; flock -n 9 || echo duplicate >>starts; echo $LUMEN_GENERATION >>starts; `+readyScript))
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseRunning)
	m.Launch(region.Grant{Generation: 3})
	m.Launch(region.Grant{Generation: 2})
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
	waitUntil(t, "the second start", func() bool { return m.readFile("starts") != "1" })
	if actual := m.readFile("starts"); actual != "1\n3" {
		t.Errorf("started generations = %q, expected 1 and 3", actual)
	}
}

func TestOneshotCompletesOnlyWithStatusZero(t *testing.T) {
	for script, expected := range map[string]region.Phase{
		"exit 0": region.PhaseCompleted, "exit 3": region.PhaseExited, "kill -9 $$": region.PhaseExited,
	} {
		spec := newShellSpec(": >ready; " + workerScript + waitScript + script)
		spec.Type = manifest.TypeOneshot
		m := launchOne(t, spec)
		worker := m.openPIDFile("worker")
		m.createFile("continue")
		m.expectPhases(expected)
		expectExited(t, true, worker)
	}
}

func TestOneshotStoppedByTimeoutHasFailed(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`trap 'exit 0' TERM; sleep 600 & wait`)
	spec.Type, spec.StartTimeout, spec.StopTimeout = manifest.TypeOneshot, time.Second, time.Second
	launchOne(t, spec).expectPhases(region.PhaseExited)
}

func TestLogIsRotatedWhileInstanceWrites(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec("head -c 9000000 /dev/zero; "+waitScript+"echo after; "+idleScript))
	path := m.buildPaths(0).log
	waitUntil(t, "the rotation", func() bool {
		rotated, rotatedError := os.Stat(path + ".1")
		current, currentError := os.Stat(path)
		return rotatedError == nil && currentError == nil && rotated.Size() == maxLogBytes && current.Size() < maxLogBytes
	})
	m.createFile("continue")
	if actual := m.readFile("../output.log"); !strings.HasSuffix(actual, "after") || len(actual) > maxLogBytes {
		t.Errorf("output.log has %d bytes, expected a short file that ends with the last line", len(actual))
	}
}

func TestLockExcludesOnlyTheSameIdentity(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	identity := strings.Repeat("long/", 100) + rand.Text()
	lock, err := AcquireLock(identity)
	requireSuccess(t, err)
	if _, err := AcquireLock(identity); !errors.Is(err, ErrLocked) {
		t.Errorf("second AcquireLock returned %v, expected ErrLocked", err)
	}
	for _, next := range []string{identity + "2", identity} {
		nextLock, err := AcquireLock(next)
		requireSuccess(t, err)
		requireSuccess(t, lock.Close())
		lock = nextLock
	}
	requireSuccess(t, lock.Close())
}

func TestKillAllEndsOnlyTheNamedIdentities(t *testing.T) {
	target, other := launchOne(t, newShellSpec(workerScript+idleScript)), launchOne(t, newShellSpec(idleScript))
	main, worker, unrelated := target.openPIDFile("pid"), target.openPIDFile("worker"), other.openPIDFile("pid")
	target.closeSupervisor()
	expectExited(t, false, main, worker)
	requireSuccess(t, KillAll(target.settings.Identity))
	expectExited(t, true, main, worker)
	expectExited(t, false, unrelated)
}

// Go raises the soft RLIMIT_NOFILE of the agent, and the fork blocks every signal.
func TestCommandGetsOriginalDescriptorLimitAndDefaultSignals(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`echo $(ulimit -Sn) $(grep -E "^Sig(Blk|Ign)" /proc/self/status) >"$RESULT"; exec sleep 600`)
	m := newTestMachine(t)
	spec.Env, spec.Probe = map[string]string{"RESULT": filepath.Join(m.settings.Directory, "result")}, manifest.NewProbe(manifest.ProbeDefault)
	encoded, err := json.Marshal(testAgentSettings{m.settings.Identity, m.settings.Directory, 1, map[region.InstanceID]Spec{0: spec}})
	requireSuccess(t, err)
	agent := exec.Command("sh", "-c", `trap "" HUP; ulimit -Sn 200; exec "$0" agent "$1"`, getTestExecutable(t), string(encoded))
	requireSuccess(t, agent.Start())
	defer func() { _, _ = agent.Process.Kill(), agent.Wait() }()
	var actual []byte
	waitUntil(t, "the result", func() bool {
		actual, _ = os.ReadFile(spec.Env["RESULT"])
		return len(actual) > 0
	})
	if expected := "200 SigBlk: 0000000000000000 SigIgn: 0000000000000000\n"; string(actual) != expected {
		t.Errorf("limit and signal sets = %q, expected %q", actual, expected)
	}
}
