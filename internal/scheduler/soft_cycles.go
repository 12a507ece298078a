package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// isOnObservedCycle reports whether observed edges close a cycle through an edge, whatever is ready.
func (s *Scheduler) isOnObservedCycle(id plan.EdgeID) bool {
	o := &s.observed
	if o.cyclicEdges == nil {
		o.cyclicEdges = &bitset.BitSet{}
		if added := s.listObservedPairs(); len(added) > 0 {
			for _, component := range digraph.New(len(s.plan.Services), buildArcs(s.plan, added)).FindCyclicComponents() {
				for _, index := range component.ParentArcs {
					o.cyclicEdges.Set(uint(index))
				}
			}
		}
	}
	return o.cyclicEdges.Test(uint(id))
}

// isDeadlocked reports whether the target of a soft edge waits for its dependent, through edges that are not in waived.
// A soft edge that has been observed too is needed, and no way out of its cycle.
func (s *Scheduler) isDeadlocked(id plan.EdgeID, waived []ledger.Waiver) bool {
	edge := s.plan.Edges[id]
	if !edge.Soft || !s.isOnObservedCycle(id) || slices.Contains(s.listMissingDependencies(edge.From), edge.To) {
		return false
	}
	var isVisited bitset.BitSet
	var reachesDependent func(region.ServiceID) bool
	reachesDependent = func(service region.ServiceID) bool {
		if isVisited.Test(uint(service)) || !s.isMissing(service) {
			return false
		}
		isVisited.Set(uint(service))
		return service == edge.From || slices.ContainsFunc(s.listMissingDependencies(service), reachesDependent) ||
			slices.ContainsFunc(s.plan.Services[service].Dependencies, func(next plan.EdgeID) bool {
				return s.isOnObservedCycle(next) && s.state.GetWaiver(next) == ledger.NotWaived &&
					!slices.Contains(waived, ledger.Waiver{Edge: next, Cause: ledger.WaivedByCycle}) && reachesDependent(s.plan.Edges[next].To)
			})
	}
	return reachesDependent(edge.To)
}
