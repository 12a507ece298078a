package datadir

import (
	"fmt"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/version"
)

// minFreeBytes leaves room for a new plan, and for the log and snapshots of a full-size recovery.
const minFreeBytes = 256 << 20

// unsuitableFileSystems need a service or a network at boot, or lose their content with the power.
var unsuitableFileSystems = map[int64]string{
	unix.NFS_SUPER_MAGIC: "NFS", unix.SMB_SUPER_MAGIC: "SMB", unix.SMB2_SUPER_MAGIC: "SMB", unix.CIFS_SUPER_MAGIC: "CIFS",
	unix.CEPH_SUPER_MAGIC: "CephFS", unix.AFS_FS_MAGIC: "AFS", unix.AFS_SUPER_MAGIC: "AFS", unix.CODA_SUPER_MAGIC: "Coda",
	unix.V9FS_MAGIC: "9P", unix.OCFS2_SUPER_MAGIC: "OCFS2", 0x01161970: "GFS2", 0x0bd00bd0: "Lustre", 0x47504653: "GPFS",
	unix.FUSE_SUPER_MAGIC: "FUSE", unix.TMPFS_MAGIC: "tmpfs", unix.RAMFS_MAGIC: "ramfs",
}

// ReportHost returns the part of a report that ledger nodes and agents share.
func (d *Directory) ReportHost() client.HostReport {
	report := client.HostReport{Name: d.Config.Identity.Name, Version: version.Get()}
	// A subdirectory may be a mount point or a symbolic link.
	for _, path := range []string{d.Path, d.GetRaftDirectory(), d.GetWitnessDirectory()} {
		var statistics unix.Statfs_t
		if unix.Statfs(path, &statistics) == nil && report.StorageProblem == "" {
			report.StorageProblem = describeStorageProblem(path, &statistics)
		}
	}
	return report
}

func describeStorageProblem(path string, statistics *unix.Statfs_t) string {
	if name, isUnsuitable := unsuitableFileSystems[statistics.Type]; isUnsuitable {
		return fmt.Sprintf("%s is on %s, not on a local disk", path, name)
	}
	if statistics.Flags&unix.ST_RDONLY != 0 {
		return path + " is on a read-only file system"
	}
	if freeBytes := statistics.Bavail * uint64(statistics.Bsize); freeBytes < minFreeBytes {
		return fmt.Sprintf("%s has %d MiB free, below %d MiB", path, freeBytes>>20, minFreeBytes>>20)
	}
	return ""
}
