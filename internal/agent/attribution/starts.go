// Package attribution finds the instances that ask discovery for a service that is not ready and that they do not
// declare. Watcher identifies the client of such a lookup, and Table holds what the machine reports (journal/lookup-attribution.md).
package attribution

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// Starts lists the launched grants of a machine that have not been ready. It is immutable.
type Starts struct {
	Plan   *plan.Plan
	Grants []region.Grant
}

// HasSuspect reports whether a lookup of service can be evidence of an undeclared dependency.
func (s *Starts) HasSuspect(service region.ServiceID) bool {
	return slices.ContainsFunc(s.Grants, func(grant region.Grant) bool { return !IsDeclared(s.Plan, grant.Instance, service) })
}

// ListSuspects returns the starts that do not declare service.
func (s *Starts) ListSuspects(service region.ServiceID) []region.Grant {
	return slices.DeleteFunc(slices.Clone(s.Grants), func(grant region.Grant) bool { return IsDeclared(s.Plan, grant.Instance, service) })
}

// IsDeclared reports whether target is the service of instance, or a hard dependency of it. A soft edge that was broken or waived may truly be hard.
func IsDeclared(compiled *plan.Plan, instance region.InstanceID, target region.ServiceID) bool {
	service := compiled.GetServiceID(instance)
	return service == target || slices.ContainsFunc(compiled.Services[service].Dependencies, func(edge plan.EdgeID) bool {
		return compiled.Edges[edge].To == target && !compiled.Edges[edge].Soft
	})
}

// Evidence is one lookup of a service that was not ready.
type Evidence struct {
	Time    clock.Instant
	Starts  *Starts // at that time; its plan defines Service
	Service region.ServiceID
	// Owner is the grant that has asked. If it is the zero value, any of Candidates may have.
	Owner      region.Grant
	Candidates []region.Grant
}
