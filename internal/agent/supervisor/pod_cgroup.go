package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"lumen.example/lumen.git/internal/agent/probe"
)

const cgroupMountPoint = "/sys/fs/cgroup"

var errPodEmpty = errors.New("its pod has no process, so another program answers its probe")

// PodCgroup is the directory of a pod's cgroup. The kubelet creates it before the first container, and removes it after the last.
type PodCgroup string

// FindPodCgroup takes a UID without the special characters of a glob. hasPodCgroups is false if the kubelet gives no pod a cgroup.
func FindPodCgroup(uid string) (_ PodCgroup, hasPodCgroups bool) {
	if _, err := os.Stat(filepath.Join(cgroupMountPoint, "cgroup.controllers")); err != nil {
		return findPodCgroup(filepath.Join(cgroupMountPoint, "cpu"), uid) // version 1
	}
	return findPodCgroup(cgroupMountPoint, uid)
}

// findPodCgroup knows [ROOT/]kubepods/[QOS/]podUID. The systemd driver adds prefixes and a suffix to each name, and writes "_" for "-".
func findPodCgroup(hierarchy, uid string) (_ PodCgroup, hasPodCgroups bool) {
	name := "*pod" + strings.ReplaceAll(uid, "-", "?") + "*"
	for _, parentPattern := range []string{"kubepods*", "*/*kubepods", "*/*kubepods.slice"} {
		parents, _ := filepath.Glob(filepath.Join(hierarchy, parentPattern)) // the patterns are valid
		for _, parent := range parents {
			hasPodCgroups = true
			for _, qosPattern := range []string{"", "*burstable*", "*besteffort*"} {
				if paths, _ := filepath.Glob(filepath.Join(parent, qosPattern, name)); len(paths) > 0 {
					return PodCgroup(paths[0]), true
				}
			}
		}
	}
	return "", hasPodCgroups
}

// listProcesses includes those of the containers. It omits a cgroup that is removed meanwhile.
func (c PodCgroup) listProcesses() (pids []int) {
	_ = filepath.WalkDir(string(c), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			content, _ := os.ReadFile(filepath.Join(path, "cgroup.procs"))
			for field := range strings.FieldsSeq(string(content)) {
				pid, _ := strconv.Atoi(field) // the kernel has formatted it
				pids = append(pids, pid)
			}
		}
		return nil
	})
	return pids
}

// checkPodListeners fails if a pod has no process, or if it has the host's network and only another program listens on one of its ports.
func (g *portGuard) checkPodListeners(ctx context.Context, a *attempt) error {
	pids := a.record.Caller.Cgroup.listProcesses()
	if len(pids) == 0 {
		return errPodEmpty
	}
	if g.podSockets == nil {
		g.podSockets, g.isHostNetwork = map[netip.AddrPort]probe.HeldSocket{}, a.supervisor.isHostAddress(a.record.Caller.Address)
	}
	for _, endpoint := range a.listEndpoints() {
		isLocal := endpoint.Addr() == a.getEndpoint().Addr() || endpoint.Addr().IsLoopback()
		if !g.isHostNetwork || !isLocal || g.podSockets[endpoint].IsOpen() {
			continue
		}
		listeners := probe.ListListeners(ctx, endpoint)
		socket, err := probe.FindHeldSocket(pids, listeners)
		// An agent without root cannot read the descriptors. The pod's own port may be closed while that of its probe is open.
		if g.podSockets[endpoint] = socket; socket.Inode == 0 && len(listeners) > 0 && err == nil {
			return fmt.Errorf("a process outside its pod listens on %s", endpoint)
		}
	}
	return nil
}
