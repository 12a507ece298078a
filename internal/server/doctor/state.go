package doctor

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// CheckState checks what the ledger has recorded about the region.
func CheckState(state *ledger.State) []client.Check {
	checks := []client.Check{CheckPause(state.IsPaused()), checkDowntimeHolds(state), checkPlacement(state), checkRemovedMachines(state), checkMissingGates(state)}
	return slices.Concat(checks, checkGates(state), checkDuplicatesBehindGates(state))
}

func checkDowntimeHolds(state *ledger.State) client.Check {
	compiled := state.Plan()
	return rule{
		"holds", "no instance is held after going down in standby", "instances went down in standby, and no recovery would start them",
		"If one was retired or failed over, remove it from the manifest and run lumen apply. Otherwise run lumen start SERVICE/INDEX --reason TEXT.",
	}.buildCheck(column.Map(state.ListDowntimeHolds(), func(id region.InstanceID) string {
		return compiled.FormatInstance(id) + " on " + compiled.Machines[compiled.Instances[id].Machine].Name
	}))
}

// checkPlacement fails if the plan does not describe what runs. During a recovery nothing is expected to run yet.
func checkPlacement(state *ledger.State) client.Check {
	compiled := state.Plan()
	var findings []string
	if compiled.CountInstances() == compiled.CountRemovedInstances() {
		findings = append(findings, "the plan declares no instance")
	}
	for _, id := range compiled.Order {
		service, expectedCount := &compiled.Services[id], state.ReadySet().CountReadyReplacements(id)
		hasForeignInstance := state.IsStandby()
		for _, instance := range service.Instances {
			isForeign := state.IsStandby() || state.GetMachine(compiled.Instances[instance].Machine).Owner == ledger.OwnerScheduler
			hasForeignInstance = hasForeignInstance || isForeign
			if !isForeign || !state.CanProbe(instance) || state.ReadySet().IsReady(instance) {
				expectedCount++
			}
		}
		if hasForeignInstance && expectedCount < service.MinReady && service.Type != manifest.TypeOneshot {
			findings = append(findings, fmt.Sprintf("%s has %d ready of min_ready %d", service.Name, state.ReadySet().CountReady(id), service.MinReady))
		}
	}
	return rule{
		"placement", "the plan declares instances, and no handed-over service is below min_ready", "the plan does not match what runs",
		"Start the services in the normal scheduler, or export its present placement and run lumen apply. lumen plans and lumen rollback undo a wrong export.",
	}.buildCheck(findings)
}

// checkRemovedMachines finds the power that only an operator frees.
func checkRemovedMachines(state *ledger.State) client.Check {
	compiled := state.Plan()
	var findings []string
	for id := range region.MachineID(len(compiled.Machines)) {
		machine := &compiled.Machines[id]
		switch {
		case !machine.IsRemoved || state.GetMachine(id).Status.IsConfirmed():
		case state.AwaitsStayOff(id):
			findings = append(findings, fmt.Sprintf("%s is charged %v W: lumen stay-off machine/%[1]s --reason TEXT", machine.Name, sumDraw(state, id)+machine.IdleWatts))
		case !state.IsMachineIdle(id):
			findings = append(findings, fmt.Sprintf("%s is charged %v W: lumen fence machine/%[1]s --reason TEXT", machine.Name, sumDraw(state, id)))
		}
	}
	return rule{
		"removed_machines", "no removed machine is both silent and charged", "removed machines are silent, and still hold power",
		"Make sure that each is powered off, and then run its command.",
	}.buildCheck(findings)
}

func sumDraw(state *ledger.State, machine region.MachineID) (watts region.Milliwatts) {
	for _, id := range state.ListHosted(machine) {
		watts += state.GetInstanceDraw(id) + state.GetPreparationDraw(id)
	}
	return watts
}
