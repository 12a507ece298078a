package supervisor

import (
	"context"
	"log/slog"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestNotificationsOutliveTheHolderAndThenTheAgent(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newNotifySpec(t, "send EXTEND_TIMEOUT_USEC=600000000"))
	waitUntil(t, "the saved extension", func() bool {
		return m.holder.states.getLatest()[0].record.Notification.ExtendedTo != 0
	})
	requireSuccess(t, killHolders(m.identity))
	m.reopenExpecting(region.PhaseStarting)
	if m.attempts[0].getNotification().ExtendedTo == 0 {
		t.Error("the extension is lost")
	}
}

func TestReadyMessageOutlivesTheAgentAndThenTheHolder(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newNotifySpec(t, "create started", "await continue", "send READY=1"))
	m.readFile("started")
	m.closeSupervisor()
	m.createFile("continue")
	waitUntil(t, "the saved message", func() bool { return readNotificationFile(m.buildPaths(0).getNotification()).IsReady })
	requireSuccess(t, killHolders(m.identity))
	m.reopenExpecting(region.PhaseStarting)
	m.expectPhases(region.PhaseRunning)
}

func TestHolderIsNeededForTheProofOfAnIdleExternal(t *testing.T) {
	t.Parallel()
	for _, spec := range []Spec{newExternalSpec("true"), newShellSpec("true")} {
		m := newTestMachine(t, spec)
		m.reopen()
		m.AdoptExternal(nil)
		holder := &stateHolder{notifications: newNotifyReceiver(), entries: map[region.InstanceID]heldEntry{}}
		for id, state := range m.holder.states.getLatest() {
			holder.entries[id] = *state.buildEntry(nil)
		}
		if actual := holder.isNeeded(); actual != spec.isExternal() {
			t.Errorf("isNeeded() = %t for the type %v", actual, spec.Type)
		}
	}
}

func TestRestartKeepsFirstReadinessAndStopTimeoutOfSurvivors(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`trap "" TERM; sleep 600 & echo $! >worker; ` + readyScript)
	spec.StopTimeout = time.Hour
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.readFile("worker")
	killProcess(m.openPIDFile("pid"))
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	m.closeSupervisor()
	expected := m.attempts[0].record.CleanupKillAt
	m.reopenExpecting(region.PhaseUnready)
	m.closeSupervisor()
	if actual := m.attempts[0].record.CleanupKillAt; actual == 0 || actual != expected {
		t.Errorf("CleanupKillAt = %v, expected %v", actual, expected)
	}
	if m.GetFirstReadyTimes()[firstGrant] == 0 {
		t.Error("the time of the first readiness is lost")
	}
}

// It is not parallel, because it lowers the descriptor limit of the process.
func TestTreeWithMoreProcessesThanDescriptorsIsTerminated(t *testing.T) {
	testsupport.SkipIfShort(t)
	requireSuccess(t, initializeChildren())
	shell := exec.Command("sh", "-c", "read line; for index in $(seq 100); do sleep 600 & done")
	input, err := shell.StdinPipe()
	requireSuccess(t, err)
	requireSuccess(t, shell.Start())
	identity := newTestMachine(t).settings.Identity
	tree := processTree{marker: marker{identity: hashIdentity(identity), grant: firstGrant}}
	requireSuccess(t, markMainProcess(shell.Process.Pid, tree.marker))
	input.Close()
	_ = shell.Wait() // the subreaper may take the status

	descriptors, err := listNumericEntries("/proc/self/fd")
	requireSuccess(t, err)
	fork.Initialize()
	var limit unix.Rlimit
	requireSuccess(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	requireSuccess(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: uint64(len(descriptors) + 50), Max: limit.Max}))
	defer func() { requireSuccess(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	requireSuccess(t, tree.terminate(ctx, killAtOnce, slog.New(slog.DiscardHandler), func() {}))
}

// AP1, IN19
func TestAdoptedGrantKeepsItsUnreadyTimeout(t *testing.T) {
	t.Parallel()
	for _, expected := range []time.Duration{0, time.Hour} {
		spec := newShellSpec(readyScript)
		spec.UnreadyTimeout = expected
		m := launchOne(t, spec)
		m.expectPhases(region.PhaseRunning)
		spec.UnreadyTimeout = time.Second
		m.settings.Specs = map[region.InstanceID]Spec{0: spec}
		m.reopenExpecting(region.PhaseRunning)
		if actual, isKnown := m.GetUnreadyTimeouts()[firstGrant]; !isKnown || actual != expected {
			t.Errorf("unready_timeout of the adopted grant = %v (known: %t), expected %v", actual, isKnown, expected)
		}
	}
}
