package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/consensus/storage"
	"lumen.example/lumen.git/internal/network/pki"
)

func TestStorageProblemNamesItsCause(t *testing.T) {
	for expected, statistics := range map[string]unix.Statfs_t{
		"":                                  {Type: unix.EXT4_SUPER_MAGIC, Bsize: 4096, Bavail: 1 << 16},
		"/d is on NFS, not on a local disk": {Type: unix.NFS_SUPER_MAGIC, Bsize: 4096, Bavail: 1 << 20},
		"/d is on a read-only file system":  {Type: unix.EXT4_SUPER_MAGIC, Flags: unix.ST_RDONLY},
		"/d has 4 MiB free, below 256 MiB":  {Type: unix.XFS_SUPER_MAGIC, Bsize: 4096, Bavail: 1024},
	} {
		if actual := describeStorageProblem("/d", &statistics); actual != expected {
			t.Errorf("describeStorageProblem(%+v) = %q, expected %q", statistics, actual, expected)
		}
	}
}

func TestReportNamesADirectoryThatCannotStart(t *testing.T) {
	for _, name := range []string{pki.KeyFile, RaftDirectory, PlanFile, LaunchFile, storage.GetStorePath(RaftDirectory)} {
		declared, _ := loadRegion(t)
		directory, err := Open(createCluster(t).GetNodeDirectory(declared.Orchestrator.Nodes[0].Name))
		requireNoError(t, err)
		requireNoError(t, os.RemoveAll(filepath.Join(directory.Path, name)))
		if problem := directory.ReportHost().StorageProblem; !strings.Contains(problem, name) {
			t.Errorf("without %s, the problem is %q", name, problem)
		}
	}
}

func TestReportNamesAStorageCheckThatHangs(t *testing.T) {
	directory := &Directory{Path: t.TempDir()}
	path := filepath.Join(directory.Path, ClusterFile)
	if err := unix.Mkfifo(path, fileMode); err != nil { // opening it blocks, as on a disk that hangs
		t.Fatal(err)
	}
	if problem := directory.ReportHost().StorageProblem; !strings.Contains(problem, "has not finished") {
		t.Errorf("the problem is %q, expected a timeout", problem)
	}
	if err := os.WriteFile(path, nil, fileMode); err != nil {
		t.Fatal(err)
	}
}
