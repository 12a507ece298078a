package supervisor

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
)

func TestReadStatAgreesWithProcfs(t *testing.T) {
	t.Parallel()
	sleep, err := exec.LookPath("sleep")
	requireSuccess(t, err)
	program := filepath.Join(t.TempDir(), "a) Z 1 (b")
	requireSuccess(t, os.Symlink(sleep, program))
	child := exec.CommandContext(t.Context(), program, "600")
	child.Args[0] = "sleep"
	requireSuccess(t, child.Start())
	pid := child.Process.Pid
	entry, err := procfs.NewProc(pid)
	requireSuccess(t, err)
	waitUntil(t, "the same fields of a sleeping process", func() bool {
		actual, _ := readStat(pid)
		expected, _ := entry.Stat()
		return actual == processStat{pid, os.Getpid(), expected.Session, "S", uint64(expected.Flags), expected.Starttime}
	})
	_, _ = child.Process.Kill(), child.Wait()
	if _, err := readStat(pid); !isGone(err) {
		t.Errorf("readStat of a reaped process = %v, expected ENOENT", err)
	}
}
