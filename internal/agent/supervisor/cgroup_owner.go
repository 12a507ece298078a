package supervisor

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
)

// findCgroupOwner finds a unit, or a pod in the host's network namespace. Their processes do not descend from the agent.
func (s *Supervisor) findCgroupOwner(records []record, findPath func() string) region.Grant {
	isInUnit := func(unit string) bool { return slices.Contains(strings.Split(findPath(), "/"), unit) }
	for _, r := range records {
		if pod := string(r.Caller.Cgroup); pod != "" && isInUnit(filepath.Base(pod)) || slices.ContainsFunc(s.getAttempt(r).listNamedUnits(), isInUnit) {
			return r.getGrant()
		}
	}
	return region.Grant{}
}

// findCgroupPath returns the directory of a cgroup of version 2, or "". The ID is its file handle, which needs CAP_DAC_READ_SEARCH.
func findCgroupPath(id uint64) string {
	const kernfsHandleType = 0xfe // FILEID_KERNFS
	root, err := os.Open(getCgroupRoot())
	if err != nil {
		return ""
	}
	defer root.Close()
	directory, err := unix.OpenByHandleAt(int(root.Fd()), unix.NewFileHandle(kernfsHandleType, binary.NativeEndian.AppendUint64(nil, id)), unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return ""
	}
	defer unix.Close(directory)
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", directory)) // the descriptor is open
	return path
}

// getCgroupRoot returns the mount point of the cgroups of version 2, or "".
var getCgroupRoot = sync.OnceValue(func() string {
	mounts, _ := procfs.GetMounts() // without them, no cgroup is found
	if index := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool { return mount.FSType == "cgroup2" }); index >= 0 {
		return mounts[index].MountPoint
	}
	return ""
})

// getOwnCgroupID returns that of the cgroup of version 2 which the agent shares with its commands, or 0.
var getOwnCgroupID = sync.OnceValue(func() uint64 {
	cgroups, _ := os.ReadFile("/proc/self/cgroup") // without it, the result is that of the root
	_, path, _ := strings.Cut("\n"+string(cgroups), "\n0::")
	var status unix.Stat_t
	_ = unix.Stat(getCgroupRoot()+strings.TrimSpace(path), &status) // the inode stays 0
	return status.Ino
})
