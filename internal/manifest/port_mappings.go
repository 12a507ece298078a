package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// PortMappings lists the TCP host ports of a pod as HOST:CONTAINER, separated by spaces. It is empty for a pod in the host's network.
type PortMappings string

// AddMapping returns p with one more mapping.
func (p PortMappings) AddMapping(hostPort, containerPort uint16) PortMappings {
	return p + PortMappings(fmt.Sprintf("%d:%d ", hostPort, containerPort))
}

// FindHostPort returns 0 if containerPort has none.
func (p PortMappings) FindHostPort(containerPort uint16) uint16 {
	return p.findPort(containerPort, true)
}

func (p PortMappings) findContainerPort(hostPort uint16) uint16 { return p.findPort(hostPort, false) }

func (p PortMappings) findPort(port uint16, isContainerPort bool) uint16 {
	for mapping := range strings.FieldsSeq(string(p)) {
		from, to, _ := strings.Cut(mapping, ":")
		if isContainerPort {
			from, to = to, from
		}
		if from == strconv.Itoa(int(port)) {
			number, _ := strconv.ParseUint(to, 10, 16)
			return uint16(number)
		}
	}
	return 0
}

// mapProbePorts handles a gated workload whose probe or type the base file changes. An agent probes a gated pod
// at the pod's address, where the instance's port is not valid, and an external one at the machine's.
func mapProbePorts(service *Service, merged *mergedService) {
	probe, placements := &service.Launch.Probe, merged.imported.Placements
	if service.Type == TypeExternal && probe.Port != 0 && !merged.record.Get("probe").IsSet() {
		setHostPort := func(check *Probe) {
			if !check.Address.IsValid() {
				check.Port = cmp.Or(selectMappedPort(placements, func(pod Placement) (from, to uint16) {
					return check.Port, pod.PortMappings.FindHostPort(check.Port)
				}), check.Port)
			}
		}
		setHostPort(probe)
		probe.Also = slices.Clone(probe.Also)
		for index := range probe.Also {
			setHostPort(&probe.Also[index])
		}
	}
	if service.Type != TypeGated {
		return
	}
	declaredPort := parsePort(merged.entry.Get("port"), 0)
	if len(service.Instances) > 0 { // those of the base file
		declaredPort = service.Instances[0].Port
	}
	hasSeveralPorts := slices.ContainsFunc(service.Instances, func(instance Instance) bool { return instance.Port != declaredPort })
	setContainerPort := func(probe *Probe) {
		if probe.Port != 0 || !probe.UsesPort() || hasSeveralPorts {
			return
		}
		probe.Port = selectMappedPort(placements, func(pod Placement) (from, to uint16) {
			if declaredPort != 0 && pod.CallerPorts.FitsPort(declaredPort) {
				pod.Port = declaredPort
			}
			return pod.Port, pod.PortMappings.findContainerPort(pod.Port)
		})
		if probe.Port != 0 && probe.Kind == ProbeDefault {
			probe.Kind = ProbeTCP
		}
	}
	setContainerPort(probe)
	probe.Revisions = maps.Clone(probe.Revisions)
	for name, revision := range probe.Revisions {
		setContainerPort(&revision)
		probe.Revisions[name] = revision
	}
}

// selectMappedPort returns the port that mapPort gives most placements, or 0 if at least as many keep their port.
func selectMappedPort(placements []Placement, mapPort func(Placement) (from, to uint16)) uint16 {
	counts := map[uint16]int{0: 0}
	for _, placement := range placements {
		from, to := mapPort(placement)
		if to != 0 {
			counts[to]++
		}
		if to == 0 || to == from {
			counts[0]++
		}
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b uint16) int { return counts[a] - counts[b] })
}
