package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/drill/fake"
	"lumen.example/lumen.git/internal/server/webpage/browsertest"
	"lumen.example/lumen.git/internal/testsupport"
)

// listDrillProcesses returns the live processes whose environment names temporaryDirectory.
func listDrillProcesses(t *testing.T, temporaryDirectory string) procfs.Procs {
	processes, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		environment, _ := process.Environ()
		return !strings.Contains(strings.Join(environment, "\n"), temporaryDirectory)
	})
}

// startKeptDrill runs lumen drill --keep on 1 ledger node, 2 machines and 2 instances, until it has
// printed its instructions.
func startKeptDrill(t *testing.T, temporaryDirectory string, flags ...string) (command *exec.Cmd, stdout, stderr string) {
	testsupport.SkipIfShort(t)
	directory, block := t.TempDir(), testsupport.NewLoopbackBlock(t)
	region := strings.NewReplacer("127.0.1.1", block.GetAddress(9).String(), "127.1.0.1", block.GetAddress(1).String(), "127.1.0.2", block.GetAddress(2).String()).
		Replace(drilltest.FormatRegion(1, 2, 10, `- {name: app, start_estimate: 10ms, command: [sh, -c, "sleep 600 & wait"], machines: [m1, m2]}`))
	createFile := func(name, content string) *os.File {
		file, err := os.Create(filepath.Join(directory, name))
		if err == nil {
			_, err = file.WriteString(content)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
		return file
	}
	readFile := func(name string) string {
		content, _ := os.ReadFile(filepath.Join(directory, name))
		return string(content)
	}
	command = exec.CommandContext(t.Context(), "lumen", append([]string{"drill", createFile("region.yaml", region).Name(), "--keep"}, flags...)...)
	command.Env, command.SysProcAttr = append(os.Environ(), "TMPDIR="+temporaryDirectory), &syscall.SysProcAttr{Setpgid: true}
	command.Stdout, command.Stderr = createFile("stdout", ""), createFile("stderr", "")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Wait()
		t.Log(readFile("stderr"))
	})
	testsupport.WaitUntil(t, drilltest.Timeout, func() bool { return strings.HasSuffix(readFile("stderr"), " &\n") })
	return command, readFile("stdout"), readFile("stderr")
}

func TestDrillLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		services           string
		signal             syscall.Signal
		expectedExitStatus int
	}{{"fake", syscall.SIGKILL, -1}, {"real", syscall.SIGKILL, -1}, {"real", syscall.SIGINT, cmdline.ExitSuccess}} {
		t.Run(fmt.Sprintf("%s %v", test.services, test.signal), func(t *testing.T) {
			t.Parallel()
			temporaryDirectory := t.TempDir()
			command, _, _ := startKeptDrill(t, temporaryDirectory, "--services", test.services)
			if count := len(listDrillProcesses(t, temporaryDirectory)); count < 7 {
				t.Errorf("found %d processes, expected the drill, its cleaner, 1 ledger node, 2 agents and 2 instances", count)
			}
			if err := syscall.Kill(-command.Process.Pid, test.signal); err != nil {
				t.Fatal(err)
			}
			if err := command.Wait(); command.ProcessState.ExitCode() != test.expectedExitStatus {
				t.Errorf("Wait() = %v, expected exit status %d", err, test.expectedExitStatus)
			}
			testsupport.WaitUntil(t, drilltest.Timeout, func() bool { return len(listDrillProcesses(t, temporaryDirectory)) == 0 })
			if entries, err := os.ReadDir(temporaryDirectory); len(entries) > 0 || err != nil {
				t.Errorf("temporary directory = %v, %v; expected it to be empty", entries, err)
			}
		})
	}
}

