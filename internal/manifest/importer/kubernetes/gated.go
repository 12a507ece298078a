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

// translateProbe returns the first readiness probe that an agent can run. Without one, it tries the first
// TCP port. loss says how the result is weaker than what Kubernetes checks.
func translateProbe(containers []container) (probe manifest.Probe, loss string) {
	for _, c := range containers {
		declared := c.ReadinessProbe
		if declared == nil {
			continue
		}
		action := cmp.Or(declared.HTTPGet, declared.GRPC, declared.TCPSocket)
		if action == nil || c.resolvePort(action.Port) == 0 {
			loss = "its readiness probe runs a command, or names no port"
			continue
		}
		probe = manifest.NewProbe(manifest.ProbeTCP)
		probe.Port, probe.Timeout = c.resolvePort(action.Port), max(probe.Timeout, min(time.Duration(declared.TimeoutSeconds)*time.Second, time.Hour))
		switch {
		case action == declared.GRPC:
			probe.Kind, probe.Target = manifest.ProbeGRPC, action.Service
		case action == declared.TCPSocket:
		case action.Scheme == "HTTPS" || len(action.HTTPHeaders) > 0 || !manifest.IsValidProbePath("/"+strings.TrimPrefix(action.Path, "/")):
			loss = "its readiness probe needs HTTPS or headers, or has an invalid path"
		default:
			probe.Kind, probe.Target = manifest.ProbeHTTP, "/"+strings.TrimPrefix(action.Path, "/")
		}
		return probe, loss
	}
	for _, c := range containers {
		for _, port := range c.Ports {
			if port.ContainerPort != 0 && cmp.Or(port.Protocol, "TCP") == "TCP" {
				probe = manifest.NewProbe(manifest.ProbeTCP)
				probe.Port = port.ContainerPort
				return probe, loss
			}
		}
	}
	return manifest.NewProbe(manifest.ProbeDefault), cmp.Or(loss, "it has no readiness probe and no TCP port")
}

// addGatedService takes the probe and the annotations of the workload's first pod. isImported has the names of all services.
func addGatedService(imported *manifest.Import, found *workload, isImported map[string]bool, errors *input.ErrorList) {
	service := imported.AddService(found.serviceName, found.position)
	service.Type, service.Placements, service.Replace = manifest.TypeGated, found.listPlacements(), found.replace
	if found.isStatic { // no admission policy reaches it, so Lumen can only probe it
		service.Type = manifest.TypeExternal
	}
	if service.Launch.Probe = found.probe; found.probeLoss != "" {
		outcome := "is ready once its port accepts a connection"
		if found.probe.Kind == manifest.ProbeDefault {
			outcome = "counts as ready 1s after its grant"
		}
		imported.AddNotef(found.position, "%s %s, because %s", service.Name, outcome, found.probeLoss)
	}
	declared := found.annotations
	parse := func(key, text string) input.Value {
		return input.NewTextValue(found.position, "lumen.example/"+key, text, errors)
	}
	service.RunWatts = parse("run-watts", declared.RunWatts).ParseWatts(service.RunWatts)
	startWatts := parse("start-watts", declared.StartWatts)
	if service.StartWatts = startWatts.ParseWatts(max(service.StartWatts, service.RunWatts)); service.StartWatts < service.RunWatts {
		startWatts.Reportf("lumen.example/start-watts %s is below lumen.example/run-watts %s", service.StartWatts, service.RunWatts)
	}
	service.StartEstimate = parse("start-estimate", declared.StartEstimate).ParseDuration(service.StartEstimate)
	service.Priority = parse("priority", declared.Priority).ParseInteger(0, manifest.LowestPriority, service.Priority)

	isListed := map[string]bool{}
	for index, list := range []string{declared.DependsOn, declared.SoftDependsOn} {
		for name := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
			if isImported[found.qualifyName(name)] {
				name = found.qualifyName(name)
			}
			if !isImported[name] {
				imported.AddEdgeNotef(found.position, service.Name, name, "dropped, because no saved pod belongs to it; declare both in the base file")
			} else if !isListed[name] {
				isListed[name] = true
				service.DependsOn = append(service.DependsOn, manifest.ImportedDependency{Service: name, Soft: index == 1, Position: found.position})
			}
		}
	}
}
