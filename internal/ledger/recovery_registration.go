package ledger

import "lumen.example/lumen.git/internal/base/region"

// reconcileCarriedRecords precedes a registration. At a machine's first since a recovery, it drops the records of
// the lost ledger that the inventory shows to be outdated. It reports whether the others are of the present boot.
func (s *State) reconcileCarriedRecords(registration *Registration) (continuesLostBoot bool) {
	id, machine := registration.Machine, &s.machines[registration.Machine]
	if !s.HasRules(Version3) || !machine.IsUnaccounted {
		return false
	}
	generations := make(map[region.InstanceID]region.Generation, len(registration.Inventory))
	for _, found := range registration.Inventory {
		if found.Phase != region.PhaseIdle {
			generations[found.Instance] = found.Generation
		}
		// The lost ledger may have given the ID of a replacement to this machine later.
		if carried, exists := s.replacements[found.Instance]; exists && carried.machine != id && found.Phase.IsOpen() &&
			(!carried.Phase.IsOpen() || s.machines[carried.machine].IsUnaccounted) {
			s.removeReplacement(found.Instance)
		}
	}
	if machine.BootIndex == 0 || machine.BootID != registration.BootID {
		return false
	}
	for _, instance := range s.ListHosted(id) {
		switch record := s.GetInstance(instance); {
		case generations[instance] > record.Generation:
			s.setInstance(instance, Instance{Generation: record.Generation})
			if s.HasRules(Version4) && !instance.IsReplacement() && s.stopRecords.getIndex(instance) < s.index.Epoch().GetBaseIndex() { // the later grant has followed the end of a carried stop
				s.releaseInstance(instance)
			}
		case generations[instance] < record.Generation && record.Phase.IsOpen():
			s.setInstance(instance, advanceInstance(record, region.PhaseReturned))
		}
	}
	return true
}
