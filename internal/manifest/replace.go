package manifest

import (
	"strings"

	"lumen.example/lumen.git/internal/manifest/input"
)

// checkReplacePolicies refuses replace for a service that is tied to its machines. records is indexed by
// service ID. A policy that only an import has set is dropped instead, since the operator did not write it.
func (l *loader) checkReplacePolicies(records []input.Record) {
	services := l.manifest.Services
	refuse := func(id int, reason string) {
		if value := records[id].Get("replace"); services[id].Replace != ReplaceNever && value.IsSet() {
			value.Reportf("service %.80q cannot have replace: %s, because %s", services[id].Name, services[id].Replace, reason)
		}
		services[id].Replace = ReplaceNever
	}
	for id := range services {
		if services[id].StartTogether != TogetherNone {
			refuse(id, "it has start_together, and its members know each other's addresses")
		}
		for _, dependency := range services[id].DependsOn {
			if dependency.MachineScope && dependency.Service != OrchestratorID {
				refuse(int(dependency.Service), services[id].Name+" needs it with scope: machine")
			}
		}
	}
}

// readSpareCapacity sets the fields of a machine that decide which replacements it can run.
func readSpareCapacity(machine *Machine, record input.Record) {
	machine.Pool = strings.ToLower(record.Get("pool").ParseName())
	machine.SpareSlots = record.Get("spare_slots").ParseInteger(0, MaxSpareSlots, DefaultSpareSlots)
}

// SetReplace sets the policy of a service that is not read from a file, with the default unready_timeout that follows from it.
func (s *Service) SetReplace(policy ReplacePolicy) {
	s.Replace = policy
	s.UnreadyTimeout = s.getDefaultUnreadyTimeout()
}
