package analysis

import (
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

// PortConflict says that two instances declare one port on a machine, so the listener of one can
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
	isReported := map[[2]region.ServiceID]bool{}
	owners := map[uint16]region.ServiceID{}
	var usedPorts bitset.BitSet
	for _, machine := range compiled.Machines {
		if !hasRepeatedPort(compiled, machine.Instances, &usedPorts) {
			continue
		}
		clear(owners)
		for _, id := range machine.Instances {
			instance := compiled.Instances[id]
			service := &declared.Services[instance.Service]
			if instance.Port == 0 || service.Type == manifest.TypeOneshot || service.Type == manifest.TypeGated {
				continue
			}
			owner, isOwned := owners[instance.Port]
			if !isOwned || isProbedThroughPort(service) {
				owners[instance.Port] = instance.Service
			}
			if pair := [2]region.ServiceID{owner, instance.Service}; isOwned && !isReported[pair] {
				bothProbed := owner != instance.Service && isProbedThroughPort(service) && isProbedThroughPort(&declared.Services[owner])
				conflict := PortConflict{service.Name, compiled.Services[owner].Name, machine.Name, instance.Port, bothProbed, Location(service.Position)}
				if len(conflicts) < maxPortConflicts {
					isReported[pair], conflicts = true, append(conflicts, conflict)
				} else if bothProbed { // CheckProbes must see one
					return append(conflicts[:maxPortConflicts-1], conflict)
				}
			}
		}
	}
	return conflicts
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

func isProbedThroughPort(service *manifest.Service) bool {
	return slices.Contains([]manifest.ProbeKind{manifest.ProbeDefault, manifest.ProbeTCP, manifest.ProbeHTTP, manifest.ProbeGRPC}, service.Launch.Probe.Kind)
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
