package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// EvictionEvent is the Event.Action for the stop of a replacement that conflicts with a later plan.
const EvictionEvent = "evict"

// FindConflict returns the instance that compiled, the active plan or its successor, cannot start while a replacement runs: one
// on its machine and port, or its original if others now need that on its own machine. Only a plan change causes either.
func (s *State) FindConflict(compiled *plan.Plan, id region.InstanceID) (declared region.InstanceID, exists bool) {
	if !s.HasReplacement(id) || !s.hasOpenGrant(id) {
		return 0, false
	}
	original := compiled.Instances[id.Original()]
	for _, declared := range compiled.Machines[s.replacements[id].machine].Instances {
		if !s.getPorts(compiled, original).Overlaps(s.getPorts(compiled, compiled.Instances[declared])) {
			continue
		}
		if service := compiled.GetService(declared); service.Admission == plan.Admitted && service.Type != manifest.TypeGated {
			return declared, true
		}
	}
	return id.Original(), compiled.Services[original.Service].Replace == manifest.ReplaceNever && !original.IsRemoved &&
		s.machines[original.Machine].Status.IsConfirmed() && compiled.IsNeededLocally(original.Service)
}

// CanEvict reports whether Lumen may now stop a replacement for the instance of FindConflict.
func (s *State) CanEvict(id region.InstanceID) bool {
	_, hasConflict := s.FindConflict(s.plan, id)
	return hasConflict && !s.isStandby && !s.isPaused && !s.GetInstance(id).IsStopping() && s.machines[s.replacements[id].machine].Owner == OwnerLumen
}

func (s *State) applyEvictions(ids []region.InstanceID) {
	for _, id := range ids {
		if !s.CanEvict(id) {
			continue
		}
		declared, _ := s.FindConflict(s.plan, id)
		s.orderStop(id)
		s.changes.Evicted = append(s.changes.Evicted, region.Grant{Instance: id, Generation: s.GetInstance(id).Generation})
		s.recordEvent(Event{
			Action: EvictionEvent, Target: s.plan.FormatInstance(id), Detail: "stops this replacement",
			Attribution: Attribution{Actor: SystemActor, Reason: "after a plan change, " + s.plan.FormatInstance(declared) + " cannot start beside it"},
		})
	}
}
