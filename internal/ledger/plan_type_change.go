package ledger

import (
	"fmt"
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

// checkTypeChange fails if a service may have a grant. The type decides what closes one, so a change could close one whose process lives (P3).
func (s *State) checkTypeChange(service region.ServiceID) error {
	name, instances := s.plan.Services[service].Name, s.plan.ListServiceInstances(service)
	hasRecord := func(id region.InstanceID) bool {
		return s.GetInstance(id).Phase != region.PhaseIdle && !s.canDropCompletion(id)
	}
	if s.HasRules(Version3) && slices.ContainsFunc(instances, s.mayHaveUnknownGrant) {
		return fmt.Errorf("the type of service %s cannot change while it may run on a machine that has not registered since lumen recover; "+
			"start or fence the machines that lumen status lists as unaccounted, or rename it", name)
	}
	if slices.ContainsFunc(slices.Concat(instances, s.ListServiceReplacements(service)), hasRecord) {
		return fmt.Errorf("the type of service %s cannot change while it has running or completed instances; run lumen stop service/%[1]s first, or rename it", name)
	}
	return nil
}
