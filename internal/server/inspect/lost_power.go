package inspect

import (
	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

// describePowerEvidence continues the state of a silent machine.
func describePowerEvidence(machine *ledger.Machine) string {
	var ungated string
	if machine.MayLackGate() {
		ungated = ", but not known to run lumen gate"
	}
	switch {
	case machine.IsPresumedOff:
		return ", presumed off by lumen sync"
	case machine.StaysOff:
		return ", attested to stay off"
	case machine.MayBeLate:
		return ", fenced by the fence agent" + ungated
	case machine.IsFenced:
		return ", fenced"
	case machine.WasFenced:
		return ", fenced before lumen recover; repeat that if it is still off"
	case machine.IsUnpowered:
		return ", without power by its shared feed" + ungated
	default:
		return ""
	}
}

// listStayOffHolds says what switching on needs, for all machines that stay off together.
func (d *Diagnosis) listStayOffHolds() []client.Cause {
	need := d.state.ComputeSwitchOnNeed(target.Target{})
	if need.MachineCount == 0 {
		return nil
	}
	hold := client.Cause{Kind: client.CauseStayOff, Summary: formatText("an operator keeps %s off; switching on needs %v W of headroom",
		terminal.FormatQuantity(need.MachineCount, "machine"), need.IdleWatts.Watts())}
	if need.Shortfall > 0 {
		hold.Summary += formatText(", and %s lacks %v W", d.plan.Domains[need.Domain].Name, need.Shortfall.Watts())
	}
	isListed := map[target.Target]bool{}
	for id := range region.MachineID(len(d.plan.Machines)) {
		if outage := getOutageTarget(d.machines[id].outage); d.state.IsKeptOff(id) && !isListed[outage] && len(isListed) < maxSuggestions {
			isListed[outage], hold.Subject = true, d.describeSubject(outage.Kind, outage.ID)
			hold.Remedies = append(hold.Remedies, newSuggestion("before switching "+hold.Subject.Name+" on", "it is about to be switched on", "allow-on", hold.Subject.Target))
		}
	}
	return []client.Cause{hold}
}

// listRemovedMachineHolds names the idle_watts that no plan change and no timeout frees.
func (d *Diagnosis) listRemovedMachineHolds() []client.Cause {
	hold, machineCount, watts := client.Cause{Kind: client.CauseRemovedMachine}, 0, region.Milliwatts(0)
	for id := range region.MachineID(len(d.plan.Machines)) {
		if !d.state.AwaitsStayOff(id) {
			continue
		}
		machineCount, watts = machineCount+1, watts+d.plan.Machines[id].IdleWatts
		if len(hold.Remedies) < maxSuggestions {
			hold.Subject = d.describeSubject(target.Machine, uint32(id))
			hold.Remedies = append(hold.Remedies, newSuggestion("only after making sure that "+hold.Subject.Name+" is off and cannot power on", hold.Subject.Name+" stays off", "stay-off", hold.Subject.Target))
		}
	}
	if machineCount == 0 {
		return nil
	}
	hold.Summary = formatText("%v W of idle_watts stay charged for %s", watts.Watts(), terminal.FormatQuantity(machineCount, "silent, removed machine"))
	return []client.Cause{hold}
}

// describeLostPower continues the summary of a domain whose budget is short, with what its silent machines take of it.
// The suggestion is for the machine or domain whose attestation frees the most.
func (d *Diagnosis) describeLostPower(domain region.DomainID) (summary string, suggestions []client.Remedy) {
	var idleWatts region.Milliwatts
	var largest target.Target
	wattsByOutage := map[target.Target]region.Milliwatts{}
	for id := range (target.Target{Kind: target.Domain, ID: uint32(domain)}).ListMachines(d.plan) {
		if machine, outage := d.state.GetMachine(id), d.machines[id].outage; !machine.Status.IsConfirmed() && !machine.StaysOff && (outage.isOverdue || machine.IsFenced || machine.IsUnpowered) {
			subject, watts := getOutageTarget(outage), d.plan.Machines[id].IdleWatts
			idleWatts, wattsByOutage[subject] = idleWatts+watts, wattsByOutage[subject]+watts+d.byMachine[id].strandedWatts
			if wattsByOutage[subject] > wattsByOutage[largest] {
				largest = subject
			}
		}
	}
	if stranded := d.byDomain[domain].strandedWatts; idleWatts+stranded > 0 && wattsByOutage[largest] > 0 {
		subject := d.describeSubject(largest.Kind, largest.ID)
		summary = formatText("; silent machines are charged %v W for instances and %v W idle", stranded.Watts(), idleWatts.Watts())
		suggestions = []client.Remedy{newSuggestion(formatText("only after making sure that %s is off and cannot power on; it frees %v W", subject.Name, wattsByOutage[largest].Watts()),
			subject.Name+" stays off", "stay-off", subject.Target)}
	}
	if reserve := d.capture.admission.GetDomain(domain).LateWatts; reserve > 0 {
		summary += formatText("; %v W are kept for the min_ready of services that wait for lost machines, until an operator fences those", reserve.Watts())
	}
	return summary, suggestions
}
