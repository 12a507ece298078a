// Package podprobe translates the probes of a Kubernetes pod, for an import and for an agent. It follows the kubelet's
// rules, so that no probe passes before the pod is ready (journal/kubelet-probes.md).
package podprobe

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/manifest"
)

// The API server's defaults.
const defaultTimeoutSeconds, defaultPeriodSeconds, defaultFailureThreshold = 1, 10, 3

// maxProbeDuration bounds the durations of an export that no API server has validated.
const maxProbeDuration = 24 * time.Hour

// Pod has the fields of a pod that decide its readiness. The admission policy passes them to lumen wait, in JSON.
type Pod struct {
	HostNetwork                bool
	HostIP                     string
	Containers, InitContainers []Container
	ReadinessGates             []struct{}
}

// Container is one of a Pod.
type Container struct {
	Ports                        []declaredPort
	ReadinessProbe, StartupProbe *declaredProbe
}

type declaredProbe struct {
	HTTPGet, TCPSocket, GRPC                           *probeAction
	InitialDelaySeconds, TimeoutSeconds, PeriodSeconds int32
	SuccessThreshold, FailureThreshold                 int32
}

type declaredPort struct {
	HostPort, ContainerPort uint16
	Name, HostIP, Protocol  string
}

// IsReachable reports whether a host port accepts TCP connections at the machine's address.
func (p declaredPort) IsReachable() bool {
	address, _ := netip.ParseAddr(p.HostIP)
	return cmp.Or(p.Protocol, "TCP") == "TCP" && !address.IsLoopback()
}

type probeAction struct {
	Port                        json.RawMessage // a number or a name
	Host, Path, Scheme, Service string
	HTTPHeaders                 []struct{ Name, Value string }
}

