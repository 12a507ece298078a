package supervisor

import (
	"context"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const agentUnit = "lumen-agent.service"

var serviceElementPattern = regexp.MustCompile(`[^/\n]+\.service\b`)

// listListenerCgroups returns the cgroup paths of the processes that hold one of listeners. It reads the descriptors of every process.
func listListenerCgroups(listeners []probe.SocketInode) []string {
	return listCgroups(func(pid int) bool { return probe.HoldsSocket(pid, listeners) })
}

func listCgroups(isSelected func(pid int) bool) (paths []string) {
	processes, _ := procfs.AllProcs() // an unreadable process leaves its listener unattributed
	for _, process := range processes {
		if isSelected(process.PID) {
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

// findListenerUnits returns the units that listen on the ports of an external instance whose commands name none.
// If there are none, it returns the running unit with the name of the service.
func (a *attempt) findListenerUnits() []string {
	if a.spec.Type != manifest.TypeExternal || len(a.listNamedUnits()) > 0 || len(a.listEngineUnits()) > 0 {
		return nil
	}
	if units := a.supervisor.findUnits(a.supervisor.ctx, a.listEndpoints()); len(units) > 0 || !isSystemdRunning() {
		return units
	}
	paths := listCgroups(func(int) bool { return true })
	return selectForeignUnits(slices.DeleteFunc(paths, func(path string) bool { return !a.spec.isUnitCgroup(path) }), readOwnCgroups())
}

func findEndpointUnits(ctx context.Context, endpoints []netip.AddrPort) []string {
	if !isSystemdRunning() {
		return nil
	}
	var listeners []probe.SocketInode
	for _, endpoint := range endpoints {
		found := probe.ListListeners(ctx, endpoint)
		if len(found) == 0 {
			found = probe.ListUDPListeners(endpoint)
		}
		listeners = append(listeners, found...)
	}
	if len(listeners) == 0 {
		return nil
	}
	return selectForeignUnits(listListenerCgroups(listeners), readOwnCgroups())
}

func readOwnCgroups() string {
	content, _ := os.ReadFile("/proc/self/cgroup") // systemd needs cgroups
	return string(content)
}

// selectForeignUnits returns the outermost service of each cgroup path. It omits this process's and the agent's,
// which hold the daemons that a command has forked.
func selectForeignUnits(paths []string, ownCgroups string) (units []string) {
	for _, path := range paths {
		unit := serviceElementPattern.FindString(path)
		if unit != "" && unit != agentUnit && unit != serviceElementPattern.FindString(ownCgroups) && !slices.Contains(units, unit) {
			units = append(units, unit)
		}
	}
	return units
}

// excludeNamedUnits leaves a unit to the instance that names it. It may be a proxy that depends on the instance for which it listens.
func excludeNamedUnits(attempts []*attempt) {
	var named []string
	for _, a := range attempts {
		named = append(named, a.listNamedUnits()...)
	}
	for _, a := range attempts {
		a.listenerUnits = slices.DeleteFunc(a.listenerUnits, func(unit string) bool { return slices.Contains(named, unit) })
	}
}
