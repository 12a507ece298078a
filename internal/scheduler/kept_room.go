package scheduler

import (
	"os"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// experiment selects among the designs that journal/blocked-starts.md compares.
var experiment = func() (selected struct{ noStop, noRepeat, keepsRoom, keepsRoomAfterStop bool }) {
	names := strings.Split(os.Getenv("LUMEN_BLOCKED_STARTS"), ",")
	selected.noStop, selected.noRepeat = slices.Contains(names, "no-stop"), slices.Contains(names, "no-repeat")
	selected.keepsRoom, selected.keepsRoomAfterStop = slices.Contains(names, "room"), slices.Contains(names, "room-after-stop")
	return selected
}()

func (s *Scheduler) getRestartSurge(domain region.DomainID) region.Milliwatts {
	if s.restartSurges == nil {
		s.restartSurges = make([]region.Milliwatts, len(s.plan.Domains))
		for _, id := range s.plan.Order {
			service := &s.plan.Services[id]
			if !slices.ContainsFunc(service.Dependents, func(edge plan.EdgeID) bool { return !s.plan.Edges[edge].Soft }) {
				continue
			}
			for _, instance := range service.Instances {
				for _, ancestor := range s.plan.GetDomainPath(s.plan.Instances[instance].Machine) {
					s.restartSurges[ancestor] = max(s.restartSurges[ancestor], getSurgeWatts(service))
				}
			}
		}
	}
	return s.restartSurges[domain]
}

// takesKeptRoom reports whether a dependent would leave too little for the restart of a dependency. One start is always admitted.
func (s *Scheduler) takesKeptRoom(id region.InstanceID) bool {
	if !experiment.keepsRoom && !(experiment.keepsRoomAfterStop && s.state.GetInstance(id).WasPreempted()) ||
		!slices.ContainsFunc(s.plan.GetService(id).Dependencies, func(edge plan.EdgeID) bool { return !s.plan.Edges[edge].Soft }) {
		return false
	}
	machine := s.plan.Instances[id].Machine
	for _, domain := range s.plan.GetDomainPath(machine) {
		if int64(s.shares.surge[domain]) > s.shares.stuck[domain] &&
			s.state.GetDraw(domain)+s.plan.GetService(id).StartWatts+s.getRestartSurge(domain) > s.state.GetBudget(domain) {
			return true
		}
	}
	count := s.state.CountMachineStarts(machine)
	return count > 0 && count+1 == s.plan.Machines[machine].MaxStarts && !s.shares.hasStuckStart(machine)
}
