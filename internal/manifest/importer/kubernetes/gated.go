package kubernetes

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// annotations are those of a pod that describe its service. The others are not kept in memory.
type annotations struct {
	Service       string `json:"lumen.example/service"`
	DependsOn     string `json:"lumen.example/depends-on"`
	SoftDependsOn string `json:"lumen.example/soft-depends-on"`
	StartWatts    string `json:"lumen.example/start-watts"`
	RunWatts      string `json:"lumen.example/run-watts"`
	StartEstimate string `json:"lumen.example/start-estimate"`
	Priority      string `json:"lumen.example/priority"`
}

func splitNames(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }

type container struct {
	Ports []struct {
		HostPort, ContainerPort uint16
		Name, HostIP, Protocol  string
	}
	ReadinessProbe *struct {
		HTTPGet, TCPSocket, GRPC *probeAction
		TimeoutSeconds           int32
	}
}

type probeAction struct {
	Port                  json.RawMessage // a number or a name
	Path, Scheme, Service string
	HTTPHeaders           []struct{}
}

// resolvePort returns 0 for a port that the container does not name.
func (c *container) resolvePort(reference json.RawMessage) (number uint16) {
	var name string
	if json.Unmarshal(reference, &number) != nil && json.Unmarshal(reference, &name) == nil {
		for _, port := range c.Ports {
			if port.Name == name {
				return port.ContainerPort
			}
		}
	}
	return number
}

// podProbe is the part of a manifest.Probe that a pod declares.
type podProbe struct {
	kind    manifest.ProbeKind
	target  string
	port    uint16
	timeout time.Duration
	// loss says how the probe is weaker than what Kubernetes checks.
	loss string
}

// translateProbe returns the first readiness probe that an agent can run. Without one, it tries the first TCP port.
func translateProbe(containers []container) (probe podProbe) {
	for _, c := range containers {
		declared := c.ReadinessProbe
		if declared == nil {
			continue
		}
		action := cmp.Or(declared.HTTPGet, declared.GRPC, declared.TCPSocket)
		if action == nil || c.resolvePort(action.Port) == 0 {
			probe.loss = "its readiness probe runs a command, or names no port"
			continue
		}
		probe.kind, probe.port, probe.timeout = manifest.ProbeTCP, c.resolvePort(action.Port), min(time.Duration(declared.TimeoutSeconds)*time.Second, time.Hour)
		switch {
		case action == declared.GRPC:
			probe.kind, probe.target = manifest.ProbeGRPC, action.Service
		case action == declared.TCPSocket:
		case action.Scheme == "HTTPS" || len(action.HTTPHeaders) > 0 || !manifest.IsValidProbePath("/"+strings.TrimPrefix(action.Path, "/")):
			probe.loss = "its readiness probe needs HTTPS or headers, or has an invalid path"
		default:
			probe.kind, probe.target = manifest.ProbeHTTP, "/"+strings.TrimPrefix(action.Path, "/")
		}
		return probe
	}
	for _, c := range containers {
		for _, port := range c.Ports {
			if port.ContainerPort != 0 && cmp.Or(port.Protocol, "TCP") == "TCP" {
				return podProbe{kind: manifest.ProbeTCP, port: port.ContainerPort, loss: probe.loss}
			}
		}
	}
	return podProbe{loss: cmp.Or(probe.loss, "it has no readiness probe and no TCP port")}
}

// parseAnnotations sets the fields of service that declared has. An invalid one gets its value from fallback.
func parseAnnotations(service *manifest.ImportedService, declared annotations, fallback manifest.Policy, errors *input.ErrorList) {
	newValue := func(key, text string) input.Value {
		return input.NewTextValue(service.Position, "lumen.example/"+key, text, errors)
	}
	if value := newValue("start-estimate", declared.StartEstimate); value.IsSet() {
		service.StartEstimate = value.ParseDuration(fallback.StartEstimate)
	}
	if value := newValue("priority", declared.Priority); value.IsSet() {
		service.Priority = value.ParseInteger(0, manifest.LowestPriority, fallback.Priority)
	}
	if value := newValue("run-watts", declared.RunWatts); value.IsSet() {
		service.RunWatts = value.ParseWatts(fallback.RunWatts)
		service.StartWatts = max(service.StartWatts, service.RunWatts)
	}
	if value := newValue("start-watts", declared.StartWatts); value.IsSet() {
		service.StartWatts = value.ParseWatts(max(fallback.StartWatts, service.RunWatts))
		if service.StartWatts < service.RunWatts {
			value.Reportf("lumen.example/start-watts %s is below lumen.example/run-watts %s", service.StartWatts, service.RunWatts)
			service.StartWatts = max(fallback.StartWatts, service.RunWatts)
		}
	}
}

// addGatedService needs in isImported the names of all services.
func addGatedService(imported *manifest.Import, found *workload, isImported map[string]bool, errors *input.ErrorList) {
	service := imported.AddService(found.serviceName, found.position)
	service.Type, service.Placements, service.IsUnordered, service.Replace = manifest.TypeGated, found.placements, !found.hasOrdinals, found.replace
	if found.isStatic { // no admission policy reaches it, so Lumen can only probe it
		service.Type = manifest.TypeExternal
	}
	probe := &service.Launch.Probe
	probe.Kind, probe.Target, probe.Port, probe.Timeout = found.probe.kind, found.probe.target, found.probe.port, max(probe.Timeout, found.probe.timeout)
	if found.probe.loss != "" {
		outcome := "is ready once its port accepts a connection"
		if probe.Kind == manifest.ProbeDefault {
			outcome = "counts as ready 1s after its grant"
		}
		imported.AddNotef(found.position, "%s %s, because %s", service.Name, outcome, found.probe.loss)
	}
	declared, fallback := found.annotations, service.Policy
	if former := imported.FindPreviousService(service.Name); former != nil {
		fallback = former.Policy
	}
	parseAnnotations(service, declared, fallback, errors)

	isListed := map[string]bool{}
	for index, list := range []string{declared.DependsOn, declared.SoftDependsOn} {
		for _, name := range splitNames(list) {
			if isImported[found.qualifyName(name)] {
				name = found.qualifyName(name)
			}
			if !isImported[name] {
				imported.SetAsidef(found.position, "%s -> %s: dropped, because no pod belongs to it; declare both in the base file", service.Name, name)
			} else if !isListed[name] {
				isListed[name] = true
				service.DependsOn = append(service.DependsOn, manifest.ImportedDependency{Service: name, Soft: index == 1, Position: found.position})
			}
		}
	}
}
