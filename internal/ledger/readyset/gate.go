package readyset

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// readiness is what a Set and a View share.
type readiness interface {
	Plan() *plan.Plan
	IsReady(region.InstanceID) bool
	CountReady(region.ServiceID) int
	GetMinReady(region.ServiceID) int
}

// recordView is the readiness of a view's records, suspended ones included.
type recordView struct{ *View }

func (v recordView) IsReady(instance region.InstanceID) bool {
	placement := v.plan.GetInstance(instance)
	position, isHeld := v.findPosition(placement.Service)
	return isHeld && !placement.IsRemoved && testBit(v.services[position].words, uint32(placement.Index))
}

func (v recordView) CountReady(service region.ServiceID) int {
	if position, isHeld := v.findPosition(service); isHeld {
		return int(v.services[position].count) + len(v.services[position].replacements)
	}
	return 0
}

func isEdgeSatisfied(ready readiness, edge plan.Edge, machine region.MachineID) bool {
	if !edge.MachineScope {
		return ready.CountReady(edge.To) >= ready.GetMinReady(edge.To)
	}
	for _, instance := range ready.Plan().ListLocalInstances(machine, edge.To) {
		if !ready.IsReady(instance) {
			return false
		}
	}
	return true
}

// areHardDependenciesReady checks, for a preparation, only the edges with machine scope.
func areHardDependenciesReady(ready readiness, placement plan.Instance, isPreparation bool) bool {
	compiled := ready.Plan()
	for _, id := range compiled.Services[placement.Service].Dependencies {
		if edge := compiled.Edges[id]; !edge.Soft && (edge.MachineScope || !isPreparation) && !isEdgeSatisfied(ready, edge, placement.Machine) {
			return false
		}
	}
	return true
}
