package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan/target"
)

// endOutdatedStandby precedes a registration. A grant that the carried records lack, behind a closed gate, shows that the lost
// ledger was armed after them. The gate must then not open beside what Lumen has started (P3).
func (s *State) endOutdatedStandby(registration *Registration) {
	if !s.isStandbyCarried || !s.machines[registration.Machine].IsUnaccounted || registration.HasPassedGate {
		return
	}
	isLaterGrant := func(found region.InstanceState) bool { // it may have ended, or be of a replacement that the records lack
		original := found.Instance.Original()
		return found.Phase != region.PhaseIdle && int(original) < len(s.instances) && !found.Instance.IsPreparation() &&
			found.Generation > s.GetInstance(found.Instance).Generation && s.IsLeftToScheduler(s.plan.GetService(original))
	}
	if slices.ContainsFunc(registration.Inventory, isLaterGrant) {
		s.applyArm(nil)
		s.recordEvent(Event{Action: ActionArm.String(), Target: target.Region.String(), Attribution: Attribution{
			Actor: SystemActor, Reason: "the lost ledger gave grants after the standby that lumen recover found",
		}})
	}
}

// listFencedGrants precedes a registration. It returns the instances of the inventory whose grants a fence of the lost ledger has closed.
func (s *State) listFencedGrants(registration *Registration) (ids []region.InstanceID) {
	if !s.machines[registration.Machine].WasFenced {
		return nil
	}
	for _, id := range s.ListHosted(registration.Machine) {
		if generation := findOpenGeneration(registration.Inventory, id); generation != 0 && generation <= s.GetInstance(id).Generation {
			ids = append(ids, id)
		}
	}
	return ids
}

// findOpenGeneration returns 0 if inventory has no open grant of the instance.
func findOpenGeneration(inventory []region.InstanceState, id region.InstanceID) region.Generation {
	if index := slices.IndexFunc(inventory, func(found region.InstanceState) bool { return found.Instance == id && found.Phase.IsOpen() }); index >= 0 {
		return inventory[index].Generation
	}
	return 0
}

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
