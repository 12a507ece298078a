package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/version"
	"lumen.example/lumen.git/internal/consensus/storage"
	"lumen.example/lumen.git/internal/network/pki"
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

// storageCheckTimeout is below that of a call to an agent.
const storageCheckTimeout = 2 * time.Second

// storageChecks has one check in progress for each path, so that a disk that hangs blocks only one thread.
var storageChecks singleflight.Group

// ReportHost returns the part of a report that ledger nodes and agents share.
func (d *Directory) ReportHost() client.HostReport {
	report := client.HostReport{Name: d.Config.Identity.Name, Version: version.Get()}
	select {
	case result := <-storageChecks.DoChan(d.Path, func() (any, error) { return nil, d.checkStorage() }):
		if result.Err != nil {
			report.StorageProblem = result.Err.Error()
		}
	case <-time.After(storageCheckTimeout):
		report.StorageProblem = fmt.Sprintf("a write to %s has not finished within %v", d.Path, storageCheckTimeout)
	}
	return report
}

// checkStorage opens the directory as a daemon's start does, and writes to each of its file systems.
func (d *Directory) checkStorage() error {
	if _, err := Open(d.Path); err != nil {
		return fmt.Errorf("the next start would fail: %w", err)
	}
	if d.Config.Identity.Role == pki.RoleLedger {
		for _, path := range []string{filepath.Join(d.Path, PlanFile), filepath.Join(d.Path, LaunchFile), storage.GetStorePath(d.GetRaftDirectory())} {
			if _, err := os.Stat(path); err != nil {
				return fmt.Errorf("the next start needs a missing file: %w", err)
			}
		}
	}
	// A subdirectory may be a mount point or a symbolic link.
	for _, path := range []string{d.Path, d.GetRaftDirectory(), d.GetWitnessDirectory()} {
		var statistics unix.Statfs_t
		if unix.Statfs(path, &statistics) != nil {
			continue
		}
		if problem := describeStorageProblem(path, &statistics); problem != "" {
			return errors.New(problem)
		}
		if err := checkWrite(path); err != nil {
			return fmt.Errorf("cannot write to %s: %w", path, err)
		}
	}
	return nil
}

// checkWrite uses a file without a name, which no crash leaves behind.
func checkWrite(directory string) error {
	file, err := os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, fileMode)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write([]byte{0})
	return cmp.Or(err, file.Sync())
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
