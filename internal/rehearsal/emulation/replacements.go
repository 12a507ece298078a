package emulation

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// PlaceReplacement must precede the first use of a replacement on machine, which no plan names. It does nothing
// for a declared instance.
func (e *Emulator) PlaceReplacement(id region.InstanceID, machine region.MachineID) {
	if !id.IsReplacement() || slices.Contains(e.hosted[machine], id) {
		return
	}
	process := e.processes.Get(id)
	e.hosted[process.host] = slices.DeleteFunc(e.hosted[process.host], func(other region.InstanceID) bool { return other == id })
	e.hosted[machine], process.host = append(e.hosted[machine], id), machine
	if !process.phase.IsOpen() {
		e.setPhase(0, id, region.PhaseIdle)
	}
}

// GetPlacement returns the row of an instance, or where a replacement was last placed.
func (e *Emulator) GetPlacement(id region.InstanceID) plan.Instance {
	if id.IsReplacement() {
		return e.config.Plan.LocateInstance(id, e.processes.Get(id).host)
	}
	return e.config.Plan.Instances[id.Original()]
}

// ListHosted returns the plan's rows on machine, and the replacements that were last placed there.
func (e *Emulator) ListHosted(machine region.MachineID) []region.InstanceID {
	return slices.Concat(e.config.Plan.ListHostedInstances(machine), e.hosted[machine])
}

func (e *Emulator) getService(id region.InstanceID) *plan.Service {
	return e.config.Plan.GetService(id.Original())
}
