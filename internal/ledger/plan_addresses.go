package ledger

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// ReservedAddressError refuses a plan that gives a machine the address of a removed one whose instances may still run.
type ReservedAddressError struct {
	// RemovedMachines names each such machine, by address.
	RemovedMachines map[netip.Addr]string
	message         string
}

// Error describes the first conflict.
func (e *ReservedAddressError) Error() string { return e.message }

// indexNewAddresses returns, by address, the machines that next adds or gives another address.
func (s *State) indexNewAddresses(next *plan.Plan) map[netip.Addr]region.MachineID {
	machines := map[netip.Addr]region.MachineID{}
	for id := range next.Machines {
		machine := &next.Machines[id]
		if !machine.IsRemoved && (id >= len(s.plan.Machines) || s.plan.Machines[id].IsRemoved || s.plan.Machines[id].Address != machine.Address) {
			machines[machine.Address] = region.MachineID(id)
		}
	}
	return machines
}

// checkRenamedMachines fails if next gives the address of a removed machine that may have a process to another (P3). They may be
// one host, whose new agent would not recognize that process, and would start a second one in its data directory.
func (s *State) checkRenamedMachines(next *plan.Plan) error {
	newMachines := s.indexNewAddresses(next)
	refusal := &ReservedAddressError{RemovedMachines: map[netip.Addr]string{}}
	for id := range region.MachineID(len(s.plan.Machines)) {
		former := &s.plan.Machines[id]
		mayRun := func(instance region.InstanceID) bool { // no agent starts the process of a gated instance
			return !s.IsGated(instance) && (s.machines[id].IsUnaccounted || s.mayHaveProcess(instance))
		}
		if newMachine, isTaken := newMachines[former.Address]; isTaken && next.Machines[id].IsRemoved && slices.ContainsFunc(s.ListHosted(id), mayRun) {
			refusal.RemovedMachines[former.Address] = former.Name
			refusal.message = cmp.Or(refusal.message, fmt.Sprintf("machine %s gets the address %s of removed machine %s, whose instances may still run; "+
				"stop them first, or, if it is powered off, run lumen fence %[3]s", next.Machines[newMachine].Name, former.Address, former.Name))
		}
	}
	if len(refusal.RemovedMachines) == 0 {
		return nil
	}
	return refusal
}
