package topology

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// AddUndeclaredEdges returns a copy whose Graph also has the given hard edges, by dependent, which no plan knows. They
// bring no start limit. Soft is empty, since failed starts may then end the wait for any soft edge early.
func (t *Topology) AddUndeclaredEdges(edges map[region.ServiceID][]manifest.Dependency) *Topology {
	completed := *t.Manifest
	completed.Services = slices.Clone(t.Services)
	for id, added := range edges {
		completed.Services[id].DependsOn = slices.Concat(t.Services[id].DependsOn, added)
	}
	extended := *t
	extended.Graph = newGraph(&completed)
	extended.Limiters, extended.Soft = t.Limiters, make([][]manifest.Dependency, len(t.Services))
	return &extended
}
