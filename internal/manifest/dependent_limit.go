package manifest

import "lumen.example/lumen.git/internal/base/region"

// LimitsPerService is the number of DependentLimitIDs of each service.
const LimitsPerService = 2

// DependentLimitID names the max_dependent_starts or the max_dependent_load of one service. The IDs are dense.
type DependentLimitID uint32

// NewDependentLimitID names the max_dependent_load of a service if isLoad, and else its max_dependent_starts.
func NewDependentLimitID(service region.ServiceID, isLoad bool) DependentLimitID {
	if isLoad {
		return DependentLimitID(service)*LimitsPerService + 1
	}
	return DependentLimitID(service) * LimitsPerService
}

// Service returns the service that declares the limit.
func (id DependentLimitID) Service() region.ServiceID { return region.ServiceID(id / LimitsPerService) }

// IsLoad reports whether the limit also counts warmups, and dependents by soft edges.
func (id DependentLimitID) IsLoad() bool { return id%LimitsPerService == 1 }

// Key returns the limit's key in a manifest.
func (id DependentLimitID) Key() string {
	if id.IsLoad() {
		return "max_dependent_load"
	}
	return "max_dependent_starts"
}

// IsHeldIn reports whether an instance of a dependent counts toward the limit in phase.
func (id DependentLimitID) IsHeldIn(phase region.Phase) bool {
	return phase == region.PhaseStarting || id.IsLoad() && phase.DrawsStartWatts()
}

// GetDependentLimit returns the value of one of the policy's own limits, or 0 if there is none.
func (p *Policy) GetDependentLimit(id DependentLimitID) int {
	if id.IsLoad() {
		return p.MaxDependentLoad
	}
	return p.MaxDependentStarts
}
