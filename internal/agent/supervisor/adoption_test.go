package supervisor

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// A stateDamage rewrites every state file. If rewrite is nil, it deletes them.
type stateDamage struct {
	name    string
	rewrite func(content []byte) []byte
}

var (
	stateLoss    = stateDamage{name: "deleted"}
	stateDamages = []stateDamage{
		stateLoss,
		{"truncated", func(content []byte) []byte { return content[:len(content)/2] }},
		{"zeroed", func(content []byte) []byte { return make([]byte, len(content)) }},
		{"altered", func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"generation":`), []byte(`"generation":9`), 1)
		}},
	}
)

// apply also kills the state holder, so that no copy remains.
func (d stateDamage) apply(t testing.TB, identity, directory string) {
	requireSuccess(t, killHolders(hashIdentity(identity)))
	directory = filepath.Join(directory, stateDirectoryName)
	if d.rewrite == nil {
		requireSuccess(t, os.RemoveAll(directory))
	}
	paths, _ := filepath.Glob(directory + "/*")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(t, err)
		requireSuccess(t, os.WriteFile(path, d.rewrite(content), fileMode))
	}
}

func (m *testMachine) editRecord(edit func(*record)) {
	path := m.buildPaths(0).record
	r, err := readRecord(path)
	requireSuccess(m, err)
	edit(&r)
	requireSuccess(m, writeRecord(path, r))
}

func killProcess(p *process) {
	p.sendSignal(unix.SIGKILL)
	<-p.exited
}

// reopenExpectingEnd requires firstGrant to reach the closed phase expected, and never to be ready.
func (m *testMachine) reopenExpectingEnd(expected region.Phase) {
	m.Helper()
	if m.reopenExpecting(expected, region.PhaseStarting, region.PhaseUnready, region.PhaseAdopted) != expected {
		m.expectPhases(expected)
	}
}

func TestAdoptionContinuesPhaseAndWarmup(t *testing.T) {
	spec := newShellSpec(readyScript)
	spec.Warmup = time.Hour
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseWarming)
	m.reopenExpecting(region.PhaseWarming)
	m.closeSupervisor()
	m.expectPhases()
	m.editRecord(func(r *record) { r.WarmAt = r.WarmAt.Add(-time.Hour) })
	m.reopenExpecting(region.PhaseWarming)
	m.expectPhases(region.PhaseRunning)
	killProcess(m.openPIDFile("pid"))
	m.expectPhases(region.PhaseRunning, region.PhaseExited)
	m.reopenExpecting(region.PhaseExited)
}

func TestExpiredStartTimeoutStopsOnlyAnAdoptedProcessThatIsNotReady(t *testing.T) {
	for _, expected := range []region.Phase{region.PhaseRunning, region.PhaseExited} {
		spec := newShellSpec(idleScript)
		spec.StartTimeout = time.Hour
		m := launchOne(t, spec)
		main := m.openPIDFile("pid")
		m.closeSupervisor()
		m.editRecord(func(r *record) { r.TimeoutAt = r.TimeoutAt.Add(-time.Hour) })
		if expected == region.PhaseRunning {
			m.createFile("ready")
		}
		m.reopenExpecting(region.PhaseStarting)
		m.expectPhases(expected)
		expectExited(t, expected == region.PhaseExited, main)
	}
}

// P2: without a record, power is released no earlier than a whole warmup after adoption.
func TestAdoptionWithDamagedStateRepeatsWarmupAndAppliesNoTimeout(t *testing.T) {
	for _, damage := range stateDamages {
		t.Run(damage.name, func(t *testing.T) {
			spec := newShellSpec(workerScript + readyScript)
			spec.Warmup = time.Hour
			m := launchOne(t, spec)
			m.expectPhases(region.PhaseWarming)
			main, worker := m.openPIDFile("pid"), m.openPIDFile("worker")
			m.closeSupervisor()
			damage.apply(t, m.settings.Identity, m.settings.Directory)
			requireSuccess(t, os.Remove(m.getDataPath("ready")))
			spec.StartTimeout = time.Nanosecond
			m.settings.Specs[0] = spec

			m.reopenExpecting(region.PhaseAdopted)
			m.expectPhases(region.PhaseWarmingUnready)
			m.createFile("ready")
			m.expectPhases(region.PhaseWarmingUnready, region.PhaseWarming)
			expectExited(t, false, main, worker)
			killProcess(main)
			m.expectPhases(region.PhaseWarmingUnready, region.PhaseWarming, region.PhaseWarmingUnready, region.PhaseExited)
			expectExited(t, true, worker)
		})
	}
}

func TestDescendantIsNotAdoptedAsMainProcess(t *testing.T) {
	m := launchOne(t, newShellSpec(": >ready; "+waitScript+workerScript+idleScript))
	m.expectPhases(region.PhaseRunning)
	m.createFile("continue")
	worker := m.openPIDFile("worker")
	m.closeSupervisor()
	killProcess(m.openPIDFile("pid"))
	stateLoss.apply(t, m.settings.Identity, m.settings.Directory)
	m.reopenExpecting(region.PhaseUnready)
	m.expectPhases(region.PhaseExited)
	expectExited(t, true, worker)
}

func TestReusedPIDIsNeitherAdoptedNorSignaled(t *testing.T) {
	m := launchOne(t, newShellSpec(readyScript))
	m.expectPhases(region.PhaseRunning)
	m.closeSupervisor()
	killProcess(m.openPIDFile("pid"))
	nextTick := clock.Now().Add(tickDuration)
	waitUntil(t, "the next tick", func() bool { return clock.Now() > nextTick })

	unrelated := exec.Command("sleep", "600")
	unrelated.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	requireSuccess(t, unrelated.Start())
	defer func() {
		requireSuccess(t, unrelated.Process.Signal(unix.SIGUSR1))
		_ = unrelated.Wait()
		if actual := unrelated.ProcessState.Sys().(syscall.WaitStatus).Signal(); actual != unix.SIGUSR1 {
			t.Errorf("the unrelated process ended by signal %q, expected the test's SIGUSR1", actual)
		}
	}()
	m.editRecord(func(r *record) { r.PID = unrelated.Process.Pid })
	m.reopenExpectingEnd(region.PhaseExited)
	m.Launch(region.Grant{Generation: 2})
	m.expectGrantPhases(region.Grant{Generation: 2}, region.PhaseRunning)
}

func TestProcessOfAnotherBootOrIdentityIsLeftAlone(t *testing.T) {
	owner := launchOne(t, newShellSpec(readyScript))
	main := owner.openPIDFile("pid")
	owner.closeSupervisor()
	for _, isSameIdentity := range []bool{false, true} {
		m := newTestMachine(t, newShellSpec("exit 1"))
		requireSuccess(t, os.CopyFS(filepath.Join(m.settings.Directory, stateDirectoryName), os.DirFS(filepath.Dir(owner.buildPaths(0).record))))
		if isSameIdentity {
			m.settings.Identity, m.settings.BootID = owner.settings.Identity, "boot-2"
		}
		if inventory := m.reopen(); len(inventory) != 0 {
			t.Errorf("inventory with isSameIdentity=%t is %v, expected none", isSameIdentity, inventory)
		}
		m.Launch(firstGrant)
		m.expectPhases(region.PhaseExited)
		expectExited(t, false, main)
	}
}

func TestMarkerSurvivesTheLimitResetOfSu(t *testing.T) {
	const resetScript = "prlimit --pid $$ --rss=unlimited --locks=unlimited || exit; "
	m := launchOne(t, newShellSpec(": >ready; "+waitScript+resetScript+workerScript+idleScript))
	m.expectPhases(region.PhaseRunning)
	m.createFile("continue")
	main, worker := m.openPIDFile("pid"), m.openPIDFile("worker")
	m.closeSupervisor()
	stateLoss.apply(t, m.settings.Identity, m.settings.Directory)
	m.reopenExpecting(region.PhaseAdopted)
	m.expectPhases(region.PhaseRunning)
	killProcess(main)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
	expectExited(t, true, worker)
}

func TestOneshotStatusOutlivesAgent(t *testing.T) {
	for script, expected := range map[string]region.Phase{"exit 0": region.PhaseCompleted, "exit 1": region.PhaseExited} {
		for _, exitsBeforeAdoption := range []bool{true, false} {
			spec := newShellSpec("echo $PPID >wrapper; " + waitScript + script)
			spec.Type = manifest.TypeOneshot
			m := launchOne(t, spec)
			wrapper := m.openPIDFile("wrapper")
			m.closeSupervisor()
			if exitsBeforeAdoption {
				m.createFile("continue")
				<-wrapper.exited
				m.reopenExpectingEnd(expected)
			} else {
				stateLoss.apply(t, m.settings.Identity, m.settings.Directory)
				m.reopenExpecting(region.PhaseAdopted)
				m.createFile("continue")
				m.expectPhases(expected)
			}
			m.reopenExpecting(expected)
		}
	}
}

func TestUnwritableStateDoesNotPreventLaunchOrAdoption(t *testing.T) {
	m := newTestMachine(t, newShellSpec(readyScript))
	requireSuccess(t, os.WriteFile(filepath.Join(m.settings.Directory, stateDirectoryName), nil, fileMode))
	m.reopen()
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseRunning)
	m.reopenExpecting(region.PhaseRunning)
	m.closeSupervisor()
	requireSuccess(t, killHolders(m.identity))
	m.reopenExpecting(region.PhaseAdopted)
	m.expectPhases(region.PhaseRunning)
}

func TestStopContinuesAfterAgentRestart(t *testing.T) {
	m := launchOne(t, newShellSpec(`trap "" TERM; `+readyScript))
	m.expectPhases(region.PhaseRunning)
	main := m.openPIDFile("pid")
	m.Launch(region.Grant{Generation: 2})
	waitUntil(t, "the stop", func() bool { return slices.Contains(m.getPhases(firstGrant), region.PhaseUnready) })
	m.closeSupervisor()
	expectExited(t, false, main)
	m.editRecord(func(r *record) { r.KillAt = r.KillAt.Add(-m.settings.Specs[0].StopTimeout) })
	m.reopenExpectingEnd(region.PhaseExited)
	expectExited(t, true, main)
}