func TestDrillKeepPrintsWorkingCommands(t *testing.T) {
	t.Parallel()
	temporaryDirectory, outputDirectory := t.TempDir(), t.TempDir()
	historyPath, tracePath := filepath.Join(outputDirectory, "history"), filepath.Join(outputDirectory, "trace.csv")
	command, stdout, stderr := startKeptDrill(t, temporaryDirectory, "--json", "--dir", outputDirectory, "--history", historyPath, "--trace", tracePath)
	var result map[string]any
	if err := json.Unmarshal([]byte(stdout), &result); err != nil || result["instances_ready"] != 2.0 || result["violations"] != 0.0 {
		t.Errorf("standard output = %s, %v; expected 2 ready instances and 0 violations", stdout, err)
	}
	runPrintedCommand := func(pattern string) error {
		return exec.Command("sh", "-c", "export TMPDIR=$0\n"+regexp.MustCompile(pattern).FindString(stderr), temporaryDirectory).Run()
	}
	for _, step := range []struct {
		pattern         string
		expectedLeading bool
	}{{`kill -9 .*`, false}, {`.* &`, true}} {
		if err := runPrintedCommand(step.pattern); err != nil {
			t.Fatal(err)
		}
		testsupport.WaitUntil(t, drilltest.Timeout, func() bool { return (runPrintedCommand(`.* status .*`) == nil) == step.expectedLeading })
	}
	if err := command.Process.Signal(syscall.SIGTERM); err != nil || command.Wait() != nil {
		t.Fatalf("after SIGTERM: %v, %v; expected exit status 0", err, command.ProcessState)
	}
	testsupport.WaitUntil(t, drilltest.Timeout, func() bool { return len(listDrillProcesses(t, temporaryDirectory)) == 0 })

	manifestPath := command.Args[2]
	if output, err := os.ReadFile(filepath.Join(filepath.Dir(manifestPath), "stderr")); !regexp.MustCompile(`was kept:\nviolations +0 `).Match(output) {
		t.Errorf("standard error = %s, %v; expected a final count of 0 violations", output, err)
	}
	for _, recordPath := range []string{historyPath, tracePath} {
		if output, err := exec.Command("lumen", "verify", manifestPath, recordPath).CombinedOutput(); err != nil {
			t.Errorf("lumen verify %s: %v\n%s", recordPath, err, output)
		}
	}
	if output, _ := exec.Command("lumen", "drill", manifestPath, "--dir", outputDirectory).CombinedOutput(); !strings.Contains(string(output), "never overwrites") {
		t.Errorf("a second drill in one --dir printed %q, expected a refusal", output)
	}
}

func TestFakeTakesOverBeforeLargePackagesInitialize(t *testing.T) {
	arguments := fake.Command{}.BuildArguments("lumen")
	command := exec.Command(arguments[0], arguments[1:]...)
	environment := fake.BuildEnvironment(t.TempDir(), false)
	environment["GODEBUG"] += ",inittrace=1"
	for name, value := range environment {
		command.Env = append(command.Env, name+"="+value)
	}
	output, _ := command.CombinedOutput()
	if text := string(output); !strings.Contains(text, "open the drill's pipe") || !strings.Contains(text, "init syscall ") || strings.Contains(text, "init os ") {
		t.Errorf("a fake without a drill printed:\n%s\nexpected it to fail after package syscall and before package os is initialized", text)
	}
}

func TestE6KeptDrillUpdatesItsReport(t *testing.T) {
	t.Parallel()
	page, outputDirectory := browsertest.NewPage(t), t.TempDir()
	reportPath := filepath.Join(outputDirectory, "report.html")
	command, _, _ := startKeptDrill(t, t.TempDir(), "--dir", outputDirectory, "--report", reportPath)
	if output, err := exec.Command("lumen", "pause", "--reason", "after the result", "--config", filepath.Join(outputDirectory, "operator.yaml")).CombinedOutput(); err != nil {
		t.Fatalf("lumen pause: %v\n%s", err, output)
	}
	if err := syscall.Kill(-command.Process.Pid, syscall.SIGINT); err != nil || command.Wait() != nil {
		t.Fatalf("after SIGINT: %v, %v; expected exit status 0", err, command.ProcessState)
	}
	page.Open("file://" + reportPath)
	if text := page.GetText("#actions"); !strings.Contains(text, "after the result") {
		t.Errorf("the actions read %q, expected the pause", text)
	}
}
