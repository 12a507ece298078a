package protocolsim

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// listUnobstructed returns the instances that are not ready and can become so.
func (s *simulation) listUnobstructed() []region.InstanceID {
	return slices.DeleteFunc(s.observer.ListUnobstructed(s.listPermanentHolds()), s.emulator.AwaitsDependency)
}

// listPermanentHolds returns what Lumen must keep charged until an operator acts, since it does not
// assume that a silent machine is off.
func (s *simulation) listPermanentHolds() (holds measure.PermanentHolds) {
	state := s.invariants.getLatestEntry().state
	for index, placement := range s.plan.Instances {
		id, machine := region.InstanceID(index), state.GetMachine(placement.Machine)
		// No lumen gate has ever run on a dead machine, so a fence agent frees only its gated instances.
		isFreed := machine.IsFenced && (!machine.MayBeLate || state.IsGated(id))
		if s.scenario.Boot[placement.Machine] == scenario.Never && machine.Owner == ledger.OwnerScheduler && !isFreed {
			holds.Charged = append(holds.Charged, id)
		}
	}
	return holds
}
