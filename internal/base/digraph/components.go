package digraph

// Component is a strongly connected component that contains a cycle, as a graph of its own.
type Component struct {
	*Graph
	// ParentVertices and ParentArcs map the component's numbers to those of the whole graph. Both
	// are ascending.
	ParentVertices []Vertex
	ParentArcs     []ArcIndex
}

// FindCyclicComponents returns the components that contain a cycle, ordered by lowest vertex.
func (g *Graph) FindCyclicComponents() []Component {
	roots := g.findComponentRoots()
	cyclic := make([]bool, len(roots))
	for _, arc := range g.Arcs {
		if roots[arc.From] == roots[arc.To] {
			cyclic[roots[arc.From]] = true
		}
	}
	var components []Component
	indexByRoot := map[Vertex]int{}
	localVertices := make([]Vertex, len(roots))
	for vertex, root := range roots {
		if !cyclic[root] {
			continue
		}
		if _, found := indexByRoot[root]; !found {
			indexByRoot[root] = len(components)
			components = append(components, Component{})
		}
		component := &components[indexByRoot[root]]
		localVertices[vertex] = Vertex(len(component.ParentVertices))
		component.ParentVertices = append(component.ParentVertices, Vertex(vertex))
	}
	localArcs := make([][]Arc, len(components))
	for arcIndex, arc := range g.Arcs {
		if roots[arc.From] == roots[arc.To] {
			index := indexByRoot[roots[arc.From]]
			components[index].ParentArcs = append(components[index].ParentArcs, ArcIndex(arcIndex))
			localArcs[index] = append(localArcs[index], Arc{localVertices[arc.From], localVertices[arc.To], arc.Fixed})
		}
	}
	for index := range components {
		components[index].Graph = New(len(components[index].ParentVertices), localArcs[index])
	}
	return components
}

// findComponentRoots maps each vertex to one representative of its strongly connected component,
// by Tarjan's algorithm.
func (g *Graph) findComponentRoots() []Vertex {
	const unassigned = -1
	roots := make([]Vertex, g.CountVertices())
	preorder := make([]int32, len(roots)) // 0 until visited
	var stack []Vertex
	var visitCount int32
	var visit func(vertex Vertex) int32
	visit = func(vertex Vertex) int32 {
		visitCount++
		preorder[vertex], roots[vertex] = visitCount, unassigned
		lowLink, stackDepth := visitCount, len(stack)
		stack = append(stack, vertex)
		for _, successor := range g.ListSuccessors(vertex) {
			if preorder[successor] == 0 {
				lowLink = min(lowLink, visit(successor))
			} else if roots[successor] == unassigned {
				lowLink = min(lowLink, preorder[successor])
			}
		}
		if lowLink == preorder[vertex] {
			for _, member := range stack[stackDepth:] {
				roots[member] = vertex
			}
			stack = stack[:stackDepth]
		}
		return lowLink
	}
	for vertex := range roots {
		if preorder[vertex] == 0 {
			visit(Vertex(vertex))
		}
	}
	return roots
}
