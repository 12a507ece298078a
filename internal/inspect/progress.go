// Package inspect describes the state of a recovery to an operator. It changes nothing.
package inspect

import (
	"fmt"

	"lumen/client"
	"lumen/internal/ledger"
	"lumen/internal/plan"
	"lumen/internal/region"
	"lumen/internal/scheduler"
)

// maxListedServices bounds Progress.Unserved.
const maxListedServices = 100

// SummarizeProgress counts the machines, instances and services by state.
func SummarizeProgress(state *ledger.State, planner *scheduler.Scheduler) *client.Progress {
	compiled := state.Plan()
	progress := &client.Progress{
		LedgerIndex: uint64(state.Index()),
		Generation:  uint32(state.Generation()),
		Machines:    countMachines(state),
		Instances:   countInstances(state, planner),
		Services:    client.ServiceCounts{Total: len(compiled.Services)},
		Unserved:    []client.UnservedService{},
	}
	for id := range compiled.Domains {
		domain := region.DomainID(id)
		progress.Domains = append(progress.Domains, client.DomainPower{
			Name: compiled.Domains[id].Name, DrawWatts: state.GetDraw(domain).Watts(), BudgetWatts: state.GetBudget(domain).Watts(),
		})
	}
	for id := range compiled.Services {
		switch compiled.Services[id].Admission {
		case plan.Refused:
			progress.Services.Refused++
		case plan.Blocked:
			progress.Services.Blocked++
		}
	}
	// In dependency order, so that root causes come first.
	for _, id := range compiled.Order {
		if state.ReadySet().IsServiceReady(id) {
			progress.Services.Ready++
		} else if len(progress.Unserved) < maxListedServices {
			progress.Unserved = append(progress.Unserved, client.UnservedService{
				Name: compiled.Services[id].Name, Ready: state.ReadySet().CountReady(id), MinReady: compiled.Services[id].MinReady,
				Reason: describeWait(state, planner, id),
			})
		}
	}
	return progress
}

func countMachines(state *ledger.State) client.MachineCounts {
	counts := client.MachineCounts{Total: len(state.Plan().Machines)}
	for id := range counts.Total {
		switch machine := state.GetMachine(region.MachineID(id)); {
		case machine.Status.IsConfirmed():
			counts.Confirmed++
		case machine.Registration == 0:
			counts.Unregistered++
		default:
			counts.Suspended++
		}
	}
	return counts
}

func countInstances(state *ledger.State, planner *scheduler.Scheduler) client.InstanceCounts {
	counts := client.InstanceCounts{Total: len(state.Plan().Instances)}
	for i, placement := range state.Plan().Instances {
		id := region.InstanceID(i)
		switch phase := state.GetInstance(id).Phase; {
		case !state.ReadySet().IsConfirmed(placement.Machine):
			counts.OnSilentMachines++
		case phase.IsReady():
			counts.Ready++
		case phase == region.PhaseStarting:
			counts.Starting++
			if planner.IsOverdue(id) {
				counts.Slow++
			}
		case phase.IsOpen():
			counts.Unready++
		case planner.IsLeftOut(id) && state.Plan().GetService(id).Admission == plan.Admitted:
			counts.LeftOut++
		default:
			counts.Waiting++
		}
	}
	return counts
}

// describeWait gives the most common reason for which the instances of a service are not ready.
func describeWait(state *ledger.State, planner *scheduler.Scheduler, id region.ServiceID) string {
	const maxSampleCount = 64
	if rejection := state.CheckGate(id); rejection.Reason != ledger.ReasonNone {
		return describeRejection(state.Plan(), rejection)
	}
	counts, commonest, sampleCount := map[string]int{}, "no instance is declared", 0
	for _, instance := range state.Plan().Services[id].Instances {
		if state.ReadySet().IsReady(instance) {
			continue
		}
		reason := describeInstance(state, planner, instance)
		if counts[reason]++; counts[reason] > counts[commonest] {
			commonest = reason
		}
		if sampleCount++; sampleCount == maxSampleCount {
			break
		}
	}
	return commonest
}

func describeInstance(state *ledger.State, planner *scheduler.Scheduler, id region.InstanceID) string {
	switch record := state.GetInstance(id); {
	case !state.ReadySet().IsConfirmed(state.Plan().Instances[id].Machine):
		return "its machines are silent"
	case planner.IsOverdue(id):
		return "slow: starting for over 2 minutes beyond start_estimate"
	case record.Phase == region.PhaseStarting && record.Failures == 0:
		return "starting"
	case state.CheckRecord(id) == ledger.ReasonMaxAttempts:
		return "failed max_attempts times"
	case record.Failures > 0:
		return "retrying after failed attempts"
	case record.Phase.IsOpen():
		return "its probes fail"
	case planner.IsLeftOut(id):
		return "left out: the budgets cannot hold it"
	default:
		return describeRejection(state.Plan(), state.CheckStart(id))
	}
}

func describeRejection(compiled *plan.Plan, rejection ledger.Rejection) string {
	switch rejection.Reason {
	case ledger.ReasonDependency:
		return "waits for " + compiled.Services[rejection.Service].Name
	case ledger.ReasonLocalDependency:
		return fmt.Sprintf("waits for %s on the same machine", compiled.Services[rejection.Service].Name)
	case ledger.ReasonMachine:
		return "waits until every confirmed machine has been heard again"
	case ledger.ReasonMachineLimit:
		return "waits for its machines' max_starts"
	case ledger.ReasonServiceLimit:
		return "waits for its max_starts"
	case ledger.ReasonDependentLimit:
		return "waits for max_dependent_starts of " + compiled.Services[rejection.Service].Name
	case ledger.ReasonBudget:
		return "waits for power in " + compiled.Domains[rejection.Domain].Name
	default:
		return "waits for its group, or for capacity that is reserved for other starts"
	}
}
