package supervisor

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Sandbox is the mount of a pod's network namespace. The container runtime removes it when it releases the pod's address,
// so it identifies a pod without a PodCgroup, such as one that the policy of the third release has admitted. The zero value means unknown.
type Sandbox struct {
	Path  string `json:"path"`
	Inode uint64 `json:"inode"`
}

// FindSandbox returns the zero value unless the network namespace with inode is mounted where the agent can see it.
func FindSandbox(inode uint64) Sandbox {
	mountTable, _ := os.ReadFile("/proc/self/mountinfo") // without it, the sandbox is unknown
	return selectSandbox(string(mountTable), inode)
}

// selectSandbox takes the shortest path. A longer one is a copy below a mount of the host's files, which may end before the pod.
func selectSandbox(mountTable string, inode uint64) (selected Sandbox) {
	const rootField, pathField = 3, 4
	root := fmt.Sprintf("net:[%d]", inode)
	for line := range strings.Lines(mountTable) {
		if fields := strings.Fields(line); len(fields) > pathField && fields[rootField] == root {
			if candidate := (Sandbox{fields[pathField], inode}); (selected.Path == "" || len(candidate.Path) < len(selected.Path)) && !candidate.isRemoved() {
				selected = candidate
			}
		}
	}
	return selected
}

// isRemoved is false if it cannot tell.
func (s Sandbox) isRemoved() bool {
	var status unix.Stat_t
	err := unix.Stat(s.Path, &status)
	return s.Path != "" && (errors.Is(err, unix.ENOENT) || err == nil && status.Ino != s.Inode)
}
