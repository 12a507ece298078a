package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// Admission is an immutable summary of the admitted set.
type Admission struct {
	// Demands has, by domain, the power above the idle draw at which every order of starts fits.
	Demands []region.Milliwatts

	domains         []DomainAdmission
	plan            *plan.Plan
	isLeftOut       *bitset.BitSet // by instance
	lacksDependency bitset.BitSet  // by service
}

// DomainAdmission is zero for a domain that has always held all of its instances.
type DomainAdmission struct {
	IsFull  bool // it has refused an instance
	IsTight bool // the start order postpones members for it
	// RestartShortfall is what the capacity lacks for the largest surge beside the steady draw of all members.
	RestartShortfall region.Milliwatts
	LateWatts        region.Milliwatts // of the members that give min_ready to services behind lost machines and crash loops
	StoppedWatts     region.Milliwatts // of the stopped members
}

// CaptureAdmission copies one bit for each instance, unless the budgets admit all.
func (s *admissionState) CaptureAdmission() Admission {
	captured := Admission{Demands: s.demands, plan: s.plan}
	a := s.admitted
	if a == nil {
		return captured
	}
	captured.isLeftOut, captured.domains = a.isLeftOut.Clone(), make([]DomainAdmission, len(a.loads))
	for id := range a.byService {
		service := &a.byService[id]
		captured.lacksDependency.SetTo(uint(id), service.lacksDependency)
		for _, refused := range service.refusals {
			for _, domain := range refused.domains {
				captured.domains[domain].IsFull = true
			}
		}
	}
	for id, load := range a.loads {
		if load == nil {
			continue
		}
		domain := &captured.domains[id]
		domain.IsTight, domain.StoppedWatts = slices.Contains(s.tightDomains, region.DomainID(id)), load.pinned
		domain.RestartShortfall = max(0, load.findLargestSurge(func(region.ServiceID) bool { return true })-load.getFreeWatts(leftoverLevel-1))
		for priority := range priorityCount {
			domain.LateWatts += load.unstarted[getLevel(priority, lateRound)]
		}
	}
	return captured
}

// GetDomain returns the summary of one domain.
func (a *Admission) GetDomain(id region.DomainID) DomainAdmission {
	if a.domains == nil {
		return DomainAdmission{}
	}
	return a.domains[id]
}

// IsLeftOut reports whether a budget keeps a declared instance, or one of its hard dependencies, outside the admitted set.
func (a *Admission) IsLeftOut(id region.InstanceID) bool {
	return a.isLeftOut != nil && a.isLeftOut.Test(uint(id)) && !a.lacksDependency.Test(uint(a.plan.Instances[id].Service))
}

// FindFeasibleInstances returns the instances that run at the end of a recovery in which nothing fails. No instance of state may run.
func FindFeasibleInstances(state *ledger.State) *bitset.BitSet {
	s := newAdmissionState(newTrackedState(state, Config{}))
	s.loadDemands()
	s.updateMembers()
	var isInfeasible bitset.BitSet
	if len(s.tightDomains) > 0 {
		for _, id := range s.admitted.findStartOrder(s.tightDomains).infeasible {
			isInfeasible.Set(uint(id))
		}
	}
	feasible, counts := bitset.New(uint(len(s.instances))), make([]int, len(s.services))
	isMissing := func(id region.InstanceID) bool { return !feasible.Test(uint(id)) }
	for _, id := range s.plan.Order {
		service := &s.plan.Services[id]
		if slices.ContainsFunc(service.Dependencies, func(edgeID plan.EdgeID) bool {
			edge := &s.plan.Edges[edgeID]
			return !edge.Soft && !edge.MachineScope && counts[edge.To] < state.GetMinReady(edge.To)
		}) {
			continue
		}
		instances := slices.DeleteFunc(slices.Clone(service.Instances), func(instance region.InstanceID) bool {
			return s.IsLeftOut(instance) || isInfeasible.Test(uint(instance)) || s.hasLocalDependency(s.plan.Instances[instance].Machine, id, isMissing)
		})
		if len(instances) >= state.CountMissingMembers(id) {
			counts[id] = len(instances)
			for _, instance := range instances {
				feasible.Set(uint(instance))
			}
		}
	}
	return feasible
}

// SplitStartWatts returns the part of start_watts that an instance gives back, and the part that it keeps.
func SplitStartWatts(service *plan.Service) (surge, steady region.Milliwatts) {
	return getSurgeWatts(service), service.GetSteadyWatts()
}

// ComputeDrainSeconds returns the time that work takes at full use of capacity, of which steady is
// used up by the end.
func ComputeDrainSeconds(work, steady, capacity float64) float64 {
	return (&demand{work: work, steady: steady}).computeDrainSeconds(capacity)
}
