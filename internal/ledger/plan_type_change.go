package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// canDropCompletion reports whether an instance is a completed oneshot that is stopped or removed, and so permits a change of type.
func (s *State) canDropCompletion(id region.InstanceID) bool {
	record := s.GetInstance(id)
	return s.HasRules(Version3) && record.Phase == region.PhaseCompleted && (record.IsHeld() || s.GetPlacement(id).IsRemoved)
}

// dropCompletionsOfFormerTypes makes idle the completed instances of the services to which next gives another type.
func (s *State) dropCompletionsOfFormerTypes(next *plan.Plan) {
	for service := range region.ServiceID(len(s.plan.Services)) {
		if s.plan.Services[service].Type == next.Services[service].Type {
			continue
		}
		for _, id := range slices.Concat(s.plan.ListServiceInstances(service), s.ListServiceReplacements(service)) {
			if record := s.GetInstance(id); s.canDropCompletion(id) {
				record.Phase = region.PhaseIdle
				s.setInstance(id, record)
			}
		}
	}
}
