package analysis

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/digraph"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// Limits on output that would otherwise be quadratic in the number of services.
const (
	maxCycleNames        = 2_000_000 // in all of Refusals.Cycles, beyond each component's first cycle
	maxComponents        = 1000
	maxPathsPerComponent = 10
	maxListedNames       = 100
)

// Refusals explains the services that the dependency graph does not let start. No list is nil, and
// none depends on the order of declaration.
type Refusals struct {
	Refused []string `json:"refused"`
	Blocked []string `json:"blocked"`
	// Cycles are simple cycles in which each name depends on the next, and the last on the first.
	// Every refused service is on one, unless CyclesTruncated.
	Cycles          [][]string `json:"cycles"`
	CyclesTruncated bool       `json:"cycles_truncated"`
	// Components has the orchestrator's first, then the largest, up to maxComponents.
	Components     []CycleComponent `json:"cycle_components"`
	ComponentCount int              `json:"cycle_component_count"`
}

// CycleComponent is a set of services that all depend on each other through hard edges, or the
// services on cycles through the orchestrator.
type CycleComponent struct {
	Services            []string `json:"services"`
	ThroughOrchestrator bool     `json:"through_orchestrator"`
	// Paths are the first of the component's CycleCount entries in Refusals.Cycles.
	Paths      [][]Edge `json:"paths"`
	CycleCount int      `json:"cycle_count"`
	Blocks     NameList `json:"blocks"`
	// Declaring any one of SoftenAnyOf soft resolves the component. If there is no such edge, it
	// takes all of SoftenAllOf, which is minimal.
	SoftenAnyOf []Edge `json:"soften_any_of"`
	SoftenAllOf []Edge `json:"soften_all_of"`
}

// FindRefusals lists the refused and blocked services of compiled, the plan of declared.
func FindRefusals(declared *manifest.Manifest, compiled *plan.Plan) Refusals {
	return findRefusals(plan.NewDeclaredGraph(declared), compiled)
}

func findRefusals(graph *plan.DeclaredGraph, compiled *plan.Plan) Refusals {
	refusals := Refusals{Refused: []string{}, Blocked: []string{}, Cycles: [][]string{}, Components: []CycleComponent{}}
	for _, id := range graph.Services[1:] {
		switch service := &compiled.Services[id]; service.Admission {
		case plan.Refused:
			refusals.Refused = append(refusals.Refused, service.Name)
		case plan.Blocked:
			refusals.Blocked = append(refusals.Blocked, service.Name)
		}
	}
	if len(refusals.Refused) == 0 {
		return refusals
	}
	hard := graph.SelectArcs(plan.IsHardBetweenServices)
	index := hard.BuildIndex()
	builder := refusalBuilder{Refusals: refusals, compiled: compiled, hard: hard, dependents: index.Reverse()}
	builder.addOrchestratorComponent(graph)
	components := index.FindCyclicComponents()
	slices.SortStableFunc(components, func(a, b digraph.Component) int { return cmp.Compare(b.CountVertices(), a.CountVertices()) })
	for _, component := range components {
		builder.addServiceComponent(component)
	}
	return builder.Refusals
}

type refusalBuilder struct {
	Refusals
	compiled       *plan.Plan
	hard           *plan.DeclaredGraph // without the orchestrator's arcs
	dependents     *digraph.Graph      // the reverse of hard
	cycleNameCount int
}

func (b *refusalBuilder) addServiceComponent(component digraph.Component) {
	described := CycleComponent{SoftenAllOf: []Edge{}}
	cycles := b.coverWithCycles(component.Graph)
	for _, cycle := range cycles {
		b.addCycle(&described, b.describeArcs(b.hard, component, cycle))
	}
	described.SoftenAnyOf = b.describeArcs(b.hard, component, component.FindArcsOnAllCycles(cycles[0]))
	if len(described.SoftenAnyOf) == 0 {
		described.SoftenAllOf = b.describeArcs(b.hard, component, findMinimalResolution(component.Graph))
	}
	b.addComponent(described, component.ParentVertices)
}

// findMinimalResolution returns a minimal set of hard arcs whose removal leaves no cycle.
func findMinimalResolution(component *digraph.Graph) []digraph.ArcIndex {
	arcs := slices.Clone(component.Arcs)
	for index := range arcs {
		arcs[index].Fixed = false
	}
	return digraph.New(component.CountVertices(), arcs).FindFeedbackArcs()
}

