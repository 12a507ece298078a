package manifest

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// HasOtherSupervisor reports whether an instance can run without a process that its agent could find.
func (t ServiceType) HasOtherSupervisor() bool { return t == TypeExternal || t == TypeGated }

// checkGated refuses the keys that need a process of Lumen's. It needs the service's DependsOn.
func checkGated(service *Service, record input.Record, names *input.NameIndex) {
	supervisor := record.Get("supervisor")
	if service.Type != TypeGated {
		if supervisor.IsSet() {
			supervisor.Reportf("service %.80q has a supervisor, which only type: gated can have", service.Name)
		}
		return
	}
	if len(service.Launch.Command) > 0 {
		record.Get("command").Reportf("gated service %.80q cannot have a command: its own supervisor starts it, after lumen wait", service.Name)
	}
	if service.Launch.Probe.Kind == ProbeNotify {
		record.Get("probe").Reportf("gated service %.80q cannot have a notify probe: its notifications go to its own supervisor", service.Name)
	}
	if !supervisor.IsSet() {
		return
	}
	// Without the edge, the supervisor would not inherit the priority, and a cycle through it would go unnoticed.
	id, isKnown := names.Resolve(supervisor)
	service.Supervisor = supervisor.ParseText()
	if isKnown && !slices.ContainsFunc(service.DependsOn, func(edge Dependency) bool { return !edge.Soft && edge.Service == region.ServiceID(id) }) {
		supervisor.Reportf("gated service %.80q needs a hard dependency on its supervisor %.80q; add it to depends_on", service.Name, service.Supervisor)
	}
}
