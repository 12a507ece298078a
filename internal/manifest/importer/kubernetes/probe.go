package kubernetes

import (
	"encoding/json"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/podprobe"
)

// podProbe is comparable, so that the pods of one revision share it.
type podProbe struct {
	encoded string // a manifest.Probe in JSON
	// loss names the conditions of the pod's readiness that the probe lacks.
	loss string
}

func translateProbe(object *Object, findProbedPort func(containerPort uint16) uint16) podProbe {
	spec := &object.Spec
	pod := podprobe.Pod{HostNetwork: spec.HostNetwork, HostIP: object.Status.HostIP, Containers: spec.Containers, ReadinessGates: spec.ReadinessGates}
	for _, c := range spec.InitContainers {
		pod.InitContainers = append(pod.InitContainers, c.Container)
	}
	probe, loss := podprobe.Translate(&pod, findProbedPort)
	encoded, _ := json.Marshal(probe) // no field can fail
	return podProbe{string(encoded), loss}
}

func (p podProbe) buildProbe() manifest.Probe {
	probe := manifest.NewProbe(manifest.ProbeDefault)
	_ = json.Unmarshal([]byte(p.encoded), &probe) // fails only for the zero podProbe, which is the default
	return probe
}

// describeProbeLoss takes the probe of a podProbe with a loss.
func describeProbeLoss(probe manifest.Probe) string {
	switch {
	case probe.Kind == manifest.ProbeDefault:
		return "counts as ready 1s after its grant"
	case probe.Kind == manifest.ProbeExec:
		return "stays unready"
	case probe.Kind == manifest.ProbeTCP && len(probe.Also) == 0:
		return "is ready once its port accepts a connection"
	default:
		return "can pass its probe before the pod is ready"
	}
}
