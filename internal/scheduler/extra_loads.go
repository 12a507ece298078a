package scheduler

import (
	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// extraLoads has, by domain, the power that the demands of the plan omit.
type extraLoads struct {
	// charges is what no admissionRecord covers and no start is going to return: formerDraws, the surges on lost machines, and
	// what a replacement of an earlier plan draws above the present run_watts.
	charges            []region.Milliwatts
	replacementDemands []region.Milliwatts // the steady draw of all replacements, and their largest surge
	formerDraws        []region.Milliwatts // the result of SumFormerSteadyDraws

	isOutdated, areFormerDrawsOutdated bool
}

// refreshFormerDraws visits every instance.
func (e *extraLoads) refreshFormerDraws(state *ledger.State) {
	e.formerDraws, e.isOutdated, e.areFormerDrawsOutdated = state.SumFormerSteadyDraws(), true, false
}

// refreshLoads returns the number of instances that it has visited.
func (e *extraLoads) refreshLoads(state *ledger.State, lostMachines *bitset.BitSet) (stepCount int) {
	if !e.isOutdated {
		return 0
	}
	compiled := state.Plan()
	e.isOutdated = false
	e.charges, e.replacementDemands = make([]region.Milliwatts, len(compiled.Domains)), make([]region.Milliwatts, len(compiled.Domains))
	copy(e.charges, e.formerDraws)
	addCharge := func(id region.InstanceID, machine region.MachineID) {
		watts := max(0, state.GetInstanceDraw(id)-compiled.GetService(id.Original()).GetSteadyWatts()) + state.GetPreparationDraw(id)
		for _, domain := range compiled.GetDomainPath(machine) {
			e.charges[domain] += watts
		}
	}
	for machine := range lostMachines.EachSet() {
		for _, id := range compiled.Machines[machine].Instances {
			addCharge(id, region.MachineID(machine))
		}
		stepCount += len(compiled.Machines[machine].Instances)
	}
	surges := make([]region.Milliwatts, len(compiled.Domains))
	for _, id := range state.ListReplacements() {
		service, machine := compiled.GetService(id.Original()), state.GetPlacement(id).Machine
		if lostMachines.Test(uint(machine)) || !state.GetInstance(id).Phase.DrawsStartWatts() {
			addCharge(id, machine)
		}
		for _, domain := range compiled.GetDomainPath(machine) {
			e.replacementDemands[domain] += service.GetSteadyWatts() + max(0, getSurgeWatts(service)-surges[domain])
			surges[domain] = max(surges[domain], getSurgeWatts(service))
		}
		stepCount++
	}
	return stepCount
}
