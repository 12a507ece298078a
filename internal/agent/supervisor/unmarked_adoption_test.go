package supervisor

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

const eraseMarkerScript = "prlimit --pid $$ --rttime=200000; echo $$ >pid; "

// P3
func TestDaemonWithoutMarkerOrRecordIsAdopted(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"alone": "", "with a marked child": "sleep 600 & "} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := launchOne(t, newShellSpec(prefix+eraseMarkerScript+": >ready; exec sleep 600"))
			main := m.openPIDFile("pid")
			defer main.sendSignal(unix.SIGKILL)
			if readMainPID(main.pid) == 0 {
				t.Skip("the hard RLIMIT_RTTIME is finite")
			}
			m.expectPhases(region.PhaseRunning)
			m.loseSavedState()
			if inventory := newTestMachine(t, m.settings.Specs[0]).reopen(); len(inventory) > 0 {
				t.Errorf("inventory of another agent = %v, expected none", inventory)
			}
			m.reopenExpecting(region.PhaseAdopted)
			m.expectPhases(region.PhaseRunning)
			m.Stop(firstGrant)
			m.waitForLastPhase(firstGrant, region.PhaseExited)
			expectExited(t, true, main)
		})
	}
}

func TestKnownDaemonWithoutMarkerRecordOrEnvironmentIsNotAdopted(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec(eraseMarkerScript+"exec env -i /bin/sh -c ': >ready; exec sleep 600'"))
	defer m.openPIDFile("pid").sendSignal(unix.SIGKILL)
	m.expectPhases(region.PhaseRunning)
	m.loseSavedState()
	testsupport.ExpectKnownIssue(t, len(m.reopen()) == 0, "the inventory omits a live daemon")
}

func TestKnownDaemonWithoutMarkerRecordOrRSSLimitIsNotAdopted(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec(eraseMarkerScript+"prlimit --pid $$ --rss=1000000; : >ready; exec sleep 600"))
	defer m.openPIDFile("pid").sendSignal(unix.SIGKILL)
	m.expectPhases(region.PhaseRunning)
	m.loseSavedState()
	testsupport.ExpectKnownIssue(t, len(m.reopen()) == 0, "the inventory omits a live daemon")
}

// A restarted agent opens its supervisor with the specs of the plan, which has no replacements.
func TestKnownReplacementWithoutMarkerOrRecordIsNotAdopted(t *testing.T) {
	t.Parallel()
	m := newTestMachine(t)
	m.reopen()
	grant := m.addReplacement(0, newShellSpec(eraseMarkerScript+": >ready; exec sleep 600"))
	m.Launch(grant)
	m.waitForLastPhase(grant, region.PhaseRunning)
	content, err := os.ReadFile(filepath.Join(m.buildPaths(grant.Instance).dataDirectory, "pid"))
	requireSuccess(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	requireSuccess(t, err)
	defer func() { requireSuccess(t, unix.Kill(pid, unix.SIGKILL)) }()
	m.loseSavedState()
	testsupport.ExpectKnownIssue(t, len(m.reopen()) == 0, "the inventory omits a live replacement")
}
