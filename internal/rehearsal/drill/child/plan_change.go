package child

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

// planPartBytes leaves room in a message for the other fields of an event.
const planPartBytes = ipc.MaxPayloadBytes - 128

// splitPlans sends the plan of a PlanActivated event in parts, each with its offset as Sequence and the
// total size as Digest.
func splitPlans(record history.Recorder) history.Recorder {
	return func(event history.Event) {
		if event.Kind != history.PlanActivated {
			record(event)
			return
		}
		event.Digest = uint64(len(event.Detail))
		for part := range slices.Chunk([]byte(event.Detail), planPartBytes) {
			event.Detail = string(part)
			record(event)
			event.Sequence += region.Sequence(len(part))
		}
	}
}

// adaptManifest keeps a drill on loopback and within its table. The operator's manifest has the
// addresses from before the drill mapped them.
func (l *link) adaptManifest(active, declared *plan.Plan) error {
	if len(active.Instances)+len(declared.Instances) > len(l.table.Instances) || len(active.Services)+len(declared.Services) > len(l.table.Services) {
		return fmt.Errorf("this drill has no room for a manifest of %d services and %d instances; start a new one", len(declared.Services), len(declared.Instances))
	}
	addresses := make(map[string]netip.Addr, len(active.Machines))
	for _, machine := range active.Machines {
		addresses[strings.ToLower(machine.Name)] = machine.Address
	}
	for id := range declared.Machines {
		machine := &declared.Machines[id]
		if address, isKnown := addresses[strings.ToLower(machine.Name)]; isKnown {
			machine.Address = address
		} else if !machine.Address.IsLoopback() {
			return fmt.Errorf("new machine %q has the address %s; in a drill it must be within 127.0.0.0/8", machine.Name, machine.Address)
		}
	}
	return nil
}
