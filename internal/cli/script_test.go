package cli

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/cli/daemon"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"lumen":  func() { os.Exit(Run(os.Args[1:])) },
		"lumend": func() { os.Exit(daemon.Run(os.Args[1:])) },
	})
}

// TestScripts runs each file of testdata/script, with lumen as a real process. $EXAMPLES is the
// repository's examples directory.
func TestScripts(t *testing.T) {
	examplesDirectory, err := filepath.Abs("../../examples")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Dir: "testdata/script",
		Setup: func(env *testscript.Env) error {
			env.Setenv("EXAMPLES", examplesDirectory)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"expect-exit": expectExit},
	})
}

// expectExit implements "expect-exit STATUS PROGRAM ARGUMENT...", since "! exec" cannot tell
// findings from invalid input.
func expectExit(script *testscript.TestScript, negated bool, arguments []string) {
	if negated || len(arguments) < 2 {
		script.Fatalf("usage: expect-exit STATUS PROGRAM ARGUMENT...")
	}
	actual := cmdline.ExitSuccess
	err := script.Exec(arguments[1], arguments[2:]...)
	if exitError, exited := errors.AsType[*exec.ExitError](err); exited {
		actual = exitError.ExitCode()
	} else {
		script.Check(err)
	}
	if strconv.Itoa(actual) != arguments[0] {
		script.Fatalf("exit status = %d, expected %s", actual, arguments[0])
	}
}
