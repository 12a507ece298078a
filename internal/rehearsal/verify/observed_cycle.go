package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// observeEdge keeps an edge after its EdgeDropped, since a grant from before that may start later.
func (c *Checker) observeEdge(event *history.Event) {
	service, dependency := &c.services[event.Service], region.ServiceID(event.Digest)
	if event.Kind == history.EdgeObserved && !slices.Contains(service.observedDependencies, dependency) {
		service.observedDependencies = append(service.observedDependencies, dependency)
	}
}

// isOnObservedCycle reports whether the target of a soft edge needs its dependent, by declared edges and those that the ledger
// has recorded. The declared ones alone close no cycle through an edge that is checked.
func (c *Checker) isOnObservedCycle(dependent, target region.ServiceID) bool {
	if slices.Contains(c.services[dependent].cyclicTargets, target) {
		return true
	}
	isVisited := map[region.ServiceID]bool{manifest.OrchestratorID: true}
	var reachesDependent func(region.ServiceID) bool
	reachesDependent = func(id region.ServiceID) bool {
		if isVisited[id] {
			return false
		}
		isVisited[id] = true
		return id == dependent || slices.ContainsFunc(c.services[id].observedDependencies, reachesDependent) ||
			slices.ContainsFunc(c.layout.Services[id].DependsOn, func(edge manifest.Dependency) bool { return reachesDependent(edge.Service) })
	}
	if !reachesDependent(target) {
		return false
	}
	c.services[dependent].cyclicTargets = append(c.services[dependent].cyclicTargets, target)
	return true
}
