package doctor

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// checkGates finds the machines whose gate could never open after a reboot in standby. Gated instances do not
// count, because grants start them in turn. There is no such check without handover_after.
func checkGates(state *ledger.State) []client.Check {
	if !state.HasAutomaticHandover() {
		return nil
	}
	compiled := state.Plan()
	steadyDraws, surges := make([]region.Milliwatts, len(compiled.Domains)), make([]region.Milliwatts, len(compiled.Machines))
	for machine := range region.MachineID(len(compiled.Machines)) {
		var steady region.Milliwatts
		for _, id := range compiled.Machines[machine].Instances {
			service := compiled.GetService(id)
			steady += service.GetSteadyWatts()
			if !state.IsGated(id) {
				surges[machine] += service.StartWatts - service.GetSteadyWatts()
			}
		}
		for _, domain := range compiled.GetDomainPath(machine) {
			steadyDraws[domain] += steady
		}
	}
	var findings []string
	for machine, surge := range surges {
		for _, domain := range compiled.GetDomainPath(region.MachineID(machine)) {
			if headroom := max(0, state.GetBudget(domain)-compiled.Domains[domain].IdleWatts-steadyDraws[domain]); surge > headroom {
				findings = append(findings, fmt.Sprintf("%s needs %v W, and domain %s has %v W above its steady draw",
					compiled.Machines[machine].Name, surge, compiled.Domains[domain].Name, headroom))
				break
			}
		}
	}
	return []client.Check{rule{
		"gates", "every gate can open within the budgets", "after a reboot in standby, these gates would wait for an operator",
		"Declare their services as gated, or correct start_watts or budget_watts, and run lumen apply.",
	}.buildCheck(findings)}
}

// checkDuplicatesBehindGates finds the gates that only an operator can open. It exists only while there is one.
func checkDuplicatesBehindGates(state *ledger.State) []client.Check {
	compiled := state.Plan()
	var findings []string
	for id := range region.MachineID(len(compiled.Machines)) {
		if machine := state.GetMachine(id); !state.IsStandby() || !machine.Status.IsConfirmed() || machine.Owner == ledger.OwnerScheduler {
			continue
		}
		if instance, exists := state.FindDuplicateBehindGate(id); exists {
			findings = append(findings, compiled.FormatInstance(instance)+" on "+compiled.Machines[id].Name)
		}
	}
	if len(findings) == 0 {
		return nil
	}
	return []client.Check{rule{
		"duplicates", "", "gates stay closed, because these instances may run elsewhere",
		"Give the normal scheduler and lumen apply their present placement. lumen handover --force opens the gates regardless.",
	}.buildCheck(findings)}
}

// checkMissingGates finds the handed-over machines on which the next recovery would start nothing.
func checkMissingGates(state *ledger.State) client.Check {
	compiled := state.Plan()
	var findings []string
	for id := range region.MachineID(len(compiled.Machines)) {
		needsGate := func(instance region.InstanceID) bool { return !state.IsGated(instance) }
		if machine := state.GetMachine(id); machine.Status.IsConfirmed() && machine.MayLackGate() && slices.ContainsFunc(compiled.Machines[id].Instances, needsGate) {
			findings = append(findings, compiled.Machines[id].Name)
		}
	}
	return rule{
		"gate_calls", "no handed-over machine lacks lumen gate", "lumen gate has not run on these machines since their boot, and a recovery starts nothing there without it",
		"Make the normal scheduler's unit wait for lumen gate, as in docs/handover.md, and run that command once on each machine.",
	}.buildCheck(findings)
}
