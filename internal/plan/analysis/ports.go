package analysis

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const maxPortConflicts = 1000

// PortConflict says that two instances declare one port on a machine, as their own or their probe's, so the listener of one can
// pass the probe of the other. It is no finding, because one of them may use only UDP,
// and those of one service may use SO_REUSEPORT.
type PortConflict struct {
	Service      string `json:"service"`
	OtherService string `json:"other_service"`
	Machine      string `json:"machine"`
	Port         uint16 `json:"port"`
	// BothProbed says that two services are probed through the port, so that one listener is sure to make both ready.
	BothProbed bool `json:"both_probed"`
	Location
}

// String returns the conflict and where Service is declared.
func (c PortConflict) String() string {
	return fmt.Sprintf("%s and %s: port %d of %s  (%v)", c.Service, c.OtherService, c.Port, c.Machine, c.Location)
}

// PortConflicts holds one example for each pair of services, up to maxPortConflicts.
type PortConflicts []PortConflict

// FindPortConflicts compares each instance with an earlier one on its machine and port, if possible one
// that is probed through it. It ignores oneshot services, which have no probe, and gated ones, which may have addresses of their own.
func FindPortConflicts(declared *manifest.Manifest, compiled *plan.Plan) PortConflicts {
	conflicts := PortConflicts{}
	isReported := map[servicePair]bool{}
	owners := map[uint16]region.ServiceID{}
	var usedPorts bitset.BitSet
	hasProbePorts := slices.ContainsFunc(compiled.Services, func(service plan.Service) bool { return service.ProbePort != 0 })
	for _, machine := range compiled.Machines {
		if !hasProbePorts && !hasRepeatedPort(compiled, machine.Instances, &usedPorts) {
			continue
		}
		clear(owners)
		for _, id := range machine.Instances {
			instance := compiled.Instances[id]
			service, ports := &declared.Services[instance.Service], compiled.GetPorts(instance)
			for _, port := range slices.Compact(ports[:]) {
				if port == 0 || service.Type == manifest.TypeOneshot || service.Type == manifest.TypeGated {
					continue
				}
				owner, isOwned := owners[port]
				if !isOwned || isProbedThrough(service, port) {
					owners[port] = instance.Service
				}
				bothProbed := owner != instance.Service && isProbedThrough(service, port) && isProbedThrough(&declared.Services[owner], port)
				if pair := (servicePair{owner, instance.Service, bothProbed}); isOwned && !isReported[pair] {
					conflict := PortConflict{service.Name, compiled.Services[owner].Name, machine.Name, port, bothProbed, Location(service.Position)}
					if len(conflicts) < maxPortConflicts {
						isReported[pair], conflicts = true, append(conflicts, conflict)
					} else if bothProbed { // CheckProbes must see one
						return append(conflicts[:maxPortConflicts-1], conflict)
					}
				}
			}
		}
	}
	return conflicts
}

type servicePair struct {
	owner, other region.ServiceID
	bothProbed   bool
}

// hasRepeatedPort reads no service's row, each of which is a cache miss. usedPorts is empty before and after.
func hasRepeatedPort(compiled *plan.Plan, instances []region.InstanceID, usedPorts *bitset.BitSet) (isRepeated bool) {
	column.Prefetch(compiled.Instances, instances)
	for _, id := range instances {
		port := uint(compiled.Instances[id].Port)
		isRepeated = isRepeated || port != 0 && usedPorts.Test(port)
		usedPorts.Set(port)
	}
	for _, id := range instances {
		usedPorts.Clear(uint(compiled.Instances[id].Port))
	}
	return isRepeated
}

// isProbedThrough takes one of the ports of an instance of service.
func isProbedThrough(service *manifest.Service, port uint16) bool {
	return service.Launch.Probe.UsesPort() && cmp.Or(service.Launch.Probe.Port, port) == port
}

// CheckProbes fails if a cluster with these conflicts would record an instance ready that is not.
func (c PortConflicts) CheckProbes() error {
	if index := slices.IndexFunc(c, func(conflict PortConflict) bool { return conflict.BothProbed }); index >= 0 {
		return fmt.Errorf("%v: one listener would make both ready; give one of them another port, or an exec, notify or running probe", c[index])
	}
	return nil
}

// WriteText writes a warning, or nothing if there is no conflict.
func (c PortConflicts) WriteText(output io.Writer) {
	writeSection(output, "Warning: services that share a port, so that one can pass the other's probe", c, maxTextLines)
}
