package systemd

import (
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
)

const waitDropIn = "/usr/share/lumen/lumen-wait.conf"

// stopBarrierPrefix begins the name of the target that waitDropIn pulls in. It orders only the host's shutdown.
const stopBarrierPrefix = "lumen-stop-barrier@"

// staysActive reports whether a unit is a service that systemctl is-active can probe.
func (u *loadedUnit) staysActive() bool {
	kind, _ := u.getSetting("Service", "Type")
	return u.name.getType() != ".target" && (kind != "oneshot" || u.getBoolean("Service", "RemainAfterExit", false))
}

func (u *loadedUnit) callsWait() bool {
	return slices.ContainsFunc(u.directives, func(found directive) bool {
		command := strings.Join(found.words, " ")
		return (found.name == "ExecCondition" || strings.HasPrefix(found.name, "ExecStart")) &&
			(strings.Contains(command, "lumen wait ") || strings.Contains(command, "lumend wait "))
	})
}

// leaveToSystemd removes the units that cannot be gated. systemd keeps their order, and their dependents
// inherit their dependencies.
func (t *translator) leaveToSystemd(units map[*manifest.ImportedService]*loadedUnit) {
	removed, early := map[string]*manifest.ImportedService{}, t.findEarlyUnits()
	for _, service := range t.Services {
		name := units[service].name
		if service.Type == manifest.TypeGated && early[name] == "" {
			continue
		}
		removed[service.Name] = service
		switch {
		case name.getType() == ".target":
		case early[name] != "" && units[service].callsWait():
			t.errors.Addf(service.Position, "%s calls lumen wait, which can block the boot: a grant may need %s, and so this unit; remove that call or its drop-in", name, early[name])
		case early[name] != "" && name.getType() == ".service":
			t.AddNotef(service.Position, "%s is left to systemd, and its power is not counted: a grant may need %s, and so this unit", name, early[name])
		case name.getType() == ".service":
			t.AddNotef(service.Position, "%s is left to systemd, and its power is not counted; RemainAfterExit=yes makes it a gated service", name)
		default:
			t.AddNotef(service.Position, "%s is left to systemd, because only a service unit can wait for a grant", name)
		}
	}
	t.Services = slices.DeleteFunc(t.Services, func(service *manifest.ImportedService) bool { return removed[service.Name] != nil })
	for _, service := range t.Services {
		service.DependsOn = resolveDependencies(service, removed)
	}
}

// resolveDependencies follows the edges of a service through the removed ones. The result is hard if some path is.
func resolveDependencies(service *manifest.ImportedService, removed map[string]*manifest.ImportedService) (resolved []manifest.ImportedDependency) {
	reached := map[string]manifest.ImportedDependency{}
	for queue := slices.Clone(service.DependsOn); len(queue) > 0; queue = queue[1:] {
		edge := queue[0]
		if earlier, isReached := reached[edge.Service]; isReached && (edge.Soft || !earlier.Soft) {
			continue
		}
		reached[edge.Service] = edge
		if removed[edge.Service] != nil {
			for _, next := range removed[edge.Service].DependsOn {
				queue = append(queue, manifest.ImportedDependency{Service: next.Service, Soft: edge.Soft || next.Soft, Position: edge.Position})
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(reached)) {
		if removed[name] == nil {
			resolved = append(resolved, reached[name])
		}
	}
	return resolved
}

// completeGatedServices is addCommands for units that systemd starts.
func (p *commandPlanner) completeGatedServices(kept []*manifest.ImportedService, units map[*manifest.ImportedService]*loadedUnit) {
	for _, service := range kept {
		loaded := units[service]
		service.Launch.StopCommand = p.buildStopCommand(loaded.name)
		if directory := "/etc/systemd/system/" + string(loaded.name) + ".d"; !loaded.callsWait() {
			p.AddNotef(loaded.position, "%s does not wait for a grant yet; link the drop-in: mkdir -p '%s' && ln -sf %s '%[2]s/zz-lumen-wait.conf'", loaded.name, directory, waitDropIn)
		}
		p.noteStartTimeout(loaded)
		for _, edge := range service.DependsOn {
			if edge.Soft {
				p.AddNotef(edge.Position, "systemd holds %s for as long as %s waits, whatever soft_timeout is; remove that order from the units, and declare the soft edge in the base file",
					service.Name, edge.Service)
			}
		}
	}
}

func (p *commandPlanner) noteStartTimeout(loaded *loadedUnit) {
	if timeout, _ := loaded.getSetting("Service", "TimeoutStartSec"); loaded.callsWait() && !slices.Contains([]string{"", "0", "infinity"}, timeout) {
		p.AddNotef(loaded.position, "%s fails if it waits longer than TimeoutStartSec=%s; name the link to the drop-in zz-lumen-wait.conf", loaded.name, timeout)
	}
}
