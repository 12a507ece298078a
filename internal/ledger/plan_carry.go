package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// carryRecords returns the records as they are under next, a successor of the active plan.
func (s *State) carryRecords(next *plan.Plan) records {
	carried, reused := s.records, plan.ListReusedRows(s.plan, next)
	var added Machine
	if s.isStandby || s.hasHandedOver {
		added.Owner = OwnerScheduler
	}
	parallel.Run(
		func() { carried.instances = s.carryInstances(next, reused.Instances) },
		func() {
			if downtimes := s.downtime.downtimes; downtimes != nil {
				carried.downtime.downtimes, carried.downtime.reviewTime = slices.Concat(downtimes, make([]downtime, len(next.Instances)-len(downtimes))), 0
			}
			carried.budgets, carried.waivers, carried.preparations = s.CarryBudgets(next), s.carryWaivers(next), s.carryPreparations(next)
		},
		func() {
			carried.machines = slices.Concat(s.machines, slices.Repeat([]Machine{added}, len(next.Machines)-len(s.machines)))
			carried.plans.formerWatts, carried.plans.formerDomains = s.carryWatts(next), s.carryDomains(next)
		})
	resetReusedRows(&carried, reused, added)
	s.carryStops(next, &carried, reused.Instances)
	carried.lowered, carried.waivedMachines = s.carryMinReadies(next), s.carryWaivedMachines(next)
	carried.observedEdges, carried.windows = s.carryObservedEdges(next), s.carryWindows(next)
	return carried
}

func (s *State) carryInstances(next *plan.Plan, reused []region.InstanceID) []Instance {
	isRelocated := map[region.InstanceID]bool{}
	for _, relocation := range plan.ListRelocations(s.plan, next) {
		isRelocated[relocation.Origin], isRelocated[relocation.Destination] = true, true
	}
	var instances []Instance
	var isDomainHeld []bool
	parallel.Run(func() { instances = s.copyInstances(next, reused) }, func() { isDomainHeld = s.findHeldDomains(next, isRelocated) })
	for i := range next.Instances {
		placement := &next.Instances[i]
		if instances[i].IsHeldAfterDowntime() && (next.Services[placement.Service].Replace == manifest.ReplaceAlways || next.Services[placement.Service].Type == manifest.TypeGated) {
			instances[i].Hold &^= HoldDowntime
		}
		switch record := &instances[i]; {
		case placement.IsRemoved:
			record.Hold &^= HoldCaller
			if record.Phase == region.PhaseObserved { // nothing probes it any longer
				record.Phase = region.PhaseIdle
			}
		case i >= len(s.instances) || s.plan.Instances[i].IsRemoved:
			// What an operator has stopped as a whole stays stopped.
			record.Failures, record.Hold = 0, record.Hold&(HoldStopping|HoldPreempting|lastingHolds)
			if isDomainHeld[next.Machines[placement.Machine].Domain] || s.isServiceHeld(placement.Service) && !isRelocated[region.InstanceID(i)] {
				record.Hold |= HoldGrants
			}
		case record.Failures > 0 && next.Services[placement.Service].LaunchChangeCount != s.plan.Services[placement.Service].LaunchChangeCount:
			record.Failures = 0 // the new command may be the repair
		case record.Failures > 0 && next.GetDirectoryDecision(region.InstanceID(i)) != s.plan.GetDirectoryDecision(region.InstanceID(i)):
			record.Failures = 0
		}
	}
	return instances
}

func (s *State) isServiceHeld(id region.ServiceID) bool {
	return int(id) < len(s.services) && s.services[id].Held > 0 && int(s.services[id].Held) == len(s.plan.Services[id].Instances)
}

// findHeldDomains returns, by domain of next, whether it lies in a domain that declares instances and holds them all.
// Relocated instances do not count, because a move requires their stop.
func (s *State) findHeldDomains(next *plan.Plan, isRelocated map[region.InstanceID]bool) []bool {
	hasHeld, hasFree := make([]bool, len(next.Domains)), make([]bool, len(next.Domains))
	isHeld := func(id region.InstanceID) bool { return s.instances[id].IsHeld() && !isRelocated[id] }
	isFree := func(id region.InstanceID) bool { return !s.instances[id].IsHeld() }
	for machine := range region.MachineID(len(s.plan.Machines)) {
		flags, instances := hasFree, s.plan.Machines[machine].Instances
		if !slices.ContainsFunc(instances, isFree) {
			flags = hasHeld
			if !slices.ContainsFunc(instances, isHeld) {
				continue
			}
		}
		for _, domain := range s.plan.GetDomainPath(machine) {
			flags[domain] = true
		}
	}
	return column.Map(next.Domains, func(domain plan.Domain) bool {
		return slices.ContainsFunc(domain.Path, func(id region.DomainID) bool { return hasHeld[id] && !hasFree[id] })
	})
}

// CarryBudgets returns the budgets under next. One that an operator has set lasts until the manifest's own value changes.
func (s *State) CarryBudgets(next *plan.Plan) []region.Milliwatts {
	budgets := make([]region.Milliwatts, len(next.Domains))
	for id, domain := range next.Domains {
		budgets[id] = domain.Budget
		if s.plan.HasDomain(region.DomainID(id), domain.Name) && domain.Budget == s.plan.Domains[id].Budget {
			budgets[id] = s.budgets[id]
		}
	}
	return budgets
}

func (s *State) carryWaivers(next *plan.Plan) []WaiverCause {
	causes := map[plan.Edge]WaiverCause{}
	for id, cause := range s.waivers {
		if cause != NotWaived && cause != WaivedByCycle { // next may lack the cycle; otherwise the leader waives it again
			causes[s.plan.Edges[id]] = cause
		}
	}
	waivers := make([]WaiverCause, len(next.Edges))
	for id, edge := range next.Edges {
		waivers[id] = causes[edge]
	}
	return waivers
}
