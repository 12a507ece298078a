package supervisor

import (
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/manifest/input"
)

// listListenerCgroups returns the cgroup paths of the processes that hold one of listeners. It reads the descriptors of every process.
func listListenerCgroups(listeners []probe.SocketInode) (paths []string) {
	processes, _ := procfs.AllProcs() // an unreadable process leaves its listener unattributed
	for _, process := range processes {
		if probe.HoldsSocket(process.PID, listeners) {
			cgroups, _ := process.Cgroups()
			for _, cgroup := range cgroups {
				paths = append(paths, cgroup.Path)
			}
		}
	}
	return paths
}

// isUnitCgroup reports whether path is within the systemd unit after which an import names the instance's service.
func (s *Spec) isUnitCgroup(path string) bool {
	return s.isExternal() && slices.ContainsFunc(strings.Split(path, "/"), func(element string) bool {
		name, isService := strings.CutSuffix(element, ".service")
		return isService && strings.EqualFold(input.ConvertName(name), s.ServiceName)
	})
}
