package prepare

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func readFile(pattern ...string) string {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	content, _ := os.ReadFile(strings.Join(paths, ""))
	return string(content)
}

// createCrashedCluster returns the directory that stands for /srv/example.
func createCrashedCluster(t *testing.T) string {
	if _, err := exec.LookPath("pg_isready"); err != nil || os.Getuid() != 0 || testing.Short() {
		t.Skip("needs root and Debian's postgresql, which .ci/run installs, and is slow")
	}
	directory := t.TempDir()
	for _, path := range []string{directory, filepath.Dir(directory)} {
		if err := os.Chmod(path, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	if output, err := exec.CommandContext(t.Context(), "./create-crashed-cluster.sh", directory, "300000").CombinedOutput(); err != nil {
		t.Fatalf("create-crashed-cluster.sh: %v\n%s", err, output)
	}
	return directory
}

func TestPostgresKeepsItsRows(t *testing.T) {
	directory := createCrashedCluster(t)
	// The chain ends when the test says so. The first replay is slow enough to be interrupted.
	manifest := strings.NewReplacer(
		"/srv/example", directory, "{running: 15s}", "{exec: [test, -e, "+directory+"/release]}",
		"exec postgres --single", `exec postgres --single $(test -e "$PGDATA/../cut" || echo -B 16)`,
	).Replace(readFile("region.yaml"))
	config := drilltest.LoadConfig(t, map[string]string{"region.yaml": manifest})
	config.Services, config.EmptyLedger = child.RealServices, true
	cluster := drilltest.Start(t, config)
	readLog := func() string {
		return readFile(cluster.GetLayout().GetMachineDirectory("m1"), "instances", "instances", "postgres-*", "output.log")
	}
	createFile := func(name string) {
		if err := os.WriteFile(filepath.Join(directory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}

	cluster.WaitUntil(func() bool { return strings.Contains(readLog(), "redo starts") })
	restorePower := cluster.BeginMachineFault(scenario.PowerCut, "m1")
	if log := readLog(); strings.Contains(log, "redo done") {
		t.Fatalf("the replay ended before the power cut:\n%s", log)
	}
	createFile("cut")
	// A real power cut leaves no zombie, which PostgreSQL would take for the live owner of its lock file.
	// Single-user mode writes its PID negated.
	pid, _, _ := strings.Cut(strings.TrimPrefix(readFile(directory, "cluster", "postmaster.pid"), "-"), "\n")
	cluster.WaitUntil(func() bool { return readFile("/proc", pid, "stat") == "" })
	restorePower()
	cluster.WaitForEvent("postgres/0", history.PreparationExit, 2)
	cluster.WaitForEvent("assets/0", history.PreparationExit, 1)
	prepared := readLog()
	if asset := readFile(cluster.GetLayout().GetMachineDirectory("m2"), "instances", "instances", "assets-*", "data", "assets", "asset"); asset != "an asset\n" {
		t.Errorf("the unpacked asset is %q before the start", asset)
	}
	createFile("release")
	cluster.ExpectRecovery() // row-check has one attempt
	if started := strings.TrimPrefix(readLog(), prepared); !strings.Contains(readLog(), "redo done") || strings.Contains(started, "redo starts") {
		t.Errorf("expected the replay in the preparation alone, which wrote:\n%s\nThe start wrote:\n%s", prepared, started)
	}
}
