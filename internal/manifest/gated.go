package manifest

import (
	"slices"
	"strconv"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// The admission policy describes a pod to lumen wait in these environment variables. An earlier release would refuse a flag.
const (
	PodUIDVariable    = "LUMEN_POD_UID"
	OwnerKindVariable = "LUMEN_OWNER_KIND" // empty if the pod names its service
	PodProbesVariable = "LUMEN_POD_PROBES" // a podprobe.Pod
	HostPortsVariable = "LUMEN_HOST_PORTS" // a HostPorts
	RevisionVariable  = "LUMEN_REVISION"   // only the policy of the third release sets it
)

// HostPorts lists the TCP host ports of a pod, separated by spaces. It is empty if they are unknown.
type HostPorts string

// FitsPort is FitsCallerPort for a caller with these ports.
func (p HostPorts) FitsPort(declaredPort uint16) bool {
	return p == "" || declaredPort == 0 || slices.Contains(strings.Fields(string(p)), strconv.Itoa(int(declaredPort)))
}

// FitsOwnerKind is false for a pod of another workload with the service's name. callerKind is its OwnerKindVariable.
func (p *Policy) FitsOwnerKind(callerKind string) bool {
	return p.OwnerKind == "" || callerKind == "" || strings.EqualFold(p.OwnerKind, callerKind)
}

func parseOwnerKind(value input.Value, defaultKind string) string {
	if !value.IsSet() {
		return defaultKind
	}
	if !input.IsValidName(value.ParseText()) {
		value.ReportInvalid("the kind of a Kubernetes object, such as StatefulSet")
	}
	return value.ParseText()
}

// SelectRevision returns the probe of a caller with the given revision.
func (p Probe) SelectRevision(revision string) Probe {
	if selected, isDeclared := p.Revisions[revision]; isDeclared {
		return selected
	}
	p.Revisions = nil
	return p
}

// HasOtherSupervisor reports whether an instance can run without a process that its agent could find.
func (t ServiceType) HasOtherSupervisor() bool { return t == TypeExternal || t == TypeGated }

// readGated reads supervisor, and refuses the keys that need a process of Lumen's. It needs the service's DependsOn.
func (l *loader) readGated(service *Service, record input.Record, names *input.NameIndex) {
	if value := record.Get("supervisor"); value.IsSet() {
		l.readSupervisor(service, value, names)
	}
	if service.Type != TypeGated {
		if value := record.Get("owner_kind"); value.IsSet() {
			value.Reportf("service %.80q has owner_kind, which needs type: gated", service.Name)
		}
		return
	}
	if len(service.Launch.Command) > 0 {
		record.Get("command").Reportf("gated service %.80q cannot have a command: its own supervisor starts it, after lumen wait", service.Name)
	}
	if service.Launch.Probe.Kind == ProbeNotify {
		record.Get("probe").Reportf("gated service %.80q cannot have a notify probe: its notifications go to its own supervisor", service.Name)
	}
}

// readSupervisor requires a hard edge. Without it, the supervisor would not inherit the priority, and a cycle through it would go unnoticed.
func (l *loader) readSupervisor(service *Service, value input.Value, names *input.NameIndex) {
	id, isKnown := names.Resolve(value)
	if !isKnown {
		return
	}
	if id >= len(l.manifest.Services) || !service.Type.HasOtherSupervisor() {
		value.Reportf("service %.80q cannot have supervisor %.80q; expected a gated or external service that names another service", service.Name, value.ParseText())
		return
	}
	supervisor := &l.manifest.Services[id]
	if supervisor == service && l.isImport {
		return
	}
	service.Supervisor = supervisor.Name
	switch {
	case slices.ContainsFunc(service.DependsOn, func(edge Dependency) bool { return !edge.Soft && edge.Service == region.ServiceID(id) }):
	case l.isImport:
		service.DependsOn = append(service.DependsOn, Dependency{region.ServiceID(id), false, isOnEachOfSeveralMachines(supervisor, service), value.Position()})
	default:
		value.Reportf("service %.80q needs a hard dependency on its supervisor %.80q; add it to depends_on", service.Name, supervisor.Name)
	}
}

// adaptToCommand makes a daemon of an imported workload to which the base file gives a command and no type.
// Its probe was that of a pod.
func adaptToCommand(service *Service, record input.Record) {
	if service.Type.HasOtherSupervisor() && record.Get("command").IsSet() && !record.Get("type").IsSet() {
		service.Type, service.Launch.Probe = TypeDaemon, NewProbe(ProbeDefault)
	}
}

// GetLossPolicy returns what Lumen does about a lost instance. Only its own scheduler replaces a gated one.
func (p *Policy) GetLossPolicy() ReplacePolicy {
	if p.Type == TypeGated {
		return ReplaceNever
	}
	return p.Replace
}

// FitsCallerPort reports whether a gated instance with declaredPort may stand for a caller. Discovery lists declaredPort, and
// probes use callerPort, so the two must not differ (P5). 0 means no port.
func FitsCallerPort(declaredPort, callerPort uint16) bool {
	return declaredPort == 0 || callerPort == 0 || declaredPort == callerPort
}
