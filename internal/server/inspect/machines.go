package inspect

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// machineSummary has what the diagnosis of an instance needs of its machine. A service's instances are
// scattered over the machines, and unlike the plan's and the ledger's tables this one fits the CPU cache.
type machineSummary struct {
	domain region.DomainID
	outage blockerKey // if it is silent
	// isConfirmed is false for a removed machine, although its agent may still be heard.
	isConfirmed, isProgressing bool
	isHandedOver, isCrowded    bool
	// isInRebootLoop is false once the machine stays silent, which outage then describes.
	isInRebootLoop bool
	// lacksLocalDependency means that the target of some edge with machine scope is not ready there.
	lacksLocalDependency bool
	// isOrdinary means that only its max_starts can reject a start.
	isOrdinary, isSaturated bool
}

// summarizeMachines sets what needs no regionSummary.
func (d *Diagnosis) summarizeMachines() {
	d.machines = make([]machineSummary, len(d.plan.Machines))
	for id := range region.MachineID(len(d.machines)) {
		machine, record := &d.plan.Machines[id], d.state.GetMachine(id)
		d.machines[id] = machineSummary{
			domain:       machine.Domain,
			isConfirmed:  record.Status.IsConfirmed() && !machine.IsRemoved,
			isHandedOver: record.Owner == ledger.OwnerScheduler,
			isOrdinary:   d.state.IsMachineGrantable(id) && len(d.plan.ListHostedInstances(id)) == len(machine.Instances) && len(d.state.ListHostedReplacements(id)) == 0,
			isSaturated:  d.state.IsMachineSaturated(id),
		}
	}
	d.bootSeconds, d.areMachinesBooting = d.estimateBootSeconds(), d.isBootRecent()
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

// completeMachines follows summarizeMachines and the regionSummary.
func (d *Diagnosis) completeMachines() {
	for id := range region.MachineID(len(d.machines)) {
		machine, load := &d.machines[id], &d.byMachine[id]
		machine.isCrowded = load.startingCount > 0 && isCrowded(int64(load.startingCount), 1, int64(d.plan.Machines[id].MaxStarts))
		machine.isProgressing, machine.outage = load.isProgressing, d.findOutage(id)
		isDark := !machine.isConfirmed && (machine.outage.isOverdue || d.capture.losses.IsLost(id))
		machine.isInRebootLoop = d.state.IsInRebootLoop(id) && !isDark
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