// resolvePort returns 0 for a port that the container does not name.
func (c *Container) resolvePort(reference json.RawMessage) (number uint16) {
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

// probeTranslator collects the checks of one pod.
type probeTranslator struct {
	pod *Pod
	// findProbedPort returns the port at which an agent reaches containerPort, or 0.
	findProbedPort func(containerPort uint16) uint16

	readinessChecks, startupChecks []manifest.Probe
	containerPorts                 []uint16
	skippedPorts                   []uint16 // they may listen only at another host
	hasUnreachableProbe            bool     // for lack of a host port
	interval                       time.Duration
	failureThreshold               int
	loss                           string
}

// Parse returns the probe of an encoded Pod that is probed at its own address. The result never runs a command.
func Parse(encoded string, address netip.Addr) (manifest.Probe, error) {
	var pod Pod
	if err := json.Unmarshal([]byte(encoded), &pod); err != nil {
		return manifest.Probe{}, err
	}
	pod.HostIP = address.String()
	probe, _ := Translate(&pod, KeepPort) // an import lists the loss
	return probe, nil
}

// HasContainerPort reports whether a container of an encoded Pod declares port, with any protocol.
func HasContainerPort(encoded string, port uint16) bool {
	var pod Pod
	return json.Unmarshal([]byte(encoded), &pod) == nil && slices.ContainsFunc(pod.Containers, func(c Container) bool {
		return slices.ContainsFunc(c.Ports, func(declared declaredPort) bool { return declared.ContainerPort == port })
	})
}

// KeepPort is the findProbedPort of a pod that is probed at its own address.
func KeepPort(containerPort uint16) uint16 { return containerPort }

// Translate makes the first readiness probe that an agent can run the probe, and adds all others and the startup probes to it.
// Without one, it tries the first TCP port. loss names the conditions of the pod's readiness that the probe lacks.
func Translate(pod *Pod, findProbedPort func(containerPort uint16) uint16) (_ manifest.Probe, loss string) {
	defaults := manifest.NewProbe(manifest.ProbeDefault)
	t := probeTranslator{pod: pod, findProbedPort: findProbedPort, interval: defaults.Interval, failureThreshold: defaults.FailureThreshold}
	for index := range pod.Containers {
		t.addContainer(&pod.Containers[index])
	}
	fallback := manifest.NewProbe(manifest.ProbeTCP)
	if len(t.readinessChecks) == 0 && !t.hasUnreachableProbe {
		fallback.Port = t.findFallbackPort()
	}
	for index := range pod.InitContainers { // Kubernetes allows probes only in a sidecar
		t.addProbes(&pod.InitContainers[index])
	}
	if fallback.Port != 0 { // a sidecar is ready before the other containers begin, so its probe does not replace this one
		t.readinessChecks = append(t.readinessChecks, fallback)
	}
	if len(pod.ReadinessGates) > 0 {
		t.addLoss("only the API server knows its readinessGates")
	}
	probe := t.selectMainProbe()
	if probe.Kind != manifest.ProbeDefault && probe.UsesPort() {
		probe.Interval, probe.FailureThreshold = t.interval, t.failureThreshold
		probe.Also = slices.Concat(t.readinessChecks[min(1, len(t.readinessChecks)):], t.startupChecks)
	}
	if len(probe.Also) > manifest.MaxAlsoCount {
		probe.Also = probe.Also[:manifest.MaxAlsoCount]
		t.addLoss("it has too many probes")
	}
	return probe, t.loss
}

func (t *probeTranslator) addLoss(cause string) {
	if !strings.Contains(t.loss, cause) {
		t.loss = strings.TrimPrefix(t.loss+", and "+cause, ", and ")
	}
}

func (t *probeTranslator) addContainer(c *Container) {
	for _, port := range c.Ports {
		if cmp.Or(port.Protocol, "TCP") == "TCP" && port.ContainerPort != 0 {
			t.containerPorts = append(t.containerPorts, port.ContainerPort)
		}
	}
	t.addProbes(c)
}

func (t *probeTranslator) addProbes(c *Container) {
	if check, isTranslated := t.translateCheck(c, c.ReadinessProbe, "readiness"); isTranslated {
		period := convertSeconds(c.ReadinessProbe.PeriodSeconds, defaultPeriodSeconds)
		check.SuccessDuration = period * min(time.Duration(max(c.ReadinessProbe.SuccessThreshold, 1)-1), maxProbeDuration/period)
		t.interval = min(t.interval, period)
		t.failureThreshold = min(t.failureThreshold, cmp.Or(int(max(c.ReadinessProbe.FailureThreshold, 0)), defaultFailureThreshold))
		t.readinessChecks = append(t.readinessChecks, check)
	}
	if check, isTranslated := t.translateCheck(c, c.StartupProbe, "startup"); isTranslated {
		check.IsOnce = true
		t.startupChecks = append(t.startupChecks, check)
	}
}

// findFallbackPort returns the probed port of the first TCP port that has one, or 0.
func (t *probeTranslator) findFallbackPort() uint16 {
	for _, port := range t.containerPorts {
		if t.findProbedPort(port) != 0 && !slices.Contains(t.skippedPorts, port) {
			return t.findProbedPort(port)
		}
	}
	return 0
}

// selectMainProbe never lets another program at the machine's address, or the lack of a probe, make a pod ready that cannot be reached.
func (t *probeTranslator) selectMainProbe() manifest.Probe {
	probe := manifest.NewProbe(manifest.ProbeTCP)
	switch {
	case len(t.readinessChecks) > 0:
		return t.readinessChecks[0]
	case t.hasUnreachableProbe || len(t.startupChecks) == 0 && slices.ContainsFunc(t.containerPorts, func(port uint16) bool { return t.findProbedPort(port) == 0 }):
		probe.Kind, probe.Command, t.loss = manifest.ProbeExec, []string{"false"}, "the port of its probe has no hostPort; declare one, or give it a probe in the base file"
	case len(t.startupChecks) > 0:
		probe.Address, probe.Port = t.startupChecks[0].Address, t.startupChecks[0].Port
	default:
		probe.Kind, t.loss = manifest.ProbeDefault, cmp.Or(t.loss, "it has no readiness probe and no TCP port")
	}
	return probe
}

// translateCheck records the loss if an agent cannot run declared, which may be nil.
func (t *probeTranslator) translateCheck(c *Container, declared *declaredProbe, purpose string) (check manifest.Probe, isTranslated bool) {
	if declared == nil {
		return check, false
	}
	recordLoss := func(cause string) (manifest.Probe, bool) {
		t.addLoss("its " + purpose + " probe " + cause)
		return check, false
	}
	action := cmp.Or(declared.HTTPGet, declared.GRPC, declared.TCPSocket)
	if action == nil || c.resolvePort(action.Port) == 0 {
		return recordLoss("runs a command, or names no port")
	}
	check = manifest.NewProbe(manifest.ProbeTCP)
	check.Port, check.Timeout, check.InitialDelay = c.resolvePort(action.Port), convertSeconds(declared.TimeoutSeconds, defaultTimeoutSeconds), convertSeconds(declared.InitialDelaySeconds, 0)
	address, err := netip.ParseAddr(strings.Replace(action.Host, "localhost", "127.0.0.1", 1))
	switch {
	case action.Host == "" || err == nil && t.isPodAddress(address):
		if t.findProbedPort(check.Port) == 0 {
			t.hasUnreachableProbe = true
			return recordLoss("has no hostPort")
		}
		check.Port = t.findProbedPort(check.Port)
	case err != nil || !manifest.IsValidProbeAddress(address):
		t.skippedPorts = append(t.skippedPorts, check.Port)
		return recordLoss("names a host that is no IP address")
	default: // the kubelet also connects from the host's network
		check.Address = address
	}
	switch action {
	case declared.GRPC:
		check.Kind, check.Target = manifest.ProbeGRPC, action.Service
	case declared.HTTPGet:
		check.Kind, check.Target, check.UsesTLS, check.IsLikeKubelet = manifest.ProbeHTTP, convertPath(action.Path), action.Scheme == "HTTPS", true
		for _, header := range action.HTTPHeaders {
			if !manifest.IsValidProbeHeader(header.Name, header.Value) {
				return recordLoss("has an invalid header")
			}
			if check.Headers == nil {
				check.Headers = map[string]string{}
			}
			name := http.CanonicalHeaderKey(header.Name)
			check.Headers[name] = strings.TrimPrefix(check.Headers[name]+", "+header.Value, ", ")
		}
	}
	return check, true
}

// convertPath escapes a path that is not valid in a URL, as the kubelet does.
func convertPath(path string) string {
	if path = "/" + strings.TrimPrefix(path, "/"); manifest.IsValidProbePath(path) {
		return path
	}
	return (&url.URL{Path: path}).EscapedPath()
}

func convertSeconds(seconds, defaultSeconds int32) time.Duration {
	return min(time.Duration(cmp.Or(max(seconds, 0), defaultSeconds))*time.Second, maxProbeDuration)
}

// isPodAddress reports whether address is the one at which an agent probes the pod anyway. It differs between the pods of a workload.
func (t *probeTranslator) isPodAddress(address netip.Addr) bool {
	return t.pod.HostNetwork && !address.IsLoopback() && address.String() == cmp.Or(t.pod.HostIP, address.String())
}
