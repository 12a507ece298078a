package ledger

import (
	"slices"

	"lumen/internal/plan"
	"lumen/internal/region"
)

// carryRecords returns the records as they are under next, a successor of the active plan.
func (s *State) carryRecords(next *plan.Plan) records {
	carried := s.records
	carried.instances, carried.budgets, carried.waivers = s.carryInstances(next), s.CarryBudgets(next), s.carryWaivers(next)
	carried.machines = append(slices.Clip(s.machines), make([]Machine, len(next.Machines)-len(s.machines))...)
	carried.plans.formerWatts, carried.plans.formerDomains = s.carryWatts(next), s.carryDomains(next)
	return carried
}

func (s *State) carryInstances(next *plan.Plan) []Instance {
	instances := make([]Instance, len(next.Instances))
	copy(instances, s.instances)
	isRelocated := map[region.InstanceID]bool{}
	for _, relocation := range plan.ListRelocations(s.plan, next) {
		isRelocated[relocation.Destination] = true
	}
	isDomainHeld := s.findHeldDomains(len(next.Domains))
	for i, placement := range next.Instances {
		switch record := &instances[i]; {
		case placement.IsRemoved:
			if record.Phase == region.PhaseObserved { // nothing probes it any longer
				record.Phase = region.PhaseIdle
			}
		case i >= len(s.instances) || s.plan.Instances[i].IsRemoved:
			// What an operator has stopped as a whole stays stopped.
			record.Failures, record.Hold = 0, record.Hold&HoldStopping
			if isDomainHeld[next.Machines[placement.Machine].Domain] || s.isServiceHeld(placement.Service) && !isRelocated[region.InstanceID(i)] {
				record.Hold |= HoldGrants
			}
		case record.Failures > 0 && next.Services[placement.Service].LaunchChangeCount != s.plan.Services[placement.Service].LaunchChangeCount:
			record.Failures = 0 // the new command may be the repair
		}
	}
	return instances
}

func (s *State) isServiceHeld(id region.ServiceID) bool {
	return int(id) < len(s.services) && s.services[id].Held > 0 && int(s.services[id].Held) == len(s.plan.Services[id].Instances)
}

// findHeldDomains returns, by domain, whether its own machines declare instances and all of those are held.
func (s *State) findHeldDomains(domainCount int) []bool {
	isHeld, hasFreeInstance := make([]bool, domainCount), make([]bool, domainCount)
	for i := range s.plan.Machines {
		if machine := &s.plan.Machines[i]; !hasFreeInstance[machine.Domain] && len(machine.Instances) > 0 {
			hasFreeInstance[machine.Domain] = slices.ContainsFunc(machine.Instances, func(id region.InstanceID) bool { return !s.instances[id].IsHeld() })
			isHeld[machine.Domain] = !hasFreeInstance[machine.Domain]
		}
	}
	return isHeld
}

// CarryBudgets returns the budgets under next. One that an operator has set lasts until the manifest's own value changes.
func (s *State) CarryBudgets(next *plan.Plan) []region.Milliwatts {
	budgets := make([]region.Milliwatts, len(next.Domains))
	for id := range budgets {
		if budgets[id] = next.Domains[id].Budget; id < len(s.budgets) && budgets[id] == s.plan.Domains[id].Budget {
			budgets[id] = s.budgets[id]
		}
	}
	return budgets
}

func (s *State) carryWaivers(next *plan.Plan) []WaiverCause {
	causes := map[plan.Edge]WaiverCause{}
	for id, cause := range s.waivers {
		if cause != NotWaived {
			causes[s.plan.Edges[id]] = cause
		}
	}
	waivers := make([]WaiverCause, len(next.Edges))
	for id, edge := range next.Edges {
		waivers[id] = causes[edge]
	}
	return waivers
}
