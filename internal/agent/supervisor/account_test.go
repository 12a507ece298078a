package supervisor

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// newUserMachine runs spec as nobody, inside a private agent directory that holds a readable key.pem.
func newUserMachine(t *testing.T, spec Spec) *testMachine {
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	t.Parallel()
	spec.User = cmp.Or(spec.User, "nobody")
	m := newTestMachine(t, spec)
	m.settings.AgentDirectory, m.settings.Directory = m.settings.Directory, filepath.Join(m.settings.Directory, "instances")
	requireSuccess(t, PermitSearch(filepath.Dir(m.settings.AgentDirectory)))
	requireSuccess(t, os.Chmod(m.settings.AgentDirectory, directoryMode))
	requireSuccess(t, os.WriteFile(filepath.Join(m.settings.AgentDirectory, "key.pem"), nil, 0o644))
	m.reopen()
	return m
}

func TestUserGetsItsIdentityAndDataButNoAgentFile(t *testing.T) {
	spec := newShellSpec(`cd "$LUMEN_DATA_DIRECTORY" && echo >>earlier && echo >/dev/stdout || exit
		for path in ../../../../key.pem ../../../.. ../../../state/0.record; do [ -r $path ] && exit; done
		echo "$(id) $USER $OLDPWD" >identity; touch ready; exec sleep 600`)
	spec.WorkingDirectory, spec.Probe.Command = "/usr", []string{"test", "-O", "${LUMEN_DATA_DIRECTORY}/ready"}
	m := newUserMachine(t, spec)
	m.createFile("earlier")
	requireSuccess(t, os.Symlink(filepath.Join(m.settings.AgentDirectory, "key.pem"), m.getDataPath("link")))
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseRunning)
	identity, err := exec.Command("id", "nobody").Output()
	requireSuccess(t, err)
	if actual, expected := m.readFile("identity"), strings.TrimSpace(string(identity))+" nobody /usr"; actual != expected {
		t.Errorf("identity = %q, expected %q", actual, expected)
	}

	m.reopenExpecting(region.PhaseRunning)
	m.closeSupervisor()
	stateLoss.apply(t, m.settings.Identity, m.settings.Directory)
	m.reopenExpecting(region.PhaseAdopted)
	m.expectPhases(region.PhaseRunning)
}

func TestOneshotOfAnotherUserSavesItsSuccess(t *testing.T) {
	spec := newShellSpec(`[ ! -e /proc/self/fd/3 ] || exit; echo $PPID >wrapper; until [ -e finish ]; do sleep 0.01; done`)
	spec.Type = manifest.TypeOneshot
	m := newUserMachine(t, spec)
	m.Launch(firstGrant)
	wrapper := m.openPIDFile("wrapper")
	m.closeSupervisor()
	m.createFile("finish")
	<-wrapper.exited
	if m.reopenExpecting(region.PhaseCompleted, region.PhaseStarting) == region.PhaseStarting { // The wrapper is still a zombie.
		m.expectPhases(region.PhaseCompleted)
	}
}

func TestStopCommandRunsAsUser(t *testing.T) {
	spec := newShellSpec("exit 1")
	spec.Type, spec.StopCommand = manifest.TypeExternal, []string{"sh", "-c", "id -un >name"}
	m := newUserMachine(t, spec)
	m.Launch(firstGrant)
	if actual := m.readFile("name"); actual != "nobody" {
		t.Errorf("stop_command ran as %q, expected nobody", actual)
	}
}

func TestLaunchNamesDirectoryThatUserCannotEnter(t *testing.T) {
	m := newUserMachine(t, newShellSpec("true"))
	closed := filepath.Dir(m.settings.AgentDirectory)
	requireSuccess(t, os.Chmod(closed, directoryMode))
	if m.CheckLaunches()[0] == nil {
		t.Error("CheckLaunches() found no problem")
	}
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseExited)
	if actual := m.GetDiagnosis(0).LastExit; !strings.Contains(actual, "cannot enter "+closed+";") {
		t.Errorf("LastExit = %q, expected it to name %s", actual, closed)
	}
}

func TestCheckLaunchesResolvesUserAndWorkingDirectory(t *testing.T) {
	for expected, launch := range map[string]manifest.Launch{
		"unknown user absent":                  {User: "absent"},
		"unknown group absent":                 {User: "54321:absent"},
		"working_directory names no directory": {WorkingDirectory: "absent"},
	} {
		launch.Command = []string{"true"}
		m := newTestMachine(t, Spec{Launch: launch})
		m.reopen()
		if err := m.CheckLaunches()[0]; err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("CheckLaunches() = %v, expected %q", err, expected)
		}
	}
}

func TestD11DeclaredGroupReplacesTheUsersOwn(t *testing.T) {
	spec := newShellSpec("id -Gn >groups")
	spec.User = "nobody:daemon"
	m := newUserMachine(t, spec)
	m.Launch(firstGrant)
	if actual := m.readFile("groups"); actual != "daemon" {
		t.Errorf("groups of nobody:daemon = %q, expected daemon alone", actual)
	}
}

func TestProbeOfOtherUserCanOpenItsOutput(t *testing.T) {
	spec := newShellSpec("exec sleep 600")
	spec.Probe.Command = []string{"sh", "-c", "echo >/dev/stderr"}
	m := newUserMachine(t, spec)
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseRunning)
}
