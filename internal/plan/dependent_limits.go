package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// CountDependentLimits returns the length of a table that is indexed by manifest.DependentLimitID.
func (p *Plan) CountDependentLimits() int { return manifest.LimitsPerService * len(p.Services) }

// GetDependentLimit returns the value of a limit, or 0 if there is none.
func (p *Plan) GetDependentLimit(id manifest.DependentLimitID) int {
	return p.Services[id.Service()].GetDependentLimit(id)
}

// FormatDependentLimit returns the key and the service of a limit.
func (p *Plan) FormatDependentLimit(id manifest.DependentLimitID) string {
	return id.Key() + " of " + p.Services[id.Service()].Name
}

// FindDependentLimits returns the distinct limits of its dependencies that the starts of a service count toward.
func (p *Plan) FindDependentLimits(service region.ServiceID) (limits []manifest.DependentLimitID) {
	for _, edgeID := range p.Services[service].Dependencies {
		edge := p.Edges[edgeID]
		for _, isLoad := range []bool{false, true} {
			if id := manifest.NewDependentLimitID(edge.To, isLoad); (isLoad || !edge.Soft) && p.GetDependentLimit(id) > 0 && !slices.Contains(limits, id) {
				limits = append(limits, id)
			}
		}
	}
	return limits
}