// addOrchestratorComponent describes the hard entries of orchestrator.depends_on. Each closes a
// cycle with an implicit edge, so only the entries themselves can resolve it.
func (b *refusalBuilder) addOrchestratorComponent(graph *plan.DeclaredGraph) {
	hard := graph.SelectArcs(func(arc digraph.Arc) bool { return plan.IsHard(arc) && arc.From != arc.To })
	index := hard.BuildIndex()
	members := slices.Clone(index.ListSuccessors(plan.OrchestratorVertex))
	if len(members) == 0 {
		return
	}
	described := CycleComponent{ThroughOrchestrator: true, SoftenAnyOf: []Edge{}}
	listedEntries := map[string]bool{}
	if components := index.FindCyclicComponents(); len(components) > 0 && components[0].ParentVertices[0] == plan.OrchestratorVertex {
		members = append(members, components[0].ParentVertices[1:]...)
		for _, cycle := range b.coverWithCycles(components[0].Graph) {
			path := b.describeArcs(hard, components[0], cycle)
			// A cycle that avoids the orchestrator belongs to a component of services.
			if path[0].From == manifest.OrchestratorName {
				b.addCycle(&described, path)
				listedEntries[path[0].To] = true
			}
		}
	}
	for _, arcIndex := range index.ListOutgoing(plan.OrchestratorVertex) {
		entry := describeArc(hard, b.compiled, arcIndex)
		described.SoftenAllOf = append(described.SoftenAllOf, entry)
		if !listedEntries[entry.To] {
			b.addCycle(&described, []Edge{entry, {From: entry.To, To: entry.From, Implicit: true}})
			listedEntries[entry.To] = true
		}
	}
	if len(described.SoftenAllOf) == 1 {
		described.SoftenAnyOf, described.SoftenAllOf = described.SoftenAllOf, described.SoftenAnyOf
	}
	slices.Sort(members)
	b.addComponent(described, slices.Compact(members))
}

// coverWithCycles returns cycles that together visit every vertex of component, within
// maxCycleNames. Each begins at its lowest vertex.
func (b *refusalBuilder) coverWithCycles(component *digraph.Graph) (cycles [][]digraph.ArcIndex) {
	finder := digraph.NewCycleFinder(component)
	covered := make([]bool, component.CountVertices())
	for vertex := range covered {
		if covered[vertex] {
			continue
		}
		if len(cycles) > 0 && b.cycleNameCount >= maxCycleNames {
			b.CyclesTruncated = true
			break
		}
		cycle := finder.FindCycle(digraph.Vertex(vertex))
		for _, index := range cycle {
			covered[component.Arcs[index].From] = true
		}
		first := slices.Index(cycle, slices.Min(cycle)) // arcs are sorted by From
		cycles = append(cycles, slices.Concat(cycle[first:], cycle[:first]))
		b.cycleNameCount += len(cycle)
	}
	return cycles
}

func (b *refusalBuilder) describeArcs(graph *plan.DeclaredGraph, component digraph.Component, arcs []digraph.ArcIndex) []Edge {
	edges := make([]Edge, len(arcs))
	for position, index := range arcs {
		edges[position] = describeArc(graph, b.compiled, component.ParentArcs[index])
	}
	return edges
}

func (b *refusalBuilder) addCycle(component *CycleComponent, path []Edge) {
	names := make([]string, len(path))
	for index, edge := range path {
		names[index] = edge.From
	}
	b.Cycles = append(b.Cycles, names)
	component.CycleCount++
	if component.CycleCount <= maxPathsPerComponent {
		component.Paths = append(component.Paths, path)
	}
}

func (b *refusalBuilder) addComponent(component CycleComponent, members []digraph.Vertex) {
	b.ComponentCount++
	if b.ComponentCount > maxComponents {
		return
	}
	for _, vertex := range members {
		component.Services = append(component.Services, b.compiled.GetServiceName(b.hard.Services[vertex]))
	}
	component.Blocks = newNameList()
	for vertex, parent := range b.dependents.SearchBreadthFirst(members...) {
		if id := b.hard.Services[vertex]; parent != digraph.NoArc && b.compiled.Services[id].Admission == plan.Blocked {
			component.Blocks.addName(b.compiled.Services[id].Name)
		}
	}
	b.Components = append(b.Components, component)
}
