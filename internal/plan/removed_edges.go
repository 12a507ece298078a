package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// ListStopOnlyEdges returns the edges that order stops but gate no start: those from and to refused and blocked services,
// and those from removed ones. An earlier plan may have started their instances.
func (p *Plan) ListStopOnlyEdges() []Edge {
	return slices.DeleteFunc(slices.Concat(p.RefusalEdges, p.UnusedEdges, p.WaivedEdges, p.removedEdges), func(edge Edge) bool {
		return edge.From == manifest.OrchestratorID || edge.To == manifest.OrchestratorID
	})
}

// assignRemovedEdges keeps the edges of each removed service that may still run, and of the removed ones that it depends on.
func (s *Successor) assignRemovedEdges() {
	active, p := s.active, s.next
	hasSameService := func(id region.ServiceID) bool { return p.HasService(id, active.Services[id].Name) }
	dependencies := map[region.ServiceID][]Edge{}
	for _, edge := range slices.Concat(active.Edges, active.ListStopOnlyEdges()) {
		if p.Services[edge.From].Admission == Removed && hasSameService(edge.To) {
			dependencies[edge.From] = append(dependencies[edge.From], edge)
		}
	}
	keepEdges := func(service region.ServiceID) {
		p.removedEdges = append(p.removedEdges, dependencies[service]...)
		delete(dependencies, service)
	}
	// A declared instance can get a grant while the next plan is staged.
	mayRun := func(id region.InstanceID) bool { return active.IsDeclared(id) || s.isUnused == nil || !s.isUnused(id) }
	for service := range region.ServiceID(len(active.Services)) {
		if len(dependencies[service]) > 0 && slices.ContainsFunc(active.ListServiceInstances(service), mayRun) {
			keepEdges(service)
		}
	}
	for index := 0; index < len(p.removedEdges); index++ {
		keepEdges(p.removedEdges[index].To)
	}
}
