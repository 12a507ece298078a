// Package readyset holds a region's ready records, and replicates them as deltas. It does no I/O.
package readyset

import (
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// Set holds which instances have a ready record and which machines are confirmed. An instance is
// ready while it has a record and its machine is confirmed. A Set is not safe for concurrent use.
type Set struct {
	plan      *plan.Plan
	recorded  *bitset.BitSet
	confirmed *bitset.BitSet
	services  []serviceCounts
	// replacements holds the ready ones, sorted. No list is modified in place, so views share them.
	replacements map[region.ServiceID][]plan.Replacement
}

type serviceCounts struct {
	recorded, ready int32
	loweredMinReady uint32 // or 0
}

// NewSet returns a set with no record and no confirmed machine.
func NewSet(compiled *plan.Plan) *Set {
	return &Set{
		plan:      compiled,
		recorded:  bitset.New(uint(len(compiled.Instances))),
		confirmed: bitset.New(uint(len(compiled.Machines))),
		services:  make([]serviceCounts, len(compiled.Services)),

		replacements: map[region.ServiceID][]plan.Replacement{},
	}
}

// Clone returns an independent copy.
func (s *Set) Clone() *Set {
	return &Set{s.plan, s.recorded.Clone(), s.confirmed.Clone(), slices.Clone(s.services), maps.Clone(s.replacements)}
}

// Plan returns the plan that the set's IDs refer to.
func (s *Set) Plan() *plan.Plan { return s.plan }

// IsRecorded reports whether instance has a ready record, suspended or not.
func (s *Set) IsRecorded(instance region.InstanceID) bool { return s.recorded.Test(uint(instance)) }

// IsConfirmed reports whether the records of machine count.
func (s *Set) IsConfirmed(machine region.MachineID) bool { return s.confirmed.Test(uint(machine)) }

// IsReady reports whether instance has a ready record on a confirmed machine.
func (s *Set) IsReady(instance region.InstanceID) bool {
	return s.IsRecorded(instance) && s.IsConfirmed(s.plan.Instances[instance].Machine)
}

// CountReady returns the number of ready instances of service, replacements included.
func (s *Set) CountReady(service region.ServiceID) int { return int(s.services[service].ready) }

// CountReadyReplacements returns the part of CountReady that no plan declares.
func (s *Set) CountReadyReplacements(service region.ServiceID) int {
	return len(s.replacements[service])
}

// CountRecorded returns the number of ready records of service, suspended ones included.
func (s *Set) CountRecorded(service region.ServiceID) int { return int(s.services[service].recorded) }

// IsServiceReady reports whether at least min_ready instances of service are ready.
func (s *Set) IsServiceReady(service region.ServiceID) bool {
	return s.CountReady(service) >= s.GetMinReady(service)
}

// IsEdgeSatisfied reports whether the target of edge is ready for a dependent on machine.
func (s *Set) IsEdgeSatisfied(edge plan.Edge, machine region.MachineID) bool {
	return isEdgeSatisfied(s, edge, machine)
}

// AreHardDependenciesReady reports whether every hard edge of an instance is satisfied.
func (s *Set) AreHardDependenciesReady(instance region.InstanceID) bool {
	return areHardDependenciesReady(s, s.plan.Instances[instance.Original()], instance.IsPreparation())
}

// IsGateOpen is AreHardDependenciesReady for a placement, which may be that of a replacement.
func (s *Set) IsGateOpen(placement plan.Instance) bool {
	return areHardDependenciesReady(s, placement, false)
}

// SetRecorded adds or withdraws the record of instance.
func (s *Set) SetRecorded(instance region.InstanceID, recorded bool) {
	if s.IsRecorded(instance) == recorded {
		return
	}
	s.recorded.SetTo(uint(instance), recorded)
	placement := &s.plan.Instances[instance]
	counts := &s.services[placement.Service]
	counts.recorded += getIncrement(recorded)
	if s.IsConfirmed(placement.Machine) {
		counts.ready += getIncrement(recorded)
	}
}

// SetConfirmed confirms or suspends machine.
func (s *Set) SetConfirmed(machine region.MachineID, confirmed bool) {
	if s.IsConfirmed(machine) == confirmed {
		return
	}
	s.confirmed.SetTo(uint(machine), confirmed)
	for _, instance := range s.plan.Machines[machine].Instances {
		if s.IsRecorded(instance) {
			counts := &s.services[s.plan.Instances[instance].Service]
			counts.ready += getIncrement(confirmed)
		}
	}
}

func getIncrement(added bool) int32 {
	if added {
		return 1
	}
	return -1
}
