package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// setupScript commits the working tree to a new repository, and creates a module that will use the client.
const setupScript = `
git config --global protocol.allow never
git config --global protocol.file.allow always
git config --global user.name test
git config --global user.email test@example.com
git init --quiet --bare origin.git
git --git-dir="$HOME/origin.git" --work-tree="$SOURCE_DIRECTORY" add --all
git --git-dir="$HOME/origin.git" --work-tree="$SOURCE_DIRECTORY" commit --quiet --message=test
mkdir program && cd program && go mod init program
`

// The test runs the documented commands, with a local repository as the git URL. Dependencies come from this
// host's module cache, and "go install -n" resolves every package without compiling it.
func TestGoFetchesTheModuleFromAGitURL(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil || testing.Short() {
		t.Skip("needs git, and unpacks every dependency")
	}
	_, section, _ := strings.Cut(readFiles(t, "docs/install.md"), "\n## With the go command\n")
	section, _, _ = strings.Cut(section, "\n## ")
	commands := strings.Join(listMatches(regexp.MustCompile("(?s)```sh\n(.*?)```"), section), "")
	commands = strings.NewReplacer("https://git.example.com/lumen.git", `"file://$HOME/origin.git"`, "go install", "go install -n").Replace(commands)

	sourceDirectory, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	home := t.TempDir()
	command := exec.CommandContext(t.Context(), "sh", "-ec", setupScript+commands+"go list -f 'resolved {{.Name}}' -deps lumen.example/lumen.git/client")
	command.Dir = home
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + home, "SOURCE_DIRECTORY=" + sourceDirectory, "GIT_CONFIG_NOSYSTEM=1",
		"GOPROXY=file://" + runGo(t, "env", "GOMODCACHE") + "/cache/download", "GOSUMDB=off", "GOTOOLCHAIN=local",
		"GOFLAGS=-modcacherw",           // lets t.TempDir remove the module cache
		"XDG_CONFIG_HOME=" + os.DevNull, // keeps Go's telemetry process from writing to home after the test
		"CGO_ENABLED=0",
	}
	output, err := command.CombinedOutput()
	for _, expected := range []string{home + "/go/bin/lumen\n", "go: added lumen.example/lumen.git v", "resolved client\n"} {
		if err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("the commands of docs/install.md returned %v; expected %q in their output, which ends:\n%s", err, expected, output[max(0, len(output)-2000):])
		}
	}
}
