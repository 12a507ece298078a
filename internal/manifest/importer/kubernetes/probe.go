package kubernetes

import (
	"cmp"
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/manifest"
)

type container struct {
	Ports          []declaredPort
	ReadinessProbe *struct {
		HTTPGet, TCPSocket, GRPC *probeAction
		TimeoutSeconds           int32
	}
}

type declaredPort struct {
	HostPort, ContainerPort uint16
	Name, HostIP, Protocol  string
}

// isReachable reports whether a host port accepts TCP connections at the machine's address.
func (p declaredPort) isReachable() bool {
	address, _ := netip.ParseAddr(p.HostIP)
	return cmp.Or(p.Protocol, "TCP") == "TCP" && !address.IsLoopback()
}

type probeAction struct {
	Port                        json.RawMessage // a number or a name
	Host, Path, Scheme, Service string
	HTTPHeaders                 []struct{}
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
	// hasOthers means that further containers have a readiness probe.
	hasOthers bool
}

func (p podProbe) buildProbe() manifest.Probe {
	probe := manifest.NewProbe(p.kind)
	probe.Target, probe.Port, probe.Timeout = p.target, p.port, max(probe.Timeout, p.timeout)
	return probe
}

// translateProbe returns the first readiness probe that an agent can run. Without one, it tries the first TCP port.
// findProbedPort returns the port at which an agent probes containerPort.
func translateProbe(object *Object, findProbedPort func(containerPort uint16) uint16) (probe podProbe) {
	containers := object.Spec.Containers
	var unreachablePorts []uint16
	for index, c := range containers {
		declared := c.ReadinessProbe
		if declared == nil {
			continue
		}
		action := cmp.Or(declared.HTTPGet, declared.GRPC, declared.TCPSocket)
		if action == nil || c.resolvePort(action.Port) == 0 {
			probe.loss = "its readiness probe runs a command, or names no port"
			continue
		}
		if !isPodAddress(object, action.Host) {
			probe.loss, unreachablePorts = "its readiness probe names another host than the pod's address", append(unreachablePorts, c.resolvePort(action.Port))
			continue
		}
		probe.hasOthers = probe.loss != "" || slices.ContainsFunc(containers[index+1:], func(other container) bool { return other.ReadinessProbe != nil })
		probe.loss = ""
		probe.kind, probe.port, probe.timeout = manifest.ProbeTCP, findProbedPort(c.resolvePort(action.Port)), min(time.Duration(declared.TimeoutSeconds)*time.Second, time.Hour)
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
			if number := findProbedPort(port.ContainerPort); number != 0 && cmp.Or(port.Protocol, "TCP") == "TCP" && !slices.Contains(unreachablePorts, port.ContainerPort) {
				return podProbe{kind: manifest.ProbeTCP, port: number, loss: probe.loss}
			}
		}
	}
	return podProbe{loss: cmp.Or(probe.loss, "it has no readiness probe and no TCP port")}
}

func hasSidecarProbe(object *Object) bool {
	for _, c := range object.Spec.InitContainers {
		if c.ReadinessProbe != nil {
			return true
		}
	}
	return false
}

// isPodAddress reports whether the host of a probe is the address at which an agent probes the pod.
func isPodAddress(object *Object, host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "" || object.Spec.HostNetwork && err == nil && !address.IsLoopback() && host == cmp.Or(object.Status.HostIP, host)
}
