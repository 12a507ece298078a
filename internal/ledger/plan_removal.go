package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// ListRemovedToStop returns what PlanActivation.StopsRemoved acts on under compiled, which is Plan or its successor: the open
// grants of removed instances and of their replacements, and the removed instances that an unaccounted machine may run.
func (s *State) ListRemovedToStop(compiled *plan.Plan) (ids []region.InstanceID) {
	for service := range region.ServiceID(len(s.plan.Services)) {
		for _, id := range compiled.ListServiceInstances(service)[len(compiled.Services[service].Instances):] {
			if int(id) < len(s.instances) && (s.hasOpenGrant(id) || s.lacksRemovalStop(id)) { // a rollback may add the origin of a move
				ids = append(ids, id)
			}
		}
	}
	for _, id := range s.ListReplacements() {
		if s.hasOpenGrant(id) && s.isReplacementRemoved(compiled, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *State) isReplacementRemoved(compiled *plan.Plan, id region.InstanceID) bool {
	placement := s.locateReplacement(compiled, id)
	return placement.IsRemoved || compiled.Machines[placement.Machine].IsRemoved
}

func (s *State) lacksRemovalStop(id region.InstanceID) bool {
	return s.HasRules(Version3) && s.instances[id].Hold&HoldRemovalStop == 0 && s.mayHaveUnknownGrant(id)
}

func (s *State) stopRemoved() {
	for _, id := range s.ListRemovedToStop(s.plan) {
		if !id.IsReplacement() && s.lacksRemovalStop(id) {
			s.setHold(id, s.instances[id].Hold|HoldRemovalStop)
		}
		s.orderStop(id)
	}
}

// applyRemovalStop follows the rebinding of an instance or a replacement.
func (s *State) applyRemovalStop(id region.InstanceID) {
	if s.instances[id.Original()].Hold&HoldRemovalStop != 0 && s.GetPlacement(id).IsRemoved {
		s.orderStop(id)
	}
}
