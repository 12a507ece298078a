package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// serviceGraph is the graph by which services are ranked: the plan's edges, the observed ones, and the suspicions that hold a service.
type serviceGraph struct {
	order      []region.ServiceID   // dependencies first
	dependents [][]region.ServiceID // by service, without the edges that order had to break
	priorities []int                // by service, inherited through all edges
	// isSoftlyAwaited is by service: a bounded wait may be running for it, or for a service that depends on it.
	isSoftlyAwaited []bool
	added           []ledger.ServicePair // the edges that the plan lacks
	hasCycle        bool
}

// buildGraph visits every edge.
func (s *Scheduler) buildGraph() *serviceGraph {
	added := s.listObservedPairs()
	for id := range s.observed.suspecting.EachSet() {
		for _, dependency := range s.listSuspectedDependencies(region.ServiceID(id)) {
			added = append(added, ledger.ServicePair{Service: region.ServiceID(id), Dependency: dependency})
		}
	}
	s.observed.isGraphOutdated = false
	return newServiceGraph(s.plan, added)
}

// listObservedPairs returns the observed edges that are in force.
func (s *trackedState) listObservedPairs() []ledger.ServicePair {
	if !s.isObserving() {
		return nil
	}
	return column.Map(s.state.ListObservedEdges(), func(edge ledger.ObservedEdge) ledger.ServicePair { return edge.ServicePair })
}

// buildArcs leads from each dependent to its dependency. The hard edges of the plan are Fixed.
func buildArcs(compiled *plan.Plan, added []ledger.ServicePair) []digraph.Arc {
	return slices.Concat(
		column.Map(compiled.Edges, func(edge plan.Edge) digraph.Arc {
			return digraph.Arc{From: digraph.Vertex(edge.From), To: digraph.Vertex(edge.To), Fixed: !edge.Soft}
		}),
		column.Map(added, func(pair ledger.ServicePair) digraph.Arc {
			return digraph.Arc{From: digraph.Vertex(pair.Service), To: digraph.Vertex(pair.Dependency)}
		}))
}

func newServiceGraph(compiled *plan.Plan, added []ledger.ServicePair) *serviceGraph {
	count := len(compiled.Services)
	whole := digraph.New(count, buildArcs(compiled, added))
	g := &serviceGraph{
		order: compiled.Order, added: added, dependents: make([][]region.ServiceID, count),
		priorities: inheritPriorities(compiled, whole), isSoftlyAwaited: make([]bool, count),
	}
	acyclic := whole
	if len(added) > 0 {
		// As in a recovery, the soft edges of a cycle give way first.
		acyclic = removeCyclicArcs(removeCyclicArcs(whole, len(compiled.Edges)), len(whole.Arcs))
		g.hasCycle = len(acyclic.Arcs) < len(whole.Arcs)
		order, _ := acyclic.Reverse().SortTopologically()
		g.order = slices.DeleteFunc(column.Convert[region.ServiceID](order), func(id region.ServiceID) bool { return compiled.Services[id].Admission != plan.Admitted })
	}
	reversed := acyclic.Reverse()
	for _, id := range slices.Backward(g.order) {
		g.dependents[id] = column.Convert[region.ServiceID](reversed.ListSuccessors(digraph.Vertex(id)))
		g.isSoftlyAwaited[id] = slices.ContainsFunc(reversed.ListOutgoing(digraph.Vertex(id)), func(index digraph.ArcIndex) bool {
			return !reversed.Arcs[index].Fixed || g.isSoftlyAwaited[reversed.Arcs[index].To]
		})
	}
	return g
}

// removeCyclicArcs omits those of the first arcCount arcs that are on a cycle, and not Fixed.
func removeCyclicArcs(graph *digraph.Graph, arcCount int) *digraph.Graph {
	isCyclic := make([]bool, len(graph.Arcs))
	for _, component := range graph.FindCyclicComponents() {
		for _, index := range component.ParentArcs {
			isCyclic[index] = true
		}
	}
	var kept []digraph.Arc
	for index, arc := range graph.Arcs {
		if arc.Fixed || index >= arcCount || !isCyclic[index] {
			kept = append(kept, arc)
		}
	}
	return digraph.New(graph.CountVertices(), kept)
}

// inheritPriorities gives each service the best priority of those that reach it in graph, which may have cycles.
func inheritPriorities(compiled *plan.Plan, graph *digraph.Graph) []int {
	priorities := column.Map(compiled.Services, func(service plan.Service) int { return service.EffectivePriority })
	for priority := range priorityCount {
		var queue []digraph.Vertex
		for _, id := range compiled.Order {
			if priorities[id] == priority {
				queue = append(queue, digraph.Vertex(id))
			}
		}
		for ; len(queue) > 0; queue = queue[1:] {
			for _, dependency := range graph.ListSuccessors(queue[0]) {
				if priorities[dependency] > priority {
					priorities[dependency], queue = priority, append(queue, dependency)
				}
			}
		}
	}
	return priorities
}

// computeAdmissionPriorities returns, by service, its priority after inheritance through hard and observed edges.
func (s *trackedState) computeAdmissionPriorities() []int {
	arcs := buildArcs(s.plan, s.listObservedPairs())
	hard := slices.DeleteFunc(slices.Clone(arcs[:len(s.plan.Edges)]), func(arc digraph.Arc) bool { return !arc.Fixed })
	return inheritPriorities(s.plan, digraph.New(len(s.plan.Services), append(hard, arcs[len(s.plan.Edges):]...)))
}
