package inspect

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// machineSummary has what the diagnosis of an instance needs of its machine. A service's instances are
// scattered over the machines, and unlike the plan's and the ledger's tables this one fits the CPU cache.
type machineSummary struct {
	domain                  region.DomainID
	outage                  obstacle // if it is silent
	isHandedOver, isCrowded bool
	// lacksLocalDependency means that the target of some edge with machine scope is not ready there.
	lacksLocalDependency bool
	// isOrdinary means that only its max_starts can reject a start.
	isOrdinary, isSaturated bool
}

// summarizeMachines needs the census.
func (d *Diagnosis) summarizeMachines() {
	d.machines = make([]machineSummary, len(d.plan.Machines))
	for id := range region.MachineID(len(d.machines)) {
		machine := &d.plan.Machines[id]
		d.machines[id] = machineSummary{
			domain:       machine.Domain,
			isHandedOver: d.state.GetMachine(id).Owner == ledger.OwnerScheduler,
			isCrowded:    isCrowded(int64(d.byMachine[id].Starting), 1, int64(machine.MaxStarts)),
			isOrdinary:   d.state.IsMachineGrantable(id) && len(d.plan.ListHostedInstances(id)) == len(machine.Instances),
			isSaturated:  d.state.IsMachineSaturated(id),
		}
		d.machines[id].outage = d.findOutage(id)
	}
	isVisited := make([]bool, len(d.plan.Services))
	for _, edge := range d.plan.Edges {
		if !edge.MachineScope || isVisited[edge.To] {
			continue
		}
		isVisited[edge.To] = true
		for _, id := range d.plan.Services[edge.To].Instances {
			if !d.state.ReadySet().IsReady(id) {
				d.machines[d.plan.Instances[id].Machine].lacksLocalDependency = true
			}
		}
	}
}

func (d *Diagnosis) getDomainPath(machine region.MachineID) []region.DomainID {
	return d.plan.Domains[d.machines[machine].domain].Path
}

// checkStart is State.CheckStart for an idle instance whose dependencies are known to be ready.
func (d *Diagnosis) checkStart(id region.InstanceID) ledger.Rejection {
	switch machine := &d.machines[d.plan.Instances[id].Machine]; {
	case !machine.isOrdinary:
		return d.state.CheckStart(id)
	case machine.isSaturated:
		return ledger.Rejection{Reason: ledger.ReasonMachineLimit}
	default:
		return d.state.CheckSharedCapacity(id)
	}
}
