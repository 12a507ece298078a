package datadir

import (
	"testing"

	"golang.org/x/sys/unix"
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
